# A backlog that is what an outage leaves

## Problem

`backlog` submits four hours of cross-region transfers in about 20 s. The published drain times came
from that state, and it differed from a real outage's in three ways: full parcels instead of tiny
ones, an outbox in the page cache, and snapshots and merges that the burst had postponed. The report
also had only times, which cannot tell a slow build from a noisy host, and printed 0 for whatever it
had not measured.

All figures here are from a shared 32-core VM at a load average of 70 to 400. Sizes and counts are
usable, CPU times vary by a third, and wall times mean little.

## The check against real time

3 regions of 1 replica, 100,000 accounts each, the reference load. The real outage lasted 21 minutes,
and the fast one was a `backlog` of about the same count. The load was then lowered to 20 transfers/s
without reads, so that the drain dominates the CPU time. A script outside `bench` evicted every file
6 s before the heal and read `/proc/PID`, because 0.1.0 has no such metrics. Figures are sums over
the three replicas. 0.1.0 is a release build and the other a dev build, so compare within a version.

| | Version 2, real | Version 2, `backlog` | 0.1.0, real | 0.1.0, `backlog` |
|---|---|---|---|---|
| Holds | 1,626,042 | 1,661,171 | 1,649,652 | 1,668,153 |
| Parcels, with those from before the cut | 7,906 | 8,483 | 330,985 | 12,651 |
| Holds per parcel | 206 | 196 | 5.0 | 132 |
| Outbox records, MB | 47.9 | 48.9 | 53.7 | 49.2 |
| Outbox offsets and tree, MB | 0.66 | 0.71 | 27.8 | 1.06 |
| Block results, offsets and tree, MB | 275 | 13.5 | 282 | 12.3 |
| Log segments, preallocation included, MB | 592 | 290 | 592 | 290 |
| Id index runs, MB | 144 | 20 | 148 | 20 |
| Drain: CPU time per transfer, us | 5.7 | 6.0, 4.8, 4.6 | 7.2 | 3.4, 4.0, 3.4 |
| Drain: read calls per transfer | 0.18 | 0.07, 0.06, 0.07 | 1.99 | 0.07, 0.09, 0.09 |
| Drain: bytes from the device per transfer | 284 | 51, 44, 48 | 378 | 46, 28, 55 |

Each real outage ran once, and both passed every check. In 0.1.0 the `backlog` understated the
drain's CPU time by half, and its reads over 20 times. At version 2 the outboxes agree, and the real
drain's CPU time is within the range of the fast ones.

The real drain still read six times as much from the device. The first guess was that it reads the
per-block files, which are 20 times larger. Counters by thread, from a real outage of 150 s and one
`backlog` of a similar size, show otherwise:

| Thread | Real, 208,039 holds: CPU s; MB read; MB from the device | `backlog`, 233,871 holds |
|---|---|---|
| `executor` | 0.38; 6.1; 0 | 0.39; 6.9; 0 |
| `gateway` | 0.23; 12.4; 6.7 | 0.25; 13.9; 7.2 |
| `network` | 0.86; 171; 91 | 0.69; 11; 1.3 |
| `maintenance` | 0.66; 97; 14 | 0.38; 28; 7.4 |

The two threads that replay read 89 bytes per hold in both. The difference is on the HTTP threads, and
the only lookups in these runs are those of the benchmark's finality probe, which polls up to 65,536
sampled holds per channel as they become final. It has more samples after a long outage, and theirs
are cold blocks. Banks that poll old transfers during a drain would cause the same. `maintenance`
reads more too; the scrub and the activity index were not told apart.

**What a `backlog` still lacks:** the local transfers of those hours, which are 85% of the traffic.
Its log is shorter and its id index smaller, so it measures the drain of a young ledger. The effect of
age needs its own measurement.

## Eviction

| Option | Result |
|---|---|
| `drop_caches` | Not tried. It needs root, and also drops the binaries and other programs' files |
| An API that makes a replica drop its files | Not built. It would work on other hosts, but is a benchmark hook in the server |
| `fdatasync` and `posix_fadvise` from `bench`, on all files but the id index and the mirrors | Chosen. The load reads those two all the time, so no outage would evict them |

Without eviction, one drain read 8 bytes per transfer from the device instead of 44 to 51. Its CPU
time of 5.2 us per transfer was within the range of the cold ones. The gain in realism is in device
reads; their effect on latency needs a quiet machine. Eviction runs twice: after the `backlog`, so
that the writeback does not precede the heal, and before the heal, because the scrub reads the files
back in.

## Postponed work

In the real outage, none of 100 polls over 20 s showed background work. After a `backlog` of 3 million
per region, a replica showed it for the next 20 s without a pause, and after 600,000 for about 3 s.
The reference has 6.55 million and heals 20 s later, so its `outage` phase would measure those merges,
and its deferred work would include them. A large `backlog` now waits for them under load. A small one
does not, so that fault tests still kill replicas directly after it.

## Counting system calls

`/proc/self/io` needs no privilege and costs nothing between scrapes, but counts only the `read` and
`write` families. In an earlier profile of a leader those were about a quarter of all calls. A complete
count needs `ptrace`, which slows the replica, or the `raw_syscalls` tracepoint, which needs privileges
and was not available here. So the fields are named for what they count, and there is no total.

## Known weaknesses

- The validity rule sees an unsteady baseline and the hypervisor's steal time, not other processes. One
  run on this overloaded machine had a baseline p99 of 78 ms and counted as valid. The baseline's
  `max_p99_ms` failed it.
- The check of local reads took 5 to 13 minutes after the real outages (1.85 million reads), in both
  versions. Two profiles showed `explain_balance`, whose cost for a hot account grows with the number
  of transfers that overlap the read.

## A small backlog was missing from the report

`cluster_without_a_supervisor_is_cut_and_healed_from_outside` once found no `backlog_at_heal`. Its 1,000 transfers were acknowledged
within one poll interval of 20 ms, and the heal recorded the last poll, which had none. The heal now fetches the status first, as the drain does.

## Counters for a drain

These figures are of dev builds at a load average of 110 to 300, on `drain-cost.toml` unless stated. They come from `/proc` of
the local replicas, by thread, and not from `/metrics`, so that any release can be measured.

- **Subtracting the outage's rates is biased.** The scrub reads the evicted files back during the outage and stops in a drain, so a
  follower's 35 B read per transfer became 5 B, and in two other runs 23 and 26. So the scenario has no live load, and the report also has the gross figure.
  A small backlog makes it worse: with 60,000 holds each way, the deferred reads were -200 B.
- **Wrong guess:** that CPU time hardly depends on the host. Two simultaneous runs agreed within 10%. A later one, with 25% more accounts, had the same
  executor time within 15%, and three times as much on `node` and twice on `log`, probably because its rounds were smaller.
- **A hold's own time needs real time.** The leader stamps a block, so a `backlog` has at most 1,000 times a second, whatever its batch
  size. With an outage in real time and uniform 14-digit accounts, a transfer took 65 B on the WAN instead of 33. Fixed costs weigh more in that smaller drain.
- The wait for a backlog's background work now pauses the live transfers, because an idle replica has 16 times the budget. It ends
  with the earlier wait under load, and the eviction is unchanged. It costs at least 4 s, which is more than 500,000 holds needed before. Its gain at full size is not measured.

## Requests for old transfers during a drain

Proofs shared the threads of the measured transfers, and were verified there. They now have threads of their own, with the status reads and
resends, and are verified after the run.

| 10,000 requests a second per region | Load average | p99 of the send delay |
|---|---|---|
| 2 x 3, no limit on requests in flight | 225 | 19 to 21 s |
| 2 x 1, one region asked, at most 2,500 in flight per thread | 225 | 6 ms, with a fifth of a core per thread |
| 2 x 3 and the reference load, with that limit | 160 to 300 | 4 to 22 s |

The client retries a refusal, so an overloaded replica multiplied the generator's work; hence the limit. In the last row the baseline's p99
was already 0.1 to 4 s, so a lack of CPU time is the likely cause, but only a quiet machine can show that. `max_send_delay_p99_ms` fails such a run.
In the second row, the replica answered about 1,600 a second, and refused the rest with "too many reads of the history are waiting".
After drains of 500,000 holds each way on 2 x 3, a bank needed 23 to 69 s to read its feed to the end, and on 2 x 1 with 300,000 one way, 0.8 s.

These runs also found [a race in the header tree](age.md#bytes). The report showed only failed reads, because a replica restarts within its
process. A report of corruption without a cause now fails the run.

## Alternating windows: not built

A verdict from pairs of windows of 200 to 500 ms needs an off state without any of the drain's work. `drain pause` stops only the credits:
releases, data on the WAN and deferred work go on, and would slow the off windows and so flatter the result. It needs one control that
stops all four in every region within about 20 ms, and resumes at the previous rate without a ramp. It also needs about 16 s on each side, which is
three drains of 6 s; `repeat` gives those.

## What the step `backlog` does and does not reproduce

The step `backlog` stores in seconds what an outage stores in hours. To match a real outage, the run then
waits until no replica has background work, and drops the history from the page cache before the heal.
The live transfers pause during that wait, which idle replicas finish sooner, so follow it with a `run` step.
On other hosts, that is the hook's `evict`, and the report has a warning without it. Hundreds of a backlog's holds share
each millisecond, so only an outage in real time shows what their times cost. At protocol version
1, a real outage leaves much smaller hold batches, and so drains more slowly than a `backlog`.
