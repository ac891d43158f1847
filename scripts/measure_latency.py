"""measure_latency.py RUN_NUMBER [--smoke-test]: shows in which stage slow local writes wait.

A run has the reference layout and load, with fewer accounts, and two outages, A and B. The
replicas record events in memory (crates/flow-control/src/trace.rs), and read their parameter
overrides from a file. The variants of a drain alternate every SLICE_SECONDS in random order.
It checks no answer: the benchmark is stopped after the last drain. See journal/latency-stages.md.
"""

import bisect
import collections
import gc
import itertools
import os
import random
import shutil
import signal
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PARAMETERS = (
    "rate quota_us signing_weight signing_interval_us copy_bytes slot_bytes fanout_delay_us "
    "unexecuted_batch_count shared_leaf scrub_paused file_sync_paused maintenance_paused "
    "background_chunk_bytes read_ahead_bytes"
).split()
(CLIENT, REQUEST, ROUND, DISPATCH, EXECUTION, LOG_SYNC, SEGMENT_CHANGE, SECOND_SYNC, READ,
 BACKGROUND_WRITE, METADATA, SCRUB) = range(12)  # fmt: skip
OFF_MODE, RECORD_MODE, DUMP_MODE = range(3)
SLICE_SECONDS = 0.4
# Requests this soon after a change of variant count for none.
TRANSITION_US = 60_000
TIMEOUT_SECONDS = 250
MAX_DISK_BYTES = 37e9
STAGES = "in look round send sync ack xwait exec wake sign out".split()

Overrides = dict[str, int]
Outage = collections.namedtuple("Outage", "name overrides drain_overrides variants")
DEFAULT = {"default": {}}
NO_BACKGROUND = {"scrub_paused": 1, "file_sync_paused": 1, "maintenance_paused": 1}
SMALL_BURSTS = {"background_chunk_bytes": 64 << 10, "read_ahead_bytes": 64 << 10}
FANOUT = {"fanout0": {"fanout_delay_us": 0}, "fanout3": {"fanout_delay_us": 3000}}
ONE_SYNC = {"copy_bytes": 128 << 10}
TWO_SYNCS = {"copy_bytes": 24 << 10}
# `overrides` hold during the outage and its drain.
RUNS = {
    1: [
        Outage("pacer", {}, {}, DEFAULT),
        Outage("1.3M,noscrub", {"scrub_paused": 1}, {"rate": 1_300_000}, DEFAULT),
    ],
    2: [
        Outage("900k", {}, {"rate": 900_000}, DEFAULT | FANOUT),
        Outage("900k,nobackground", NO_BACKGROUND, {"rate": 900_000},
               {"default": TWO_SYNCS, "onesync": ONE_SYNC, "fanout0": TWO_SYNCS | FANOUT["fanout0"]}),
    ],
    3: [
        Outage("900k,nofilesync", {"file_sync_paused": 1}, {"rate": 900_000}, DEFAULT | {
            "sign6k": {"signing_weight": 6000},
            "sign60k": {"signing_weight": 60_000, "signing_interval_us": 100_000},
        }),
        Outage("900k,shared", {}, {"rate": 900_000, "shared_leaf": 1}, DEFAULT | {
            "quota1.2": {"quota_us": 1200}, "unexec1": {"unexecuted_batch_count": 1},
        }),
    ],
    4: [
        Outage("900k,shared,64kIO", SMALL_BURSTS, {"rate": 900_000, "shared_leaf": 1},
               DEFAULT | {"fanout3": FANOUT["fanout3"]}),
        Outage("1.3M,shared,nobackground", NO_BACKGROUND,
               {"rate": 1_300_000, "shared_leaf": 1, "read_ahead_bytes": 64 << 10},
               DEFAULT | {"fanout3": FANOUT["fanout3"]}),
    ],
}  # fmt: skip
# The slots of a segment must hold a batch that is copied.
RUN_OVERRIDES = {2: {"slot_bytes": 128 << 10}}


def build_scenario(is_smoke_test: bool) -> str:
    text = Path("scenarios/reference-repeated.toml").read_text()
    text = text[: text.index("[expect]")] + text[text.index("[[link]]") : text.index("[[step]]")]
    text = text.replace("18_000_000", "5_000" if is_smoke_test else "3_000_000")
    if is_smoke_test:
        text = text.replace("replica_count = 7", "replica_count = 3")
        text = text.replace("transfers_per_second = 3000", "transfers_per_second = 100")
        text = text.replace("local_reads_per_second = 500", "local_reads_per_second = 20")
    seconds = 3 if is_smoke_test else 10
    steps = [("run", "seconds = 3"), ("run", f'seconds = {seconds * 1.2}\nlabel = "baseline"')]
    for name in "AB":
        steps += [
            ("cut", ""),
            ("backlog", f"transfers = {20_000 if is_smoke_test else 4_000_000}"),
            ("run", 'seconds = 3\nlabel = "warmup_' + name + '"'),
            ("run", f'seconds = {seconds * 0.8}\nlabel = "outage_{name}"'),
            ("heal", ""),
            ("drain", f'label = "drain_{name}"'),
        ]
    steps.append(("run", 'seconds = 30\nlabel = "dump"'))
    return text + "".join(f'[[step]]\naction = "{action}"\n{keys}\n\n' for action, keys in steps)


def read_cpu_ticks() -> list[tuple[int, int]]:
    """Returns the busy and the total ticks of the lower and of the upper half of the cores."""
    lines = Path("/proc/stat").read_text().splitlines()[1:]
    cores = [[int(it) for it in line.split()[1:9]] for line in lines if line.startswith("cpu")]
    halves = cores[: len(cores) // 2], cores[len(cores) // 2 :]
    return [(sum(sum(it) - it[3] - it[4] for it in half), sum(map(sum, half))) for half in halves]


def run_benchmark(run_number: int, is_smoke_test: bool, directory: Path) -> tuple[list, dict, str]:
    """Returns the slices as (start_us, step, variant), each step's CPU use, and a summary."""
    control = os.open(directory / "control", os.O_RDWR | os.O_CREAT)

    def write_control(mode: int, overrides: Overrides) -> None:
        overrides = RUN_OVERRIDES.get(run_number, {}) | overrides
        values = [overrides.get(name, -1) + 1 for name in PARAMETERS]
        os.pwrite(control, struct.pack("<16Q", mode, *values, 0), 0)

    write_control(OFF_MODE, {})
    (directory / "step").write_text("setup")
    (directory / "scenario.toml").write_text(build_scenario(is_smoke_test))
    binary = f"target/{'debug' if is_smoke_test else 'release'}/zledger"
    free_bytes, used_bytes = shutil.disk_usage(directory).free, 0
    process = subprocess.Popen(
        [binary, "bench", directory / "scenario.toml", "--dir", directory / "cluster"],
        env=os.environ | {"ZLEDGER_TRACE_DIRECTORY": str(directory)},
        stdout=(directory / "bench.log").open("w"),
        stderr=subprocess.STDOUT,
    )
    slices, cpu_percents, variant_queue = [], {}, []
    step, outage, ticks = "setup", RUNS[run_number][0], read_cpu_ticks()
    start_time, slice_end_time = time.monotonic(), 0.0
    try:
        while step != "dump" and process.poll() is None and used_bytes < MAX_DISK_BYTES:
            time.sleep(0.02)
            now = time.monotonic()
            if now > start_time + TIMEOUT_SECONDS:
                break
            new_step = (directory / "step").read_text() or step
            if new_step != step:
                old_ticks, ticks = ticks, read_cpu_ticks()
                cpu_percents[step] = "/".join(
                    str(100 * (new[0] - old[0]) // max(1, new[1] - old[1]))
                    for old, new in zip(old_ticks, ticks)
                )
                step, slice_end_time, variant_queue = new_step, 0.0, []
                print(f"{step}@{now - start_time:.0f}s", end=" ", flush=True)
            if now < slice_end_time:
                continue
            slice_end_time = now + SLICE_SECONDS
            used_bytes = max(used_bytes, free_bytes - shutil.disk_usage(directory).free)
            kind, variant, overrides = step.split("_")[0], "default", {}
            if step.endswith("_B"):
                outage = RUNS[run_number][1]
            if kind in ("warmup", "outage", "heal", "drain"):
                overrides = outage.overrides | outage.drain_overrides
            if kind == "drain":
                names = list(outage.variants)
                variant_queue = variant_queue or random.sample(names, len(names))
                variant = variant_queue.pop()
                overrides |= outage.variants[variant]
            is_recorded = kind in ("baseline", "outage", "drain")
            write_control(RECORD_MODE if is_recorded else OFF_MODE, overrides)
            slices.append((time.time_ns() // 1000, step, variant))
    finally:
        exit_code = process.poll()
        write_control(DUMP_MODE, {})
        time.sleep(3)
        process.send_signal(signal.SIGINT)
        try:
            process.wait(3)
        except subprocess.TimeoutExpired:
            process.kill()
    summary = f"run {run_number}: {time.monotonic() - start_time:.0f}s {used_bytes / 1e9:.0f}GB"
    if step != "dump":
        summary += f" STOPPED in {step}"
    if exit_code is not None:
        summary += " " + (directory / "bench.log").read_text(errors="replace")[-500:]
    return slices, cpu_percents, summary


class Intervals:
    """Sums the values of the intervals that overlap a window."""

    def __init__(self, intervals: list[tuple[int, int, float]]) -> None:
        self.sides = []
        for side in (0, 1):
            ordered = sorted((it[side], it[2]) for it in intervals)
            sums = list(itertools.accumulate((it[1] for it in ordered), initial=0))
            self.sides.append(([it[0] for it in ordered], sums))

    def sum_overlapping(self, start_us: int, end_us: int) -> float:
        (starts, start_sums), (ends, end_sums) = self.sides
        started_sum = start_sums[bisect.bisect_right(starts, end_us)]
        return started_sum - end_sums[bisect.bisect_left(ends, start_us)]


class ProcessTrace:
    """The events of one process, by kind, as (kind, start_us, end_us, four values)."""

    def __init__(self, path: Path) -> None:
        self.events = events = collections.defaultdict(list)
        data = path.read_bytes()
        for event in struct.iter_unpack("<7Q", data[: len(data) // 56 * 56]):
            events[event[0]].append(event)
        self.syncs = events[LOG_SYNC]
        self.region = self.syncs[0][5] if self.syncs else None
        self.sync_indexes = [it[3] for it in self.syncs]
        self.second_syncs = Intervals([(it[2], it[2], 1) for it in events[SECOND_SYNC]])
        self.rounds = {h: it for it in events[ROUND] for h in range(it[3], it[4] + 1)}
        self.commit_times = {h: it[2] for it in events[DISPATCH] for h in range(it[3], it[4] + 1)}
        self.executions = {it[3]: it for it in events[EXECUTION]}
        self.signing_points = Intervals([(it[1], it[2], it[4]) for it in events[EXECUTION]])

    def find_sync(self, height: int) -> tuple | None:
        index = bisect.bisect_left(self.sync_indexes, height)
        return self.syncs[index] if index < len(self.syncs) else None


class Analysis:
    def __init__(self, directory: Path) -> None:
        self.traces = [ProcessTrace(path) for path in directory.glob("*.events")]
        self.requests = {it[3]: (it, trace) for trace in self.traces for it in trace.events[REQUEST]}
        self.clients = sorted(self.list_events(CLIENT))
        writes = self.list_events(BACKGROUND_WRITE)
        # Causes on the whole host, in percent of the requests, or in kB if the name says so.
        self.causes = {
            "seg": [(it[1], it[2], 1) for it in self.list_events(SEGMENT_CHANGE)],
            "meta": [(it[1], it[2], 1) for it in self.list_events(METADATA)],
            "scrub": [(it[1], it[2], 1) for it in self.list_events(SCRUB)],
            "bgw": [(it[1], it[2], 1) for it in writes],
            "big": [(it[1], it[2], 1) for it in writes if it[3] >= 200_000],
            "rdkB": [(it[1], it[2], it[3] / 1000) for it in self.list_events(READ)],
        }
        self.causes = {name: Intervals(intervals) for name, intervals in self.causes.items()}

    def list_events(self, kind: int) -> list[tuple]:
        return [event for trace in self.traces for event in trace.events[kind]]

    def describe_request(self, client: tuple, window_us: int) -> dict[str, float] | None:
        """Causes count in a window of fixed length, which a slow request does not lengthen."""
        if client[3] not in self.requests:
            return None
        (_, start_us, end_us, _, queued_us, answered_us, height), leader = self.requests[client[3]]
        proposal, execution = leader.rounds.get(height), leader.executions.get(height)
        commit_us, own_sync = leader.commit_times.get(height), leader.find_sync(height)
        replicas = [it for it in self.traces if it.region == leader.region]
        syncs = [(sync, it) for it in replicas if (sync := it.find_sync(height))]
        if not (proposal and execution and commit_us and own_sync) or 2 * len(syncs) <= len(replicas):
            return None
        # The sync that completed the majority.
        sync, replica = sorted(syncs, key=lambda it: it[0][2])[len(replicas) // 2]
        times = [client[1], start_us, queued_us, proposal[1], sync[1], sync[2], commit_us]
        times += [execution[1], execution[2], answered_us, end_us, client[2]]
        times = list(itertools.accumulate((min(it, client[2]) for it in times), max))
        row = {name: (times[i + 1] - times[i]) / 100 for i, name in enumerate(STAGES)}
        row["own"] = (own_sync[2] - own_sync[1]) / 100
        row["kB"] = sync[4] / 1000
        row["2sync"] = 100 * bool(replica.second_syncs.sum_overlapping(sync[1], sync[2]))
        row["sp"] = 100 * bool(leader.signing_points.sum_overlapping(commit_us, commit_us + 300))
        for name, intervals in self.causes.items():
            total = intervals.sum_overlapping(client[1], client[1] + window_us)
            row[name] = total if name.endswith("kB") else 100 * bool(total)
        return row

    def format_means(self, clients: list[tuple], window_us: int, names: list[str]) -> str:
        clients = random.sample(clients, min(len(clients), 2500))
        rows = [row for it in clients if (row := self.describe_request(it, window_us))]
        if not rows:
            return "-"
        means = " ".join(f"{statistics.fmean(row[name] for row in rows):.0f}" for name in names)
        is_incomplete = len(rows) < 0.8 * len(clients)
        return means + (f" ({len(rows)} of {len(clients)})" if is_incomplete else "")


def get_duration_us(event: tuple) -> int:
    return event[2] - event[1]


def format_report(analysis: Analysis, run_number: int, slices: list, cpu_percents: dict) -> list[str]:
    slice_starts = [it[0] for it in slices]

    def find_slice(time_us: int) -> tuple:
        return slices[max(0, bisect.bisect_right(slice_starts, time_us) - 1)]

    # A drain counts from its first large round to its last, without the extreme 1% of its weight.
    rounds, drain_ranges = sorted(analysis.list_events(ROUND)), {}
    for step in ("drain_A", "drain_B"):
        own_rounds = [it for it in rounds if find_slice(it[1])[1] == step]
        sums = list(itertools.accumulate(it[5] for it in own_rounds))
        if sums:
            indexes = (bisect.bisect_left(sums, share * sums[-1]) for share in (0.01, 0.99))
            drain_ranges[step] = range(*(own_rounds[index][1] for index in indexes))

    def group_events(events: list[tuple]) -> dict:
        groups = collections.defaultdict(list)
        for event in events:
            start_us, step, variant = find_slice(event[1])
            is_counted = step not in drain_ranges or event[1] in drain_ranges[step]
            if is_counted and event[1] >= start_us + TRANSITION_US:
                groups[step, variant].append(event)
        return groups

    clients, rounds = group_events(analysis.clients), group_events(rounds)
    executions = group_events(analysis.list_events(EXECUTION))
    cause_names = ["kB", "2sync", "sp", *analysis.causes]
    lines = [
        "m=median s=slowest 2%, 0.1 ms: " + " ".join(STAGES) + " own",
        "c=slowest|all: " + " ".join(cause_names),
    ]
    outages = dict(zip("AB", RUNS[run_number]))
    for step in ("baseline", "outage_A", "outage_B", "drain_A", "drain_B"):
        is_drain = step.startswith("drain")
        for index, variant in enumerate(outages[step[-1]].variants if is_drain else DEFAULT):
            ordered = sorted(clients[step, variant], key=get_duration_us)
            if len(ordered) < 10:
                continue
            count = len(ordered)
            p50_us, p99_us = (get_duration_us(ordered[int(count * it)]) for it in (0.5, 0.99))
            line = f"{variant if index else step.upper()} {p50_us / 1000:.1f}/{p99_us / 1000:.1f}ms"
            if is_drain:
                # The requests arrive at a known rate in each region, and so measure the time.
                rate = sum(it[5] for it in rounds[step, variant]) / count * 3000
                points = [get_duration_us(it) for it in executions[step, variant] if it[4]]
                line += f" {rate / 1000:.0f}k/s sp{statistics.fmean(points or [0]) / 100:.0f}"
            if index == 0:
                line += f" cpu{cpu_percents.get(step, '')}"
                if is_drain:
                    line += f" {len(drain_ranges.get(step, ())) / 1e6:.0f}s {outages[step[-1]].name}"
            lines.append(line)
            slowest, median = ordered[int(count * 0.98) :], ordered[int(count * 0.45) : int(count * 0.55)]
            if index == 0:
                lines.append(" m " + analysis.format_means(median, p50_us, STAGES + ["own"]))
            lines.append(" s " + analysis.format_means(slowest, p50_us, STAGES + ["own"]))
            if index == 0:
                means = (analysis.format_means(it, p50_us, cause_names) for it in (slowest, ordered))
                lines.append(" c " + " | ".join(means))
            else:
                lines.append(" c " + analysis.format_means(slowest, p50_us, cause_names))
    return lines


def main() -> None:
    gc.disable()
    run_number, is_smoke_test = int(sys.argv[1]), "--smoke-test" in sys.argv
    if run_number not in RUNS:
        sys.exit(f"RUN_NUMBER is {run_number}, expected one of {list(RUNS)}")
    directory = Path(tempfile.mkdtemp(prefix="latency-", dir=None if is_smoke_test else "/var/tmp"))
    try:
        slices, cpu_percents, summary = run_benchmark(run_number, is_smoke_test, directory)
        print("\n" + summary, flush=True)
        lines = format_report(Analysis(directory), run_number, slices, cpu_percents)
        print("\n".join(lines), flush=True)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    main()
