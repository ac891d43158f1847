"""The stages of a run: set-up, load with faults, a reboot, and the final reads."""

import asyncio
import json
from dataclasses import dataclass
from itertools import chain

from .administration import Administration
from .archive import archive_history, enable_archive
from .audits import run_audits, watch_regions
from .batches import PEAK_WRITES_PER_SECOND, send_until_cut
from .cancellations import CancellationWorkload
from .client import Call, Client
from .clocks import ClockFaults
from .cluster import Cluster, ClusterError, list_error_messages
from .faults import LinkFaults, RegionFaults, run_all_episodes
from .final_reads import read_final_state, read_state_after_losses
from .iso20022 import SETTLEMENT_ACCOUNT_NUMBER, SETTLEMENT_CURRENCY, format_bic
from .losses import LossFaults
from .programs import Programs
from .races import RaceFaults
from .readers import follow_feed, get_current_period
from .record import Record
from .returns import ReturnWorkload
from .sdk import SdkCaller
from .soak import inject_soak_faults
from .upgrade import run_upgrade
from .workload import Workload, send_until_answered

OPERATIONS_PER_RACING_HOLD = 12
MIN_RACING_HOLDS_PER_SECOND = 8
# A racing hold takes about five requests, so the total load stays near that of the other stages.
RATE_FACTOR_DURING_RACES = 0.3
RETURN_WORKLOADS_DURING_LOSSES = 6
MAX_RETURN_RACE_COUNT = 200  # In each region. It bounds the record of a soak.


@dataclass(frozen=True)
class Plan:
    """The size of a run."""

    seconds: float  # The minimum duration of the faults.
    rate: float  # Operations per second in each region.
    race_round_count: int  # How often the paths change while holds are cancelled.
    period_seconds: int = 10  # The length of a statement's period.
    outage_seconds: float | None = None  # The long outage of a soak.
    is_archiving: bool = False
    loss_count: int = 0  # If positive, regions are lost in place of all other faults.


async def record_run(cluster: Cluster, record: Record, plan: Plan) -> None:
    """Fill `record` from a run of `plan`."""
    try:
        await cluster.start_processes()
        record.trust_root = json.loads((cluster.directory / "trust-root.json").read_text())
        client = Client(cluster.directory, record, plan.period_seconds)
        first_period = get_current_period(client)
        receipt_file = cluster.get_scratch_path("receipts.jsonl")
        sdk = SdkCaller(client, cluster.directory, receipt_file)
        programs = Programs(cluster, client, sdk)
        if plan.loss_count:
            await _run_losses(cluster, client, programs, plan)
        else:
            workload = Workload(cluster, client, sdk, record.seed)
            await _run_load(cluster, client, workload, programs, plan)
        sdk.close_clients()
        client.close_connections()
        await cluster.start_processes()
        client.reload_urls()
        if plan.is_archiving:
            await enable_archive(cluster, client)
        # Each proof of a cross-region transfer takes a round trip.
        await cluster.run_command("set-link", "--rtt-ms=5")
        try:
            if plan.loss_count:
                await read_state_after_losses(client)
            else:
                await read_final_state(client, first_period)
            await run_audits(cluster, client, receipt_file)
        finally:
            client.close_connections()
            record.crashes += await cluster.list_crashes()
    except* ClusterError as group:
        record.errors += list_error_messages(group)
    finally:
        await cluster.stop_processes()


async def _register_banks(cluster: Cluster, client: Client, *, has_accounts: bool) -> None:
    for region, banks in client.banks.items():
        for bank in banks:
            account = f"{SETTLEMENT_CURRENCY}={region}:{bank}:{SETTLEMENT_ACCOUNT_NUMBER}"
            options = [f"--bic={format_bic(bank)}"]
            options += [f"--settlement-account={account}"] if has_accounts else []
            await cluster.administer("bank", "set", str(bank), *options)


async def _run_losses(cluster: Cluster, client: Client, programs: Programs, plan: Plan) -> None:
    holds = CancellationWorkload(client)
    returns = [
        ReturnWorkload(client, programs, lambda: holds.is_stopped, index)
        for index in range(RETURN_WORKLOADS_DURING_LOSSES)
    ]
    await _register_banks(cluster, client, has_accounts=False)
    for region in client.regions:
        calls = holds.list_setup_calls(region)
        for call in chain(calls, *(workload.list_setup_calls(region) for workload in returns)):
            await send_until_answered(client, call)
    async with asyncio.TaskGroup() as group:
        for region in client.regions:
            group.create_task(holds.run_region(region, plan.rate / OPERATIONS_PER_RACING_HOLD))
            for workload in returns:
                group.create_task(workload.run_region(region, 0.5))
        try:
            await LossFaults(cluster, client).lose_regions(plan.loss_count)
        except* ClusterError as errors:
            client.record.errors += list_error_messages(errors)
        holds.is_stopped = True
    client.record.crashes += await cluster.list_crashes()
    await cluster.stop_processes()


async def _run_load(
    cluster: Cluster, client: Client, workload: Workload, programs: Programs, plan: Plan
) -> None:
    if plan.is_archiving:
        await enable_archive(cluster, client)
    await asyncio.gather(*map(workload.open_accounts, client.regions))
    await _register_banks(cluster, client, has_accounts=True)
    returns = ReturnWorkload(client, programs, lambda: workload.is_stopped)
    for call in chain.from_iterable(map(returns.list_setup_calls, client.regions)):
        await send_until_answered(client, call)
    async with asyncio.TaskGroup() as group:
        for region in client.regions:
            group.create_task(
                returns.run_region(region, max(1, plan.seconds / MAX_RETURN_RACE_COUNT))
            )
            group.create_task(workload.run_region(region, plan.rate))
            for bank in client.banks[region]:
                group.create_task(
                    follow_feed(client, region, bank, plan.rate, lambda: workload.is_stopped)
                )
        try:
            await _inject_faults(cluster, client, workload, plan)
        except* ClusterError as errors:
            client.record.errors += list_error_messages(errors)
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
    holds_per_second = max(MIN_RACING_HOLDS_PER_SECOND, plan.rate / OPERATIONS_PER_RACING_HOLD)
    start, workload.rate_factor = client.get_time(), RATE_FACTOR_DURING_RACES
    await RaceFaults(cluster, client).run_races(plan.race_round_count, holds_per_second)
    end_time += client.get_time() - start
    workload.rate_factor = 1
    await clocks.run_stages()
    async with asyncio.TaskGroup() as group:
        for region in client.regions if plan.is_archiving else ():
            group.create_task(archive_history(cluster, client, region))
        if plan.outage_seconds:
            await inject_soak_faults(cluster, client, workload, plan.seconds, plan.outage_seconds)
            return
        await links.run_outages()
        regions = [RegionFaults(cluster, client, region) for region in client.regions]
        operators = [Administration(cluster, client, region) for region in client.regions]
        await run_all_episodes([links, clocks, *regions, *operators], end_time)
