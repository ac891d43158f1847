"""Runs `zledger bench` on a scenario with one drain, and prints where that drain's time went."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from sampling import Sample, find_replicas, take_sample
from summary import describe_samples

DISK_SAMPLE_INTERVAL_SECONDS = 0.04
DISK_SAMPLES_PER_SAMPLE = 4
# Followers that the majority does not need finish after the drain step.
TRAILING_SECONDS = 2


def collect_samples(directory: Path, drained: threading.Event) -> list[Sample]:
    """Sample the cluster in `directory` from now until shortly after `drained` is set."""
    replicas = find_replicas(directory)
    samples = [take_sample(replicas, directory)]
    previous_time, end_time = time.monotonic(), float("inf")
    while time.monotonic() < end_time:
        for _ in range(DISK_SAMPLES_PER_SAMPLE):
            time.sleep(DISK_SAMPLE_INTERVAL_SECONDS)
            now = time.monotonic()
            for replica in replicas.values():
                replica.sample_disk_waits(now - previous_time)
            previous_time = now
        samples.append(take_sample(replicas, directory))
        if drained.is_set():
            end_time = min(end_time, time.monotonic() + TRAILING_SECONDS)
    return samples


def describe_report(report_path: Path) -> Iterator[str]:
    """Yield the verdict of the benchmark's report, and each phase's worst region."""
    report = json.loads(report_path.read_text())
    yield (
        f"Drain of {report['buffered_count']} transfers: {report['drain_seconds']:.1f} s;"
        f" valid: {report['valid']}; violations: {len(report['violations'])}"
    )
    yield "Local p50 and p99 in ms, p99 ratio, its worst 5 s, and percent of steal time:"
    for label, phase in report["phases"].items():
        keys = ("local_p50_ms", "local_p99_ms", "local_p99_ratio", "worst_5s_p99_ratio")
        worst = [max(it[key] or 0 for it in phase["regions"].values()) for key in keys]
        figures = [*worst, phase["steal_percent"] or 0]
        yield f"  {label}: {' '.join(f'{it:.2f}' for it in figures)}"
    rates = [it["pacer_rate"] for it in report["phases"]["drain"]["regions"].values()]
    means = " ".join(str(it["mean"]) for it in rates if it)
    yield f"Mean holds and outcomes per second that each region's pacer allowed: {means}"


def main() -> int:
    """Return 1 if the run has a violation or no profile. A missed expectation is only a figure."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("bench_arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    parent = os.environ.get("TMPDIR", "/var/tmp")  # noqa: S108
    with tempfile.TemporaryDirectory(dir=parent) as name, ThreadPoolExecutor() as pool:
        directory, report_path = Path(name).resolve() / "cluster", Path(name) / "report.json"
        command = [options.binary, "bench", *options.bench_arguments]
        command += ["--dir", str(directory), "--report", str(report_path)]
        drained = threading.Event()
        samples: Future[list[Sample]] | None = None
        with subprocess.Popen(
            command, stdout=sys.stderr, stderr=subprocess.PIPE, text=True
        ) as process:
            try:
                for line in process.stderr or ():
                    sys.stderr.write(line)
                    if samples is None and line.rstrip().endswith(": heal"):
                        samples = pool.submit(collect_samples, directory, drained)
                    if "final at their source" in line:
                        drained.set()
            finally:
                drained.set()
        if samples is None or not report_path.exists():
            sys.exit("the benchmark failed, or its scenario has no `heal` step without a label")
        # The report is printed first, so that a failure of the sampling does not lose it.
        sys.stdout.writelines(f"{line}\n" for line in describe_report(report_path))
        sys.stdout.writelines(f"{line}\n" for line in describe_samples(samples.result()))
        return int(bool(json.loads(report_path.read_text())["violations"]))


if __name__ == "__main__":
    sys.exit(main())
