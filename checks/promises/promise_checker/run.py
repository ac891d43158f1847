"""The stages of a run: set-up, load with faults, a reboot, and the final reads."""

import asyncio
import json
from dataclasses import dataclass

from .administration import Administration
from .audits import run_audits, watch_regions
from .batches import PEAK_WRITES_PER_SECOND, send_until_cut
from .client import Call, Client
from .clocks import ClockFaults
from .cluster import Cluster, ClusterError
from .faults import LinkFaults, RegionFaults, run_all_episodes
from .final_reads import read_final_state
from .iso20022 import SETTLEMENT_ACCOUNT_NUMBER, SETTLEMENT_CURRENCY, format_bic
from .readers import follow_feed, get_current_period
from .record import Record
from .sdk import SdkCaller
from .soak import inject_soak_faults
from .upgrade import run_upgrade
from .workload import Workload, send_until_answered


@dataclass(frozen=True)
class Plan:
    """The size of a run."""

    seconds: float  # The minimum duration of the faults.
    rate: float  # Operations per second in each region.
    period_seconds: int = 10  # The length of a statement's period.
    outage_seconds: float | None = None  # The long outage of a soak.


async def record_run(cluster: Cluster, record: Record, plan: Plan) -> None:
    """Fill `record` from a run of `plan`."""
    try:
        await cluster.start_processes()
        record.trust_root = json.loads((cluster.directory / "trust-root.json").read_text())
        client = Client(cluster.directory, record, plan.period_seconds)
        first_period = get_current_period(client)
        await _register_banks(cluster, client)
        receipt_file = cluster.get_scratch_path("receipts.jsonl")
        sdk = SdkCaller(client, cluster.directory, receipt_file)
        await _run_load(cluster, client, Workload(cluster, client, sdk, record.seed), plan)
        sdk.close_clients()
        client.close_connections()
        await cluster.start_processes()
        client.reload_urls()
        # Each proof of a cross-region transfer takes a round trip.
        await cluster.run_command("set-link", "--rtt-ms=5")
        try:
            await read_final_state(client, first_period)
            await run_audits(cluster, client, receipt_file)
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


async def _run_load(cluster: Cluster, client: Client, workload: Workload, plan: Plan) -> None:
    await asyncio.gather(*map(workload.open_accounts, client.regions))
    async with asyncio.TaskGroup() as group:
        for region in client.regions:
            group.create_task(workload.run_region(region, plan.rate))
            for bank in client.banks[region]:
                group.create_task(
                    follow_feed(client, region, bank, plan.rate, lambda: workload.is_stopped)
                )
        try:
            await _inject_faults(cluster, client, workload, plan)
        except* ClusterError as errors:
            client.record.errors += map(str, errors.exceptions)
        client.record.crashes += await cluster.list_crashes()
        # Every replica is killed with requests in flight and holds open.
        workload.is_stopped = True
        await cluster.stop_processes()


async def _inject_faults(cluster: Cluster, client: Client, workload: Workload, plan: Plan) -> None:
    # During an outage a region can serve remote reads only if it has had a checkpoint.
    for region, other in zip(client.regions, [*client.regions[1:], client.regions[0]], strict=True):
        path = f"/v1/accounts/{other}:{client.banks[other][0]}:1?min_checkpoint=3"
        await send_until_answered(client, Call("auditor", region, path))
    await watch_regions(cluster, client)
    links, clocks = LinkFaults(cluster, client), ClockFaults(cluster, client)
    if cluster.previous_binary:
        await run_upgrade(cluster, client, LinkFaults(cluster, client, "upgrade"))
    end_time = client.get_time() + plan.seconds
    await links.administer("limits", "set", f"--peak-writes-per-second={PEAK_WRITES_PER_SECOND}")
    await send_until_cut(client, client.regions[0], links.random)
    await clocks.run_stages()
    if plan.outage_seconds:
        await inject_soak_faults(cluster, client, workload, plan.seconds, plan.outage_seconds)
        return
    await links.run_outages()
    regions = [RegionFaults(cluster, client, region) for region in client.regions]
    operators = [Administration(cluster, client, region) for region in client.regions]
    await run_all_episodes([links, clocks, *regions, *operators], end_time)
