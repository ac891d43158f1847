"""Pushes the history of a run into the archive, so that later requests read it from there.

An archived object has about 16 MiB, far more than the workload writes. A bank that has no account
adds the rest as rejected transfers, which change no balance and which only that bank's feed has.
"""

import asyncio
import csv
import random
from uuid import UUID

from .client import Call, Client
from .cluster import Cluster, ClusterError
from .faults import RegionFaults
from .record import Fault
from .workload import send_until_answered

ROW_COUNT = 8_000
MAX_FILE_COUNT = 100
REFERENCE_BYTES = 140


async def enable_archive(cluster: Cluster, client: Client) -> None:
    """Configure the archive, and restart each replica. `dev up` discards that setting."""

    async def restart_region(region: str) -> None:
        faults = RegionFaults(cluster, client, region)
        await faults.apply_fault("restart", sorted({*client.members[region], client.replica_count}))
        await faults.wait_until_ready()

    cluster.configure_archive()
    await asyncio.gather(*map(restart_region, client.regions))


async def archive_history(cluster: Cluster, client: Client, region: str) -> None:
    """Pad the log of `region` until no voter has its present blocks. Faults may continue."""
    start, bank = client.get_time(), client.padding_banks[region]
    generator = random.Random(f"archive {region} {start}")
    limits = f"--bank={bank}", f"--rejection-burst={ROW_COUNT * MAX_FILE_COUNT}"
    await cluster.administer("limits", "set", f"--region={region}", *limits)
    call = Call("operator", region, "/v1/status")
    height = (await send_until_answered(client, call)).reply["height"]
    path = cluster.get_scratch_path(f"padding-{region}.csv")
    for _ in range(MAX_FILE_COUNT):
        with path.open("w") as file:
            writer = csv.writer(file)
            writer.writerow(
                ("id", "debit_account", "credit_account", "amount", "currency", "reference")
            )
            for _ in range(ROW_COUNT):
                transfer_id = UUID(int=generator.getrandbits(128), version=4)
                accounts = f"{region}:{bank}:1", f"{region}:{bank}:2"
                reference = f"R{generator.randbytes(REFERENCE_BYTES).hex()}"[:REFERENCE_BYTES]
                writer.writerow((transfer_id, *accounts, "1", "JPY", reference))
        # It exits with 1, because every row is rejected.
        await cluster.run_client("transfer", "import", str(path))
        statuses = [
            await send_until_answered(client, call, voter) for voter in range(client.replica_count)
        ]
        if min(s.reply["storage"].get("first_local_height", 0) for s in statuses) > height:
            arguments = ["archived", region, str(height)]
            client.record.faults.append(Fault(start, client.get_time(), arguments))
            return
        await asyncio.sleep(1)
    raise ClusterError(f"{region} keeps block {height} after {MAX_FILE_COUNT} files of padding")
