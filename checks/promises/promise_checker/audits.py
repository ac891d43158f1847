"""Runs the auditor's and the operator's verifying commands on the history of a run.

No region tampers with its history, so each command must succeed whatever the faults were.
"""

import asyncio
from pathlib import Path

from .client import Client
from .cluster import Cluster
from .record import Audit

# These commands read the whole history.
TIMEOUT_SECONDS = 600


async def watch_regions(cluster: Cluster, client: Client) -> None:
    """Pin the regions' chains, and require them to extend the previous pins."""
    state = f"--state={cluster.get_scratch_path('watch.json')}"
    await _run_audit(cluster, client, "audit watch", _format_option(cluster), state, "--once")


async def run_audits(cluster: Cluster, client: Client, receipt_file: Path) -> None:
    """Verify the history, the receipts in `receipt_file`, and a backup of each region.

    After a loss, some receipts are of lost blocks, so only their signatures are verified.
    """
    online = _format_option(cluster)
    trust_root = f"--trust-root={cluster.directory / 'trust-root.json'}"

    async def replay_export() -> None:
        export = str(cluster.get_scratch_path("export"))
        await _run_audit(cluster, client, "audit export", online, f"--output={export}")
        await _run_audit(cluster, client, "audit replay", export, trust_root, "--json")

    async def verify_backup(region: str) -> None:
        backup = str(cluster.get_scratch_path(f"backup-{region}"))
        await _run_audit(cluster, client, "backup create", backup, online, f"--region={region}")
        await _run_audit(cluster, client, "backup verify", backup, trust_root)

    receipt_options = [trust_root] if client.record.losses else [trust_root, online]
    await asyncio.gather(
        watch_regions(cluster, client),
        _run_audit(cluster, client, "audit verify-receipt", str(receipt_file), *receipt_options),
        _run_audit(cluster, client, "reconcile", online, "--require-final"),
        replay_export(),
        *map(verify_backup, client.regions),
    )


def _format_option(cluster: Cluster) -> str:
    return f"--cluster={cluster.directory}"


async def _run_audit(cluster: Cluster, client: Client, command: str, *arguments: str) -> None:
    exit_code, output, error = await cluster.run_binary(
        *command.split(), *arguments, timeout_seconds=TIMEOUT_SECONDS
    )
    last_line = output.decode().strip().rpartition("\n")[2]
    client.record.audits.append(Audit(command, exit_code, last_line, error))
