"""Samples the replicas' progress through their API, and their threads and host through /proc."""

import http.client
import json
import os
import ssl
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

# The threads that a drained transfer passes. All others are summed as "other".
PIPELINE_THREADS = ("node", "log", "executor", "gateway", "wan")
SECTOR_BYTES = 512
NANOSECONDS_PER_SECOND = 1e9


@dataclass(frozen=True)
class Progress:
    """What one replica has executed. The counts are sums over its region's channels."""

    is_leader: bool
    credited_count: int
    released_count: int
    sent_counts: dict[str, int]


@dataclass(frozen=True)
class Sample:
    """The cumulative counters at one time."""

    seconds: float
    progress: dict[str, Progress]
    # Seconds by replica, thread name and state: "cpu", "runnable" or "disk".
    thread_seconds: dict[tuple[str, str, str], float]
    host: dict[str, float]


class Replica:
    """One replica process, with a persistent connection to its API."""

    def __init__(self, process_id: int, url: str, context: ssl.SSLContext) -> None:
        """Observe `process_id`, which serves `url`."""
        self.connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=context)
        self.task_directory = Path(f"/proc/{process_id}/task")
        # Each thread's name, and its last nanoseconds on a CPU and runnable. Exited threads stay.
        self.threads: dict[Path, tuple[str, int, int]] = {}
        self.disk_seconds: dict[str, float] = dict.fromkeys(PIPELINE_THREADS, 0.0)

    def fetch_progress(self) -> Progress:
        """Return the counters of `/v1/status`."""
        self.connection.request("GET", "/v1/status")
        status = json.load(self.connection.getresponse())
        links = status["links"]
        return Progress(
            is_leader=status["role"] == "leader",
            credited_count=sum(link["received_count"] for link in links.values()),
            released_count=sum(link["resolved_count"] for link in links.values()),
            sent_counts={region: link["sent_count"] for region, link in links.items()},
        )

    def sample_disk_waits(self, elapsed_seconds: float) -> None:
        """Charge `elapsed_seconds` to each pipeline thread that is in uninterruptible sleep."""
        for path, (name, _, _) in self.threads.items():
            with suppress(OSError):  # A replica that restarts replaces its threads.
                if name != "other" and (path / "stat").read_text().rpartition(") ")[2][0] == "D":
                    self.disk_seconds[name] += elapsed_seconds

    def read_thread_seconds(self) -> dict[tuple[str, str], float]:
        """Return the seconds by thread name and state."""
        for path in self.task_directory.iterdir():
            with suppress(OSError):  # A pool's thread can exit at any time.
                known = self.threads.get(path)
                name = known[0] if known else (path / "comm").read_text().strip()
                running, runnable, _ = map(int, (path / "schedstat").read_text().split())
                name = name if name in PIPELINE_THREADS else "other"
                self.threads[path] = (name, running, runnable)
        nanoseconds: Counter[tuple[str, str]] = Counter()
        for name, running, runnable in self.threads.values():
            nanoseconds[name, "cpu"] += running
            nanoseconds[name, "runnable"] += runnable
        seconds = {key: value / NANOSECONDS_PER_SECOND for key, value in nanoseconds.items()}
        return seconds | {(name, "disk"): value for name, value in self.disk_seconds.items()}


def find_replicas(directory: Path) -> dict[str, Replica]:
    """Return the replicas of the local cluster in `directory`, by name."""
    cluster = json.loads((directory / "cluster.json").read_text())
    credential = cluster["credentials"]["operator"]
    context = ssl.create_default_context(cafile=directory / cluster["ca_certificate"])
    context.load_cert_chain(directory / credential["certificate"], directory / credential["key"])
    process_ids: dict[str, int] = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            for argument in path.read_bytes().split(b"\0"):
                process_ids[os.fsdecode(argument)] = int(path.parent.name)
    urls = {
        f"{region}-{index}": replica["url"]
        for region, members in cluster["regions"].items()
        for index, replica in enumerate(members["replicas"])
    }
    return {
        name: Replica(process_ids[f"{directory}/replicas/{name}/server.toml"], url, context)
        for name, url in urls.items()
    }


def read_host_counters(directory: Path) -> dict[str, float]:
    """Return the CPU seconds of the host, and the bytes of `directory`'s device and loopback."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _, _, irq, softirq, steal = (it / os.sysconf("SC_CLK_TCK") for it in ticks)
    device = directory.stat().st_dev
    disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    disk = [int(field) for field in disk_path.read_text().split()]
    return {
        "user": user + nice,
        "kernel": system + irq + softirq,
        "steal": steal,
        "read_bytes": disk[2] * SECTOR_BYTES,
        "written_bytes": disk[6] * SECTOR_BYTES,
        "sent_bytes": int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text()),
    }


def take_sample(replicas: dict[str, Replica], directory: Path) -> Sample:
    """Return the present counters of all `replicas` and of their host."""
    return Sample(
        seconds=time.monotonic(),
        progress={name: replica.fetch_progress() for name, replica in replicas.items()},
        thread_seconds={
            (name, *key): seconds
            for name, replica in replicas.items()
            for key, seconds in replica.read_thread_seconds().items()
        },
        host=read_host_counters(directory),
    )
