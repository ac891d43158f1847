"""Turns the samples of a drain into text: completion times, and the states of the threads."""

import math
from collections.abc import Callable, Iterator
from statistics import fmean

from sampling import PIPELINE_THREADS, Progress, Sample

# The share of its backlog with which a replica counts as started. Live traffic is far less.
STARTED_SHARE = 0.01


def get_region(replica: str) -> str:
    """Return the region of the replica that has this name."""
    return replica.rpartition("-")[0]


def count_sent(sample: Sample) -> dict[tuple[str, str], int]:
    """Return the holds that each source region has recorded for each destination."""
    counts: dict[tuple[str, str], int] = {}
    for name, progress in sample.progress.items():
        for destination, count in progress.sent_counts.items():
            channel = (get_region(name), destination)
            counts[channel] = max(count, counts.get(channel, 0))
    return counts


def find_completions(
    samples: list[Sample], get_count: Callable[[Progress], int], side: int, share: float
) -> list[tuple[int, str]]:
    """Return each replica with the index of the first sample at `share` of its backlog, in order.

    The backlog is that of the channels whose source (`side` 0) or destination (1) is its region.
    """
    sent_counts = count_sent(samples[0])
    completions = []
    for name, progress in samples[0].progress.items():
        end = sum(it for channel, it in sent_counts.items() if channel[side] == get_region(name))
        target = get_count(progress) + share * (end - get_count(progress))
        indexes = (i for i, it in enumerate(samples) if get_count(it.progress[name]) >= target)
        index = next(indexes, None)
        if index is None:
            message = f"replica {name} did not reach {share:.0%} of its backlog"
            raise ValueError(message)
        completions.append((index, name))
    return sorted(completions)


def get_percentile(completions: list[tuple[int, str]], share: float) -> int:
    """Return the index of the first sample at which `share` of the replicas had completed."""
    return completions[math.ceil(share * len(completions)) - 1][0]


def describe_threads(first: Sample, last: Sample) -> Iterator[str]:
    """Yield the mean time in each state of a leader's and a follower's threads."""
    duration = last.seconds - first.seconds
    yield f"Percent of the first {duration:.1f} s on a CPU/runnable/on disk; the rest is idle:"
    for role in ("leader", "follower"):
        names = [name for name, it in last.progress.items() if it.is_leader == (role == "leader")]
        cells = []
        for thread in (*PIPELINE_THREADS, "other") if names else ():
            percentages = []
            for state in ("cpu", "runnable", "disk")[: 2 if thread == "other" else 3]:
                keys = [(name, thread, state) for name in names]
                seconds = fmean(last.thread_seconds[it] - first.thread_seconds[it] for it in keys)
                percentages.append(f"{100 * seconds / duration:.0f}")
            cells.append(f"{thread} {'/'.join(percentages)}")
        yield f"  {role}: {', '.join(cells)}"
    change = {key: last.host[key] - first.host[key] for key in last.host}
    cores = ", ".join(f"{key} {change[key] / duration:.1f}" for key in ("user", "kernel", "steal"))
    sizes = ", ".join(
        f"{key} {change[key + '_bytes'] / 1e9:.2f}" for key in ("read", "written", "sent")
    )
    yield f"  host, cores: {cores}; GB: {sizes}"


def describe_samples(samples: list[Sample]) -> Iterator[str]:
    """Yield the summary of `samples`, of which the first is from the heal."""
    phases: list[tuple[str, Callable[[Progress], int], int, float]] = [
        ("first 1% credited", lambda it: it.credited_count, 1, STARTED_SHARE),
        ("half credited", lambda it: it.credited_count, 1, 0.5),
        ("all credited", lambda it: it.credited_count, 1, 1),
        ("all released", lambda it: it.released_count, 0, 1),
    ]
    yield "Seconds until the first replica, half, 90% and the last (* is a leader):"
    for title, get_count, side, share in phases:
        completions = find_completions(samples, get_count, side, share)
        indexes = [completions[0][0], *(get_percentile(completions, it) for it in (0.5, 0.9, 1))]
        times = " ".join(f"{samples[it].seconds - samples[0].seconds:.1f}" for it in indexes)
        last_names = [name + "*" * samples[i].progress[name].is_leader for i, name in completions]
        yield f"  {title}: {times} ({' '.join(last_names[-3:])})"
    yield from describe_threads(samples[0], samples[get_percentile(completions, 0.9)])
