"""The schedule of a soak: random faults, one long outage, and random faults during its drain.

The checks need the whole record, so a soak bounds the checker's memory and time by spreading a
fixed number of operations and statement periods over its duration.
"""

import asyncio
import math

from .administration import Administration
from .client import Client
from .clocks import ClockFaults
from .cluster import Cluster
from .faults import LinkFaults, RegionFaults, run_all_episodes
from .record import Window
from .resources import sample_resources
from .workload import Workload

OPERATIONS_PER_REGION = 45_000
PERIOD_COUNT = 30
# The checkpoints, one a second, and the faults are the only part of the record that still grows.
MAX_SECONDS = 7_200
FRACTION_BEFORE_OUTAGE = 0.4
FUNDING_COUNT = 60


async def inject_soak_faults(
    cluster: Cluster, client: Client, workload: Workload, seconds: float, outage_seconds: float
) -> None:
    """Inject faults for `seconds`, with every link cut for `outage_seconds` of them."""
    start = client.get_time()
    links, clocks = LinkFaults(cluster, client), ClockFaults(cluster, client)
    regions = [RegionFaults(cluster, client, region) for region in client.regions]
    operators = [Administration(cluster, client, region) for region in client.regions]
    await sample_resources(cluster, client, "start")
    await links.run_outages()
    await links.run_slow_links()
    outage_start = start + FRACTION_BEFORE_OUTAGE * (seconds - outage_seconds)
    await run_all_episodes([links, clocks, *regions, *operators], outage_start)
    await _run_long_outage(links, regions, workload, outage_seconds)
    await run_all_episodes([links, clocks, *regions, *operators], start + seconds)
    await sample_resources(cluster, client, "end")


async def _run_long_outage(
    links: LinkFaults, regions: list[RegionFaults], workload: Workload, seconds: float
) -> None:
    """Spare one region from replica faults, so that its processes live long enough to leak."""
    cluster, client = links.cluster, links.client
    spared, *others = links.random.sample(regions, len(regions))
    await links.run_command("cut")
    start = client.get_time()
    await sample_resources(cluster, client, "outage start")
    async with asyncio.TaskGroup() as group:
        group.create_task(run_all_episodes(others, start + seconds))
        for _ in range(FUNDING_COUNT):
            await asyncio.sleep(seconds / FUNDING_COUNT)
            # Without new money, the holds would soon exhaust every balance.
            for region in client.regions:
                group.create_task(workload.fund_accounts(region))
    await sample_resources(cluster, client, "outage end")
    end = client.get_time()
    client.record.windows += [Window(start, end, "cut_off", region) for region in client.regions]
    client.record.windows.append(Window(end - seconds / 4, end, "outage", spared.region))
    await links.run_command("heal")


def compute_period_seconds(seconds: float) -> int:
    """Return the length of a statement period in a soak of `seconds`."""
    return math.ceil(seconds / PERIOD_COUNT)
