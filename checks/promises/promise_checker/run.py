"""The stages of a run: set-up, load with faults, a reboot, and the final reads."""

import asyncio
import json

from .client import Call, Client
from .cluster import Cluster, ClusterError
from .faults import LinkFaults, RegionFaults
from .final_reads import read_final_state
from .iso20022 import SETTLEMENT_ACCOUNT_NUMBER, SETTLEMENT_CURRENCY, format_bic
from .readers import follow_feed, get_current_period
from .record import Record
from .workload import Workload, send_until_answered


async def record_run(cluster: Cluster, record: Record, seconds: float, rate: float) -> None:
    """Fill `record` from a run of at least `seconds` at `rate` operations/s in each region."""
    try:
        await cluster.start_processes()
        record.trust_root = json.loads((cluster.directory / "trust-root.json").read_text())
        client = Client(cluster.directory, record)
        first_period = get_current_period()
        await _register_banks(cluster, client)
        await _run_load(cluster, client, seconds, rate)
        client.close_connections()
        await cluster.start_processes()
        client.reload_urls()
        # Each proof of a cross-region transfer takes a round trip.
        await cluster.run_command("set-link", "--rtt-ms=5")
        try:
            await read_final_state(client, first_period)
        finally:
            client.close_connections()
            record.crashes += await cluster.list_crashes()
    except* ClusterError as group:
        record.errors += map(str, group.exceptions)
    finally:
        await cluster.stop_processes()


async def _register_banks(cluster: Cluster, client: Client) -> None:
    for region, banks in client.banks.items():
        for bank in banks:
            account = f"{SETTLEMENT_CURRENCY}={region}:{bank}:{SETTLEMENT_ACCOUNT_NUMBER}"
            options = f"--bic={format_bic(bank)}", f"--settlement-account={account}"
            await cluster.administer("bank", "set", str(bank), *options)


async def _run_load(cluster: Cluster, client: Client, seconds: float, rate: float) -> None:
    workload = Workload(cluster, client, client.record.seed)
    await asyncio.gather(*map(workload.open_accounts, client.regions))
    async with asyncio.TaskGroup() as group:
        for region in client.regions:
            group.create_task(workload.run_region(region, rate))
            for bank in client.banks[region]:
                group.create_task(follow_feed(client, region, bank, lambda: workload.is_stopped))
        try:
            await _inject_faults(cluster, client, client.get_time() + seconds)
        except* ClusterError as errors:
            client.record.errors += map(str, errors.exceptions)
        client.record.crashes += await cluster.list_crashes()
        # Every replica is killed with requests in flight and holds open.
        workload.is_stopped = True
        await cluster.stop_processes()


async def _inject_faults(cluster: Cluster, client: Client, end_time: float) -> None:
    # During an outage a region can serve remote reads only if it has had a checkpoint.
    for region, other in zip(client.regions, [*client.regions[1:], client.regions[0]], strict=True):
        path = f"/v1/accounts/{other}:{client.banks[other][0]}:1?min_checkpoint=3"
        await send_until_answered(client, Call("auditor", region, path))
    links = LinkFaults(cluster, client)
    await links.run_outages()
    async with asyncio.TaskGroup() as group:
        group.create_task(links.run_episodes(end_time))
        for region in client.regions:
            group.create_task(RegionFaults(cluster, client, region).run_episodes(end_time))
