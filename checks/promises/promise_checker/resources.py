"""Samples and reports the memory and file descriptors of the replicas' processes."""

import json
import os
from collections import defaultdict
from pathlib import Path
from statistics import median_low

from .client import Client
from .cluster import Cluster
from .record import ResourceSample

# Indexes in /proc/PID/stat, counted from the field after the command name.
START_TIME_INDEX = 19
RESIDENT_PAGES_INDEX = 21


async def sample_resources(cluster: Cluster, client: Client, stage: str) -> None:
    """Add a sample of each running voter to the record."""
    status = json.loads(await cluster.run_command("status", "--json"))
    for replica in status["replicas"]:
        region = replica["name"]["region"]
        if replica["pid"] and replica["name"]["index"] in client.members[region]:
            sample = read_process(replica["pid"], stage, region)
            client.record.resource_samples.append(sample)


def read_process(process_id: int, stage: str, region: str) -> ResourceSample:
    """Return the present resource use of a process."""
    directory = Path(f"/proc/{process_id}")
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    uptime_seconds = float(Path("/proc/uptime").read_text().split()[0])
    return ResourceSample(
        stage,
        region,
        age_seconds=round(
            uptime_seconds - int(fields[START_TIME_INDEX]) / os.sysconf("SC_CLK_TCK")
        ),
        resident_mib=int(fields[RESIDENT_PAGES_INDEX]) * os.sysconf("SC_PAGE_SIZE") // 2**20,
        descriptor_count=len(list((directory / "fd").iterdir())),
    )


def format_samples(samples: list[ResourceSample]) -> list[str]:
    """Return a line for each stage and region, with the median and maximum of its replicas."""
    groups = defaultdict(list)
    for sample in samples:
        groups[sample.stage, sample.region].append(sample)
    return [
        f"{stage:13}{region:4}median, maximum: "
        f"{_summarize([sample.resident_mib for sample in group])} MiB resident; "
        f"{_summarize([sample.descriptor_count for sample in group])} file descriptors; "
        f"{_summarize([sample.age_seconds for sample in group])} s since the process started"
        for (stage, region), group in groups.items()
    ]


def _summarize(values: list[int]) -> str:
    return f"{median_low(values)}, {max(values)}"
