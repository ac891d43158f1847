"""A rolling upgrade from the previous release, and its activation, under faults."""

import asyncio
import math
from itertools import count
from uuid import UUID

from .administration import Administration
from .client import Call, Client
from .cluster import Cluster, ClusterError
from .faults import Injector, LinkFaults, RegionFaults
from .formats import LATEST_VERSION
from .iso20022 import DIRECTORY_PATH
from .record import Fault

ACTIVATION_TIMEOUT_SECONDS = 300


async def run_upgrade(cluster: Cluster, client: Client, links: LinkFaults) -> None:
    """Take a cluster of the previous release to the latest protocol version."""
    regions = [RegionFaults(cluster, client, region, "upgrade") for region in client.regions]
    operators = [Administration(cluster, client, region, "upgrade") for region in client.regions]
    async with asyncio.TaskGroup() as group:
        upgrades = [group.create_task(_upgrade_region(faults)) for faults in regions]
        for operator in operators:
            group.create_task(operator.run_episodes(0))
        while not all(upgrade.done() for upgrade in upgrades):
            await links.run_random_episode()
    async with asyncio.TaskGroup() as group:
        activation = group.create_task(_activate_version(links))
        for injector in (links, *regions):
            group.create_task(_repeat_episode(injector, activation))
    client.is_latest_version_active = True


async def _upgrade_region(faults: RegionFaults) -> None:
    """Upgrade one replica after each episode. The first returns to the previous release once."""
    cluster, spare = faults.cluster, faults.client.replica_count
    replicas = faults.random.sample(range(spare), spare)
    steps = [(replica, cluster.binary) for replica in (spare, *replicas)]
    steps[3:3] = [(replicas[0], cluster.previous_binary or cluster.binary), steps[1]]
    for replica, binary in steps:
        if replica == spare or replica in faults.client.members[faults.region]:
            cluster.replace_link(faults.region, replica, "zledger", str(binary))
            await faults.apply_fault("restart", [replica])
            await faults.wait_until_ready()
            await faults.run_random_episode()


async def _activate_version(links: LinkFaults) -> None:
    """Repeat the command, which is refused while any replica or region is unreachable."""
    client, command_id = links.client, UUID(int=links.random.getrandbits(128), version=4)
    arguments = ["activate-version", str(LATEST_VERSION), f"--id={command_id}", "--timeout=2"]
    await asyncio.sleep(links.random.uniform(0, 3))
    fault = Fault(client.get_time(), math.inf, arguments)
    client.record.faults.append(fault)
    while (result := await links.cluster.run_client("admin", *arguments))[0]:
        if client.get_time() > fault.start + ACTIVATION_TIMEOUT_SECONDS:
            raise ClusterError(f"no activation in {ACTIVATION_TIMEOUT_SECONDS} s: {result}")
        await asyncio.sleep(0.2)
    fault.end = client.get_time()
    for region in client.regions:
        await _wait_for_debit_answers(links, region)


async def _wait_for_debit_answers(links: LinkFaults, region: str) -> None:
    """Read the directory until `region` knows that no other region has debited its banks."""
    client, call = links.client, Call("operator", region, DIRECTORY_PATH)
    deadline = client.get_time() + ACTIVATION_TIMEOUT_SECONDS
    while True:
        exchange = await client.send_call(call, client.draw_replica(region, links.random))
        if exchange.status == 200 and "checked_regions" not in exchange.reply:
            return
        if client.get_time() > deadline:
            raise ClusterError(f"payments in {region} still need other regions: {exchange}")
        await asyncio.sleep(0.2)


async def _repeat_episode(injector: Injector, activation: asyncio.Task[None]) -> None:
    """Double the interval between episodes, until the activation fits into one."""
    for attempt in count():
        await injector.run_random_episode()
        if (await asyncio.wait([activation], timeout=2**attempt))[0]:
            return
