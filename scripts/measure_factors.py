"""measure_factors.py RUN_NUMBER [--smoke-test]: a factorial experiment on the local latency.

Each slice of a run draws every factor independently. The first runs each measure one baseline,
outage and drain, and store their slices. The later ones print pages of the joint analysis.
"""

import bisect
import collections
import ctypes
import gc
import math
import os
import pickle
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

import measure_latency as stages
from factor_plan import FACTORS, FIXED, LAYOUTS, OUTAGE_FACTORS, PLAN_NAME, RUNS, TRANSFER_COUNT
from measure_latency import get_duration_us

PARAMETERS = stages.PARAMETERS + (
    "late_request_us overlap staggered_fanout late_percent extra_follower_count background_rate "
    "byte_percent buffered_bytes gain slow_percent decrease_percent initial_rate"
).split() + [f"x{index}" for index in range(1, 11)]
SLICE_SECONDS, TRANSITION_US, TIMEOUT_SECONDS = 0.2, 35_000, 185
IS_SMOKE_TEST = "--smoke-test" in sys.argv
ROOT = Path("/var/tmp/lab" if IS_SMOKE_TEST else "/var/tmp")
STEPS = ("baseline", "outage", "drain")
STAGE_NAMES = ["gen", *stages.STAGES]
LIBC = ctypes.CDLL(None)
IOPRIO_SET, IOPRIO_IDLE = 251, 3 << 13
IO_THREADS = ("maintenance", "mirror", "preallocation", "history", "gateway")


def build_scenario() -> str:
    text = stages.build_scenario(IS_SMOKE_TEST)
    steps = [
        ("run", "seconds = 3"),
        ("run", f'seconds = {3 if IS_SMOKE_TEST else 10}\nlabel = "baseline"'),
        ("cut", ""),
        ("backlog", f"transfers = {150_000 if IS_SMOKE_TEST else TRANSFER_COUNT}"),
        ("run", 'seconds = 2\nlabel = "warmup"'),
        ("run", f'seconds = {3 if IS_SMOKE_TEST else 10}\nlabel = "outage"'),
        ("heal", ""),
        ("drain", 'label = "drain"'),
        ("run", 'seconds = 30\nlabel = "dump"'),
    ]
    text = text[: text.index("[[step]]")]
    return text + "".join(f'[[step]]\naction = "{action}"\n{keys}\n\n' for action, keys in steps)


class Threads:
    """The threads of the benchmark and of its replicas, and their scheduling."""

    def __init__(self, process_id: int, directory: Path) -> None:
        self.process_id, self.directory = process_id, directory
        self.threads, self.applied = {}, {}

    def refresh(self) -> None:
        tasks = Path(f"/proc/{self.process_id}/task")
        process_ids = [self.process_id]
        try:
            process_ids += [int(it) for task in tasks.iterdir() for it in (task / "children").read_text().split()]
        except OSError:
            return
        threads = {}
        for process_id in process_ids:
            is_leader = (self.directory / f"{process_id}.leader").exists()
            role = "b" if process_id == self.process_id else "L" if is_leader else "f"
            try:
                for name in os.listdir(f"/proc/{process_id}/task"):
                    known = self.threads.get(int(name))
                    comm = known[1] if known else Path(f"/proc/{name}/comm").read_text().strip()
                    threads[int(name)] = (role, comm.split("-")[0])
            except OSError:
                pass
        self.threads = threads

    @staticmethod
    def classify(role: str, name: str) -> str:
        if role == "b":
            return name if name in ("load", "relay") else "bench"
        if name == "node" and role == "L":
            return "leader"
        if name in ("node", "log", "reader") or (name == "executor" and role == "L"):
            return "commit"
        if name in ("network", "trace", "zledger", "logger"):
            return "http"
        return "bulk"

    def apply(self, overrides: dict) -> None:
        layout = LAYOUTS[overrides.get("layout", "main")]
        for thread_id, (role, name) in self.threads.items():
            setting = layout[self.classify(role, name)]
            io_priority = IOPRIO_IDLE if overrides.get("idle_io") and name in IO_THREADS else 0
            old = self.applied.get(thread_id, (None, None, 0))
            self.applied[thread_id] = (*setting, io_priority)
            try:
                if old[0] != setting[0]:
                    os.sched_setaffinity(thread_id, setting[0])
                if old[1] != setting[1]:
                    os.sched_setscheduler(thread_id, setting[1], os.sched_param(0))
                if old[2] != io_priority:
                    LIBC.syscall(IOPRIO_SET, 1, thread_id, io_priority)
            except ProcessLookupError:
                pass

    def read_cpu_ns(self) -> dict:
        times = {}
        for thread_id, (role, name) in self.threads.items():
            try:
                times[thread_id] = (role + name[:4], int(Path(f"/proc/{thread_id}/schedstat").read_text().split()[0]))
            except OSError:
                pass
        return times


def read_disk_counters() -> list[int]:
    device = os.stat(ROOT).st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return [int(fields[index]) for index in (0, 2, 4, 6, 15)]


def describe_usage(first: tuple, last: tuple) -> str:
    seconds, cores = last[0] - first[0], collections.Counter()
    for thread_id, (name, time_ns) in last[1].items():
        cores[name] += (time_ns - first[1].get(thread_id, ("", 0))[1]) / 1e9 / seconds
    reads, read_sectors, writes, sectors, flushes = ((b - a) / seconds for a, b in zip(first[2], last[2]))
    text = " ".join(f"{name}{count:.1f}" for name, count in cores.most_common(11) if count > 0.25)
    return (f"{seconds:.1f}s steal{(last[3] - first[3]) / seconds:.1f} cores{cores.total():.0f} {text} rd{reads:.0f}/{read_sectors / 2000:.0f}MB "
            f"wr{writes / 1000:.0f}k/{sectors / 2000:.0f}MB fl{flushes / 1000:.0f}k")


def run_benchmark(run: dict, directory: Path) -> tuple[list, dict, str]:
    control = os.open(directory / "control", os.O_RDWR | os.O_CREAT)

    def write_control(mode: int, overrides: dict) -> None:
        values = [(FIXED | run | overrides).get(name, -1) + 1 for name in PARAMETERS]
        os.pwrite(control, struct.pack("<40Q", mode, *values, *[0] * (39 - len(values))), 0)

    write_control(stages.OFF_MODE, {})
    (directory / "step").write_text("setup")
    (directory / "scenario.toml").write_text(build_scenario())
    environment = {"ZLEDGER_TRACE_DIRECTORY": str(directory)} | run.get("environment", {})
    binary = os.environ.get("BINARY", "target/release/zledger")
    process = subprocess.Popen(
        [binary, "bench", directory / "scenario.toml", "--dir", directory / "cluster"],
        env=os.environ | environment, stdout=(directory / "bench.log").open("w"), stderr=subprocess.STDOUT,
    )
    threads, slices, usages, queues = Threads(process.pid, directory), [], {}, {}
    step, reading, start_time, slice_end_time, summary = "setup", None, time.monotonic(), 0.0, ""
    try:
        while step != "dump" and process.poll() is None and shutil.disk_usage(ROOT).free > 3e9:
            time.sleep(0.01)
            now = time.monotonic()
            if now > start_time + TIMEOUT_SECONDS:
                break
            new_step = (directory / "step").read_text() or step
            if new_step != step:
                threads.refresh()
                previous, reading = reading, (now, threads.read_cpu_ns(), read_disk_counters(), read_steal_seconds())
                if step in STEPS:
                    usages[step] = describe_usage(previous, reading)
                step, slice_end_time, queues = new_step, 0.0, {}
                if step in STEPS:
                    summary += f"{step[0]}@{now - start_time:.0f} "
            if now < slice_end_time:
                continue
            end_us, levels, overrides = time.time_ns() // 1000, {}, {}
            if step in STEPS:
                for name, factor in FACTORS.items():
                    if step == "drain" and name in OUTAGE_FACTORS[1] or step != "drain" and name not in OUTAGE_FACTORS[0]:
                        continue
                    queues[name] = queues.get(name) or random.sample(list(factor), len(factor))
                    levels[name] = queues[name].pop()
                    overrides |= factor[levels[name]]
                if len(slices) % 4 == 0:
                    threads.refresh()
            elif step in ("setup", "backlog"):
                overrides = {"background_rate": 64 << 20}
            write_control(stages.RECORD_MODE if step in STEPS else stages.OFF_MODE, overrides)
            threads.apply(run | overrides)
            if slices:
                slices[-1]["end_us"] = end_us
            slices.append({"start_us": time.time_ns() // 1000 + TRANSITION_US, "step": step, "levels": levels})
            slice_end_time = time.monotonic() + SLICE_SECONDS
    finally:
        exit_code = process.poll()
        write_control(stages.DUMP_MODE, {})
        summary += f"free{shutil.disk_usage(ROOT).free / 1e9:.0f}GB"
        time.sleep(2)
        process.send_signal(signal.SIGINT)
        try:
            process.wait(3)
        except subprocess.TimeoutExpired:
            process.kill()
    if step != "dump":
        summary += f" STOPPED in {step} " + (directory / "bench.log").read_text(errors="replace")[-500:]
    return [it for it in slices if it["step"] in STEPS and "end_us" in it], usages, summary


def get_quantile(ordered: list, share: float) -> float:
    return ordered[int(len(ordered) * share)] if ordered else 0


def format_latencies(latencies_us: list) -> str:
    ordered = sorted(latencies_us)
    return "/".join(f"{get_quantile(ordered, it) / 1000:.1f}" for it in (0.5, 0.9, 0.99))


def describe_stages(analysis: stages.Analysis, clients: list, count: int) -> list:
    rows = []
    for client in random.sample(clients, min(count, len(clients))):
        if row := analysis.describe_request(client, 3000):
            row["gen"] = client[5] / 100
            row["in"] -= row["gen"]
            rows.append(row)
    return rows


def format_means(rows: list, names: list) -> str:
    return " ".join(f"{statistics.fmean(row[name] for row in rows):.0f}" for name in names) if rows else "-"


def select_events(events: list, part: dict) -> list:
    first, last = (bisect.bisect_left(events, part[key], key=lambda it: it[1]) for key in ("start_us", "end_us"))
    return events[first:last]


def print_ratios(analysis: stages.Analysis, slices: list) -> None:
    """Prints each region's baseline p99, and its ratios in the outage, the drain and the drain's worst 5 s."""
    periods = {step: [it for it in slices if it["step"] == step] for step in STEPS}
    if not all(periods.values()):
        return
    periods = {step: (parts[0]["start_us"], parts[-1]["end_us"]) for step, parts in periods.items()}
    start_us, end_us = periods["drain"]
    texts = []
    for region in range(3):
        clients = [it for it in analysis.clients if it[4] == region]

        def get_p99(first_us: int, last_us: int) -> float:
            return get_quantile(sorted(map(get_duration_us, select_events(clients, {"start_us": first_us, "end_us": last_us}))), 0.99)

        baseline, outage, drain = (get_p99(*periods[step]) for step in STEPS)
        worst = max((get_p99(it, it + 5_000_000) for it in range(start_us, end_us - 4_000_000, 1_000_000)), default=0)
        texts.append(f"{baseline / 1000:.1f}ms {outage / baseline:.2f} {drain / baseline:.2f} {worst / baseline:.2f}")
    print("baseline, outage, drain, worst 5 s:", " | ".join(texts))


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def measure_run(run_number: int, store: Path) -> None:
    directory = Path(tempfile.mkdtemp(prefix="latency-", dir=ROOT))
    try:
        slices, usages, summary = run_benchmark(RUNS[run_number - 1], directory)
        print(f"run {run_number} {RUNS[run_number - 1]} {summary}", flush=True)
        analysis = stages.Analysis(directory)
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print_ratios(analysis, slices)
    rounds, syncs = (sorted(analysis.list_events(it)) for it in (stages.ROUND, stages.LOG_SYNC))
    changes = analysis.list_events(stages.SEGMENT_CHANGE)
    near_change = stages.Intervals([(it[1] - 3000, it[2] + 2000, 1) for it in changes])
    step_clients = collections.defaultdict(list)
    for part in slices:
        clients = sorted(select_events(analysis.clients, part), key=get_duration_us)
        seconds, own_rounds = max(1, part["end_us"] - part["start_us"]) / 1e6, select_events(rounds, part)
        part |= {"run": run_number, "latencies": list(map(get_duration_us, clients)),
                 "rate": sum(it[5] for it in own_rounds) / 3 / seconds, "round_rate": len(own_rounds) / 3 / seconds,
                 "slow": describe_stages(analysis, clients[int(len(clients) * 0.98):], 30), "clients": clients,
                 "service": sorted(get_duration_us(analysis.requests[it[3]][0]) for it in clients if it[3] in analysis.requests)}
    # The drain's first and last slices do not have its rate.
    limit = 0.5 * get_quantile(sorted(it["rate"] for it in slices if it["step"] == "drain"), 0.8)
    busy = [it["start_us"] for it in slices if it["step"] == "drain" and it["rate"] >= limit] or [0]
    print("k/s by 0.45 s:", *(f"{it['rate'] / 1e5:.0f}" for it in [it for it in slices if it["step"] == "drain"][:90:3]), "(x100)")
    slices = [it for it in slices if len(it["latencies"]) > 10 and (it["step"] != "drain" or busy[0] <= it["start_us"] <= busy[-1])]
    for part in slices:
        step_clients[part["step"]] += part.pop("clients")
    (store / f"{run_number}.pickle").write_bytes(pickle.dumps(slices))
    cause_names = ["kB", "2sync", "sp", *analysis.causes]
    print("m median, s slowest 2%:", *STAGE_NAMES, "own; c slowest|all:", *cause_names)
    for step, clients in step_clients.items():
        ordered, count = sorted(clients, key=get_duration_us), len(clients)
        parts = [it for it in slices if it["step"] == step]
        others = [get_duration_us(it) for it in clients if not near_change.sum_overlapping(it[1], it[1])]
        own_changes = [get_duration_us(it) for it in changes if parts[0]["start_us"] < it[1] < parts[-1]["end_us"]]
        sync_times = [get_duration_us(it) for part in parts for it in select_events(syncs, part)]
        print(step.upper(), format_latencies(map(get_duration_us, ordered)),
              f"{statistics.fmean(it['rate'] for it in parts) / 1000:.0f}k/s rounds{statistics.fmean(it['round_rate'] for it in parts):.0f}",
              "svc", format_latencies(x for it in parts for x in it["service"]), "sync", format_latencies(sync_times), f"seg{len(own_changes)}", format_latencies(own_changes),
              "without", format_latencies(others), f"{100 * len(others) / count:.0f}%")
        print(" " + usages.get(step, ""))
        slow_rows = describe_stages(analysis, ordered[int(count * 0.98):], 2000)
        print(" m", format_means(describe_stages(analysis, ordered[int(count * 0.45):int(count * 0.55)], 1500), STAGE_NAMES + ["own"]))
        print(" s", format_means(slow_rows, STAGE_NAMES + ["own"]))
        print(" c", format_means(slow_rows, cause_names), "|", format_means(describe_stages(analysis, ordered, 2000), cause_names))


def fit_effects(parts: list, get_value) -> tuple[dict, float]:
    """Returns the additive effects on the logarithm of a value, with clipped residuals, and their deviation."""
    keys = [[("run", it["run"]), *it["levels"].items()] for it in parts]
    residuals, effects = [math.log(max(1, get_value(it))) for it in parts], collections.defaultdict(float)
    for iteration in range(12):
        for column in range(len(keys[0])):
            groups = collections.defaultdict(list)
            for row, residual in zip(keys, residuals):
                groups[row[column]].append(residual if iteration == 0 else max(-0.5, min(0.5, residual)))
            steps = {key: statistics.fmean(values) for key, values in groups.items()}
            residuals = [residual - steps[row[column]] for row, residual in zip(keys, residuals)]
            for key, step in steps.items():
                effects[key] += step
    return effects, statistics.pstdev(max(-0.5, min(0.5, it)) for it in residuals)


def print_effects(parts: list, step: str, stage_factors: list) -> None:
    parts = [it for it in parts if it["step"] == step]
    values = [lambda it: get_quantile(it["latencies"], 0.5), lambda it: get_quantile(it["latencies"], 0.99)]
    fits = [fit_effects(parts, it) for it in values]
    print(f"{step.upper()} {len(parts)} slices, sd {fits[0][1]:.2f} {fits[1][1]:.2f}: p50/p90/p99, effect% on p50 p99, k/s, rounds/s")
    for name in parts[0]["levels"]:
        first = next(iter(FACTORS[name]))
        for level in FACTORS[name]:
            own = [it for it in parts if it["levels"][name] == level]
            if not own:
                continue
            line = f"{name if level == first else ''}:{level} " + format_latencies(x for it in own for x in it["latencies"])
            if level != first:
                line += "".join(f" {100 * math.expm1(fit[name, level] - fit[name, first]):+.0f}" for fit, _ in fits)
            if step == "drain":
                line += f" {statistics.fmean(it['rate'] for it in own) / 1000:.0f}k r{statistics.fmean(it['round_rate'] for it in own):.0f}"
            if name in stage_factors:
                line += " s " + format_means([row for it in own for row in it["slow"]], STAGE_NAMES)
            print(line)


def main() -> None:
    gc.disable()
    run_number, store = int(sys.argv[1]), ROOT / f"factors-{PLAN_NAME}"
    store.mkdir(parents=True, exist_ok=True)
    if run_number <= len(RUNS):
        return measure_run(run_number, store)
    parts = [part for path in store.glob("*.pickle") for part in pickle.loads(path.read_bytes())]
    stage_factors = list(FACTORS)[:1]
    if run_number == 6:
        return print_effects(parts, "drain", stage_factors)
    print_effects(parts, "baseline", [])
    print_effects(parts, "outage", stage_factors)


if __name__ == "__main__":
    main()
