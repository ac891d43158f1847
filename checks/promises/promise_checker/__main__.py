"""The command line. The exit code is 0 only if every check passes."""

import argparse
import asyncio
import gc
import math
import os
import resource
import shutil
import sys
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

from . import soak
from .checks import run_checks
from .cluster import Cluster
from .record import Record, load_record, save_record
from .resources import format_samples
from .run import Plan, record_run

EXAMPLE_COUNT = 3
EXAMPLE_LENGTH = 900
# With fewer cores, 21 replicas mostly wait for the CPU.
FULL_CLUSTER_CORE_COUNT = 8


def parse_positive(text: str) -> float:
    """Return the value of an option that must be a positive, finite number."""
    if not 0 < (value := float(text)) < math.inf:
        raise argparse.ArgumentTypeError(f"must be positive and finite, got {text}")
    return value


def parse_arguments() -> argparse.Namespace:
    """Return the command-line options."""
    parser = argparse.ArgumentParser(
        description="Check zledger's guarantees under load and faults."
    )
    add = parser.add_argument
    add("--binary", type=Path, default="target/debug/zledger", help="the zledger executable")
    add("--previous-binary", type=Path, help="start with this release, and upgrade under faults")
    add("--seed", type=int, default=1, help="seed of the workload and the fault schedule")
    add("--soak", action="store_true", help="add a long outage, and report the replicas' resources")
    add(
        "--seconds",
        type=parse_positive,
        help="minimum duration of the faults; 40, or 1800 in a soak",
    )
    add("--outage-seconds", type=parse_positive, default=600, help="a soak's long outage; 600")
    add("--replicas", type=int, choices=range(3, 9), help="per region; 7, or 3 with few cores")
    add("--rate", type=parse_positive, help="operations/s per region")
    add(
        "--race-rounds",
        type=int,
        default=2,
        choices=range(1_001),
        metavar="N",
        help="flaps while holds are cancelled; 2",
    )
    add("--state-roots", action="store_true", help="have a wiped replica install a snapshot")
    add("--archive", action="store_true", help="move the early blocks to an archive under faults")
    add(
        "--losses",
        type=int,
        default=0,
        choices=range(101),
        metavar="N",
        help="lose and readmit a region N times, in place of all other faults",
    )
    add("--save-record", type=Path, metavar="FILE", help="keep the record of a passing run")
    add("--check-record", type=Path, metavar="FILE", help="check a saved record; start no cluster")
    arguments = parser.parse_args()
    arguments.state_roots |= arguments.archive
    has_stages = arguments.soak or arguments.state_roots or arguments.previous_binary
    if arguments.losses and (has_stages or arguments.seconds):
        parser.error("--losses excludes --seconds, --soak, --state-roots and --previous-binary")
    if arguments.state_roots and arguments.previous_binary:
        parser.error("--archive and --state-roots exclude --previous-binary, which has neither")
    is_large = arguments.soak or len(os.sched_getaffinity(0)) >= FULL_CLUSTER_CORE_COUNT
    arguments.replicas = arguments.replicas or (7 if is_large else 3)
    arguments.seconds = arguments.seconds or (1_800 if arguments.soak else 40)
    rate = 200 if is_large else 60
    if arguments.soak:
        rate = min(rate, soak.OPERATIONS_PER_REGION / arguments.seconds)
        if not arguments.outage_seconds < arguments.seconds <= soak.MAX_SECONDS:
            parser.error(
                f"--seconds must exceed --outage-seconds ({arguments.outage_seconds:g}) "
                f"and be at most {soak.MAX_SECONDS}, got {arguments.seconds:g}"
            )
    arguments.rate = arguments.rate or rate
    for path in (arguments.check_record or arguments.binary, arguments.previous_binary):
        if path and not path.is_file():
            parser.error(f"{path} does not exist")
    return arguments


def build_plan(arguments: argparse.Namespace) -> Plan:
    """Return the run that the options describe."""
    plan = Plan(arguments.seconds, arguments.rate, arguments.race_rounds)
    plan = replace(plan, is_archiving=arguments.archive, loss_count=arguments.losses)
    if not arguments.soak:
        return plan
    period_seconds = soak.compute_period_seconds(arguments.seconds)
    return replace(plan, period_seconds=period_seconds, outage_seconds=arguments.outage_seconds)


def print_report(record: Record) -> bool:
    """Check `record`, print each verdict, and return whether all are passes."""
    faults = Counter(fault.arguments[0] for fault in record.faults)
    print(f"seed {record.seed}: {len(record.exchanges)} requests; faults: {_format_counts(faults)}")
    if record.trust_root is None:
        print(*record.errors, sep="\n")
        return False
    for line in format_samples(record.resource_samples):
        print(line)
    start = time.monotonic()
    results = run_checks(record)
    for check, findings in results.items():
        counts = _format_counts(findings.examined_counts)
        print(f"{findings.get_verdict():8}{check.promise:9}{check.get_name():25}{counts}")
        for subject, count in Counter(subject for subject, _ in findings.violations).items():
            print(f"  {count} violations on {subject}:")
            examples = [message for name, message in findings.violations if name == subject]
            for message in examples[:EXAMPLE_COUNT]:
                print(f"    {message[:EXAMPLE_LENGTH]}")
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(f"the checks took {time.monotonic() - start:.0f} s; the checker used {peak_mib} MiB")
    return all(findings.get_verdict() == "pass" for findings in results.values())


def _format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{count} {name}" for name, count in counts.items())


def main() -> int:
    """Record and check a run, or check a saved record."""
    arguments = parse_arguments()
    # The record only grows, so frequent collections would only traverse it again.
    gc.set_threshold(100_000)
    if arguments.check_record:
        return 0 if print_report(load_record(arguments.check_record)) else 1
    directory = Path(tempfile.mkdtemp(prefix="zledger-promises-"))
    print(f"running 3 x {arguments.replicas} replicas in {directory}", file=sys.stderr)
    record = Record(arguments.seed)
    options = ("state_roots", "archive", "losses")
    record.options = [name for name in options if getattr(arguments, name)]
    previous_binary = arguments.previous_binary and arguments.previous_binary.resolve()
    cluster = Cluster(
        arguments.binary.resolve(), directory / "cluster", arguments.replicas, previous_binary
    )
    cluster.has_frequent_state_roots = arguments.state_roots
    try:
        asyncio.run(record_run(cluster, record, build_plan(arguments)))
    finally:
        save_record(record, arguments.save_record or directory / "record.json.xz")
    if not print_report(record):
        print(f"the replicas' logs and data, and the record, are in {directory}", file=sys.stderr)
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
