"""Destroys every disk of a region under load, and readmits it by the runbook's procedure."""

import asyncio
import json
from datetime import UTC, datetime

from .audits import watch_regions
from .client import Client
from .cluster import Cluster, ClusterError
from .faults import Injector, RegionFaults
from .record import Json, Loss

# Each pair is the links' state at the loss, and the verdict on indeterminate holds.
CASES = (
    ("inbound only", "refund"),
    ("working", "deliver"),
    ("draining", "refund"),
    ("cut", "deliver"),
    ("outbound only", "refund"),
    ("inbound only", "deliver"),
    ("working", "refund"),
    ("draining", "deliver"),
    ("cut", "refund"),
    ("outbound only", "deliver"),
)
TIMEOUT_SECONDS = 90
# Longer than the silence after which a link is autonomous, so that some holds are cancellable.
OUTAGE_SECONDS = 5


class LossFaults(Injector):
    """Loses one region at a time."""

    def __init__(self, cluster: Cluster, client: Client) -> None:
        """Seed the losses."""
        super().__init__(cluster, client, f"losses {client.record.seed}")

    async def lose_regions(self, loss_count: int) -> None:
        """Lose and readmit `loss_count` random regions."""
        for region in self.client.regions:  # A running spare would count as an old replica.
            await self.run_command("kill", region, str(self.client.replica_count))
        for index in range(loss_count):
            region = self.random.choice(self.client.regions)
            await self._lose_region(region, *CASES[index % len(CASES)])

    async def _run_client(self, *arguments: str) -> Json:
        output = await self.cluster.run_operator(
            *arguments, "--json", timeout_seconds=TIMEOUT_SECONDS
        )
        return json.loads(output)

    async def _lose_region(self, region: str, links: str, verdict: str) -> None:
        faults = RegionFaults(self.cluster, self.client, region, "losses")
        peers = [name for name in self.client.regions if name != region]
        backup = str(self.cluster.get_scratch_path(f"loss-{len(self.client.record.losses)}"))
        await watch_regions(self.cluster, self.client)
        await self._run_client("backup", "create", backup, f"--region={region}")
        async with self.cluster.keep_client("backup", "follow", backup, f"--region={region}"):
            await asyncio.sleep(self.random.uniform(1, 3))
            if links in ("cut", "draining"):
                await self.run_command("cut")
                await asyncio.sleep(OUTAGE_SECONDS)
        # The backup has stopped, so that more is lost than its usual 0.2 s.
        if links == "draining":
            await self.run_command("heal")
        await asyncio.sleep(self.random.uniform(1, 4))
        for peer in peers if links.endswith("only") else ():
            direction = (region, peer) if links == "inbound only" else (peer, region)
            await self.run_command("cut", *direction, "--one-way")
        await asyncio.sleep(self.random.uniform(0, 1))
        replicas = self.client.members[region]
        await asyncio.gather(*(faults.apply_fault("kill", [replica]) for replica in replicas))
        for replica in replicas:
            self.cluster.destroy_disk(region, replica)
        if self.random.random() < 0.5:
            await self.run_command("heal")
        (base_height, indeterminate_ids), _ = await asyncio.gather(
            self._readmit_backup(backup, verdict),
            self._restart_leader(self.random.choice(peers)),
        )
        last_heights = await asyncio.gather(
            *(self.cluster.restore_backup(backup, region, r) for r in replicas)
        )
        loss = Loss(self.client.get_time(), region, base_height, verdict, indeterminate_ids)
        self.client.record.losses.append(loss)
        await faults.apply_fault("restart", replicas)
        # The recovery would wait for the stopped spare until its timeout.
        spare = f"--without={self.client.replica_count}"
        recovery = "region", "recover", region, "--statement=drill", spare
        await self._run_client(*recovery, f"--accept-loss-above={last_heights[0]}")
        await self.run_command("heal")
        await faults.wait_until_ready()
        end = datetime.now(UTC).isoformat(timespec="seconds")
        await self._run_client("reconcile", "--require-final", f"--to={end}")

    async def _readmit_backup(self, backup: str, verdict: str) -> tuple[int, list[str]]:
        """Return the last height of `backup`, and the ids of the indeterminate holds."""
        request = await self._run_client(
            "backup", "request-readmission", backup, "--attestation=destroyed"
        )
        await self._run_client("admin", "approve-readmission", f"{backup}/readmission-request.json")
        options = f"--indeterminate={verdict}", "--justification=drill"
        report = await self._run_client("backup", "readmit", backup, *options)
        listing = self.cluster.get_scratch_path(report["indeterminate_file"])
        holds = json.loads(listing.read_text())
        if len(holds) != report["indeterminate_count"]:
            raise ClusterError(f"{listing} has {len(holds)} holds, but the report is {report}")
        return request["base_height"], [hold["id"] for hold in holds]

    async def _restart_leader(self, region: str) -> None:
        faults = RegionFaults(self.cluster, self.client, region, "losses")
        await asyncio.sleep(self.random.uniform(0, 2))
        await faults.apply_fault("restart", (await faults.list_leader_first())[:1])
