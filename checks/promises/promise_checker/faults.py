"""The seeded fault schedule.

It begins with three outages, one at a time, in which the other regions must make progress. Then
each region and the links run their own sequence of episodes, concurrently. An episode undoes its
faults and waits for its replicas to be ready, so no region exceeds the fault model.
"""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import replace
from itertools import count
from typing import TypeAlias

from .batches import build_large_batch
from .client import Call, Client
from .cluster import Cluster, ClusterError, format_load
from .history import is_outcome_unknown
from .progress import list_missing_progress
from .record import Fault, Window
from .workload import send_until_answered

PROGRESS_TIMEOUT_SECONDS = 60
# After a timeout, which fails the run, waiting this long tells a slow replica from a stuck one.
LATE_PROGRESS_SECONDS = 240
PROBE_TIMEOUT_SECONDS = 1
MAX_LEADERSHIP_TRANSFER_RETRIES = 2

Episode: TypeAlias = Callable[[list[int]], Awaitable[None]]


class Injector:
    """Runs `dev` commands and records them, with the windows that they open."""

    def __init__(self, cluster: Cluster, client: Client, seed: str) -> None:
        """Seed the random choices with `seed`."""
        self.cluster = cluster
        self.client = client
        self.random = random.Random(seed)

    async def run_episodes(self, end_time: float) -> None:
        """Run episodes until `end_time`, and undo their faults."""
        raise NotImplementedError

    async def run_random_episode(self) -> None:
        """Run one episode, and undo its faults."""
        raise NotImplementedError

    async def run_command(self, *arguments: str) -> None:
        """Run `zledger dev ARGUMENTS`."""
        start = self.client.get_time()
        await self.cluster.run_command(*arguments)
        self.client.record.faults.append(Fault(start, self.client.get_time(), list(arguments)))

    async def administer(self, *arguments: str) -> None:
        """Run `zledger admin ARGUMENTS`."""
        start = self.client.get_time()
        await self.cluster.administer(*arguments)
        self.client.record.faults.append(Fault(start, self.client.get_time(), list(arguments)))

    async def transfer_leadership(self, region: str, replica: int) -> None:
        """Run `zledger admin transfer-leadership`, which must make `replica` the leader.

        A leader that lacks CPU time hands over, possibly before the command has seen it lead. The
        command is retried only if it names another leader and `replica` has logged that handover.
        """
        arguments = "transfer-leadership", region, str(replica)
        for retry_count in count():
            handover_count = self.cluster.count_starved_handovers(region, replica)
            try:
                await self.administer(*arguments)
            except ClusterError as error:
                if (
                    retry_count == MAX_LEADERSHIP_TRANSFER_RETRIES
                    or f"the leader of {region} is Some(" not in str(error)
                    or self.cluster.count_starved_handovers(region, replica) == handover_count
                ):
                    raise
            else:
                return

    async def hold_window(
        self, kind: str, region: str, replica: int | None = None, peer: str | None = None
    ) -> None:
        """Leave the faults as they are for a random time, and until the required progress."""
        record = self.client.record
        window = Window(self.client.get_time(), math.inf, kind, region, replica, peer=peer)
        first_index = len(record.exchanges)
        if kind != "recovery":
            await asyncio.sleep(self.random.uniform(0.5, 3))
        missing = await self._wait_for_progress(window, first_index, PROGRESS_TIMEOUT_SECONDS)
        record.windows.append(replace(window, end=self.client.get_time()))
        if not missing:
            return
        message = f"{record.windows[-1]} timed out without {missing}, at {format_load()}"
        if await self._wait_for_progress(window, first_index, LATE_PROGRESS_SECONDS):
            raise ClusterError(f"{message}; still stuck after {LATE_PROGRESS_SECONDS} s")
        record.errors.append(f"{message}; resumed at {self.client.get_time():.0f} s")

    async def hold_regions(self, kind: str, regions: list[str]) -> None:
        """Hold a window of `kind` in each of `regions` at once."""
        await asyncio.gather(*(self.hold_window(kind, region) for region in regions))

    async def _wait_for_progress(
        self, window: Window, first_index: int, timeout_seconds: float
    ) -> list[str]:
        """Return what the exchanges from `first_index` lack `timeout_seconds` into `window`."""
        while missing := list_missing_progress(window, self.client.record.exchanges[first_index:]):
            if self.client.get_time() > window.start + timeout_seconds:
                break
            await asyncio.sleep(0.2)
            if window.kind == "recovery" and window.replica is not None:
                call = Call("operator", window.region, "/readyz")
                await self.client.send_call(call, window.replica, PROBE_TIMEOUT_SECONDS)
        return missing


class RegionFaults(Injector):
    """The episodes of one region."""

    def __init__(self, cluster: Cluster, client: Client, region: str, stage: str = "") -> None:
        """Seed the episodes of `region` in `stage`."""
        super().__init__(cluster, client, f"{stage}{region} {client.record.seed}")
        self.region = region
        self._replicas = client.members[region]
        self._minority = (client.replica_count - 1) // 2

    async def run_episodes(self, end_time: float) -> None:
        """Run a third of the episodes, so that the three regions cover all, then more."""
        episodes = self._list_episodes()
        random.Random(self.client.record.seed).shuffle(episodes)
        required = episodes[self.client.regions.index(self.region) :: len(self.client.regions)]
        while required or self.client.get_time() < end_time:
            await self._run_episode(required.pop() if required else self.random.choice(episodes))

    async def run_random_episode(self) -> None:
        """Run one episode."""
        await self._run_episode(self.random.choice(self._list_episodes()))

    async def _run_episode(self, episode: Episode) -> None:
        await episode(await self.list_leader_first())
        await self.wait_until_ready()

    def _list_episodes(self) -> list[Episode]:
        return [
            self._kill_minority,
            self._pause_minority,
            self._isolate_minority,
            self._wipe_minority,
            self._restore_minority,
            self._corrupt_minority,
            self._kill_majority,
            self._pause_majority,
            self._restart_leaders,
            self._roll_back_quorum_member,
            self._kill_region,
            self._interrupt_catch_up,
            self._rotate_keys,
            self._transfer_leadership,
            self._rotate_key_then_restore,
            self._replace_replica,
            self._interrupt_batch,
            self._reboot_old_disks,
            self._reboot_old_machines,
            self._stop_minority,
            self._restore_backup,
        ]

    async def apply_fault(self, name: str, replicas: Iterable[int]) -> None:
        """Run the `dev` command `name` on each of `replicas`."""
        for replica in replicas:
            await self.run_command(name, self.region, str(replica))

    async def wait_until_ready(self) -> None:
        """Wait until every replica of the region is ready."""
        await asyncio.gather(
            *(self.hold_window("recovery", self.region, r) for r in self._replicas)
        )

    async def list_leader_first(self) -> list[int]:
        """Return the voters in random order after the leader, if one is known."""
        replicas = self.random.sample(self._replicas, len(self._replicas))
        call = Call("operator", self.region, "/v1/status")
        status = await self.client.send_call(call, replicas[0], PROBE_TIMEOUT_SECONDS)
        leader = status.reply["leader"] if status.status == 200 else None
        return sorted(replicas, key=lambda replica: replica != leader)

    def _draw_minority(self, replicas: list[int]) -> list[int]:
        """Return one replica or the largest minority, usually with the leader."""
        first_index = self.random.choice((0, 0, 0, 1))
        return replicas[first_index : first_index + self.random.choice((1, self._minority))]

    async def _hold_region(self, kind: str) -> None:
        await self.hold_window(kind, self.region)

    async def _kill_minority(self, replicas: list[int]) -> None:
        await self.apply_fault("kill", replicas[: self._minority])
        await self._hold_region("minority_down")
        await self.apply_fault("restart", replicas[: self._minority])

    async def _stop_minority(self, replicas: list[int]) -> None:
        """Shut down gracefully, so that the leader hands over."""
        targets = self._draw_minority(replicas)
        await self.apply_fault("stop", targets)
        await self._hold_region("minority_down")
        await self.apply_fault("restart", targets)

    async def _restore_backup(self, replicas: list[int]) -> None:
        """Extend the region's backup, and replace the disks of a minority with it."""
        backup, targets = f"replica-backup-{self.region}", self._draw_minority(replicas)
        path = str(self.cluster.get_scratch_path(backup))
        await self.cluster.run_operator("backup", "create", path, f"--region={self.region}")
        await self.apply_fault("kill", targets)
        await self._hold_region("minority_down")
        for target in targets:
            self.cluster.destroy_disk(self.region, target)
            await self.cluster.restore_backup(path, self.region, target)
        await self.apply_fault("restart", targets)

    async def _pause_minority(self, replicas: list[int]) -> None:
        targets = self._draw_minority(replicas)
        await self.apply_fault("pause", targets)
        await self._hold_region("minority_down")
        await self.apply_fault("resume", targets)

    async def _isolate_minority(self, replicas: list[int]) -> None:
        targets = self._draw_minority(replicas)
        await self.apply_fault("isolate", targets)
        await asyncio.gather(
            self._hold_region("minority_down"),
            *(self.hold_window("isolated", self.region, replica) for replica in targets),
        )
        await self.apply_fault("rejoin", targets)

    async def _wipe_minority(self, replicas: list[int]) -> None:
        await self.apply_fault("wipe", self._draw_minority(replicas))
        await self._hold_region("minority_down")

    async def _restore_minority(self, replicas: list[int]) -> None:
        targets = self._draw_minority(replicas)
        await self.apply_fault("save-disk", targets)
        await self._hold_region("minority_down")
        await self.apply_fault("restore-disk", targets)

    async def _corrupt_minority(self, replicas: list[int]) -> None:
        """Flip stored bits. The restart finds any damage that the running replica did not."""
        targets = self._draw_minority(replicas)
        await self.apply_fault("corrupt-disk", targets)
        await self._hold_region("minority_down")
        await self.apply_fault("restart", targets)

    async def _kill_majority(self, replicas: list[int]) -> None:
        """Kill a majority, with or without the leader. Writes resume when one restarts."""
        first_index = self.random.randrange(2)
        targets = replicas[first_index : first_index + len(replicas) - self._minority]
        await self.apply_fault("kill", targets)
        await self._hold_region("no_majority")
        await self.apply_fault("restart", targets[-1:])
        await self._hold_region("minority_down")
        await self.apply_fault("restart", targets[:-1])

    async def _pause_majority(self, replicas: list[int]) -> None:
        """Leave the leader running with a minority."""
        await self.apply_fault("pause", replicas[self._minority :])
        await self._hold_region("no_majority")
        await self.apply_fault("resume", replicas[self._minority :])

    async def _restart_leaders(self, replicas: list[int]) -> None:
        for _ in range(4):
            await self.apply_fault("restart", replicas[:1])
            await asyncio.sleep(self.random.uniform(0.1, 1))
            replicas = await self.list_leader_first()

    async def _roll_back_quorum_member(self, replicas: list[int]) -> None:
        """Leave a majority running in which only a restored disk ever had the latest writes."""
        *killed, restored = replicas[: -self._minority]
        lagging = replicas[-self._minority :]
        await self.apply_fault("isolate", lagging)
        await self.apply_fault("save-disk", [restored])
        await self._hold_region("minority_down")
        await self.apply_fault("kill", [*killed, restored])
        await self.apply_fault("restore-disk", [restored])
        await self.apply_fault("rejoin", lagging)
        await self._hold_region("no_majority")
        await self.apply_fault("restart", killed)

    async def _reboot_old_machines(self, replicas: list[int]) -> None:
        """Reboot the region with old disks whose hosts have no commit index that shows them."""
        await self._reboot_old_disks(replicas, is_undetected=True)

    async def _reboot_old_disks(self, replicas: list[int], *, is_undetected: bool = False) -> None:
        """Reboot the region. Old and lagging disks return first, and the few current ones last."""
        majority, lagging = replicas[: -self._minority], replicas[-self._minority :]
        current_count = self.random.randint(1, len(majority) // 2)
        current, restored = majority[:current_count], majority[current_count:]
        await self.apply_fault("isolate", lagging)
        await self.apply_fault("save-disk", restored)
        await self._hold_region("minority_down")
        await self.apply_fault("kill", replicas)
        for replica in replicas:
            self.cluster.clear_runtime_directory(self.region, replica)
            if is_undetected and replica in restored:
                self.cluster.remove_commit_record(self.region, replica)
        await self.apply_fault("rejoin", lagging)
        await self.apply_fault("restore-disk", restored)
        await self.apply_fault("restart", lagging)
        # Longer than an election, and far below the 10 s for which the others wait.
        await asyncio.sleep(self.random.uniform(1, 3))
        await self.apply_fault("restart", current)

    async def _interrupt_batch(self, replicas: list[int]) -> None:
        """Restart the leader while it orders the parts of a batch, and resend an unknown one."""
        call = build_large_batch(self.client, self.region, self.random)

        async def restart_leader() -> None:
            await asyncio.sleep(self.random.uniform(0, 0.03))
            await self.apply_fault("restart", replicas[:1])

        sending = self.client.send_call(call, self.random.choice(replicas[:2]))
        exchange, _ = await asyncio.gather(sending, restart_leader())
        if is_outcome_unknown(exchange):
            await send_until_answered(self.client, call)

    async def _interrupt_catch_up(self, replicas: list[int]) -> None:
        """Restart any replicas while a minority catches up from empty or old disks."""
        targets = self._draw_minority(replicas)
        await self.apply_fault("save-disk", targets)
        await self._hold_region("minority_down")
        for target in targets:
            await self.apply_fault(self.random.choice(("wipe", "restore-disk")), [target])
        for _ in range(3):
            await asyncio.sleep(self.random.uniform(0, 0.4))
            victims = self.random.sample(replicas, self.random.randint(1, len(replicas)))
            await self.apply_fault("restart", victims)

    async def _rotate_key(self, replica: int) -> None:
        await self.administer("rotate-key", self.region, str(replica))
        await self._read_member_sets()

    async def _read_member_sets(self) -> None:
        """Record the new keys at once, because a run that ends early has no final reads."""
        await send_until_answered(self.client, Call("auditor", self.region, "/v1/member-sets"))

    async def _rotate_keys(self, replicas: list[int]) -> None:
        """Rotate the keys of a majority, the leader's first, so that every head needs a new key."""
        for replica in replicas[: len(replicas) - self._minority]:
            await self._rotate_key(replica)

    async def _transfer_leadership(self, replicas: list[int]) -> None:
        for replica in replicas[1:3]:
            await self.transfer_leadership(self.region, replica)
            await asyncio.sleep(self.random.uniform(0, 0.5))

    async def _rotate_key_then_restore(self, replicas: list[int]) -> None:
        """Give a replica a disk from before its rotation, whose member set has an erased key."""
        target = self.random.choice(replicas[:2])
        await self.apply_fault("save-disk", [target])
        await self.wait_until_ready()
        await self._rotate_key(target)
        await self.apply_fault(self.random.choice(("wipe", "restore-disk")), [target])
        await self._hold_region("minority_down")

    async def _replace_replica(self, replicas: list[int]) -> None:
        """Replace the leader or a follower with the region's spare, while the leader restarts.

        The removed replica keeps getting requests for a while, and must not answer from its state.
        """
        spare = self.client.replica_count
        if spare in replicas:
            return
        target, url = self.random.choice(replicas[:2]), self.client.get_url(self.region, spare)

        async def restart_leader() -> None:
            await asyncio.sleep(self.random.uniform(0, 0.3))
            await self.apply_fault("restart", replicas[:1])

        await asyncio.gather(
            self.administer("replace-replica", self.region, str(target), url), restart_leader()
        )
        await asyncio.gather(
            self._hold_region("minority_down"), self.hold_window("isolated", self.region, target)
        )
        self._replicas[self._replicas.index(target)] = spare
        await self.apply_fault("kill", [target])
        await self._read_member_sets()

    async def _kill_region(self, replicas: list[int]) -> None:
        await self.apply_fault("kill", replicas)
        await asyncio.sleep(self.random.uniform(0, 3))
        await self.apply_fault("restart", reversed(replicas))


class LinkFaults(Injector):
    """The episodes of the links, and the outages that involve every region."""

    def __init__(self, cluster: Cluster, client: Client, stage: str = "") -> None:
        """Seed the episodes of `stage`."""
        super().__init__(cluster, client, f"{stage}links {client.record.seed}")
        self._episodes = [
            self._cut_link,
            self._cut_one_way,
            self._degrade_link,
            self._swing_round_trip,
        ]

    async def run_outages(self) -> None:
        """Cut one link, then all links, then kill one region."""
        regions = self.client.regions
        await self.run_command("cut", *self.random.sample(regions, 2))
        await self.hold_regions("partial_outage", regions)
        await self.run_command("cut")
        await self.hold_regions("outage", regions)
        await self.run_command("heal")
        killed, *survivors = self.random.sample(regions, len(regions))
        faults = RegionFaults(self.cluster, self.client, killed)
        await faults.apply_fault("kill", self.client.members[killed])
        await self.hold_regions("partial_outage", survivors)
        await faults.apply_fault("restart", self.client.members[killed])
        await faults.wait_until_ready()

    async def run_slow_links(self) -> None:
        """Keep every link above the mode threshold until each region has flushed its outbox."""
        await self.run_command("set-link", "--rtt-ms=700")
        await self.hold_regions("slow_links", self.client.regions)
        await self.run_command("set-link", "--rtt-ms=180")

    async def run_episodes(self, end_time: float) -> None:
        """Run every episode in random order, and repeat until `end_time`."""
        episodes = self._episodes
        for index in count():
            if index >= len(episodes) and self.client.get_time() > end_time:
                return
            if index % len(episodes) == 0:
                self.random.shuffle(episodes)
            await self._run_episode(episodes[index % len(episodes)])

    async def run_random_episode(self) -> None:
        """Run one episode."""
        await self._run_episode(self.random.choice(self._episodes))

    async def _run_episode(self, episode: Callable[[list[str]], Awaitable[None]]) -> None:
        await episode(self.random.sample(self.client.regions, 2))
        await self.run_command("heal")
        await self.run_command("set-link", "--rtt-ms=180", "--jitter-ms=0", "--loss-percent=0")
        await asyncio.sleep(self.random.uniform(0, 2))

    async def _cut_link(self, link: list[str]) -> None:
        await self.run_command("cut", *self.random.choice((link, [])))
        await asyncio.sleep(self.random.uniform(1, 6))

    async def _cut_one_way(self, link: list[str]) -> None:
        await self.run_command("cut", *link, "--one-way")
        await asyncio.sleep(self.random.uniform(1, 6))

    async def _degrade_link(self, link: list[str]) -> None:
        loss = f"--loss-percent={self.random.choice((2, 10, 30))}"
        await self.run_command("set-link", *link, loss, "--rtt-ms=350", "--jitter-ms=100")
        await asyncio.sleep(self.random.uniform(2, 6))

    async def _swing_round_trip(self, link: list[str]) -> None:
        """Cross the 500 ms threshold between link modes in both directions."""
        for round_trip_ms, max_seconds in ((700, 6), (380, 2), (520, 2)):
            await self.run_command("set-link", *link, f"--rtt-ms={round_trip_ms}")
            await asyncio.sleep(self.random.uniform(max_seconds / 2, max_seconds))


async def run_all_episodes(injectors: Iterable[Injector], end_time: float) -> None:
    """Run the episodes of `injectors` concurrently until `end_time`."""
    async with asyncio.TaskGroup() as group:
        for injector in injectors:
            group.create_task(injector.run_episodes(end_time))
