# A local request during a drain

## Problem

A drain of 10 s needs 1.6 million holds and outcomes per second in each region. At that fixed rate, 5c44d971 had a local p99 of 16 to 19 ms,
and at 1.15 million one of 13 to 15, against a limit of about 10.

## Method

f719a05b, an experiment that is not on main, extends the [trace of stages](drain-time.md#where-a-slow-request-waits) by a factorial design. Each 0.15 or
0.2 s of a drain at a fixed rate draws all factors independently, and an additive model fits the logarithm of each slice's p50 and p99. Both series had four runs of
3 x 7 replicas on 32 cores, with the reference load, 3 million accounts and 7.5 million buffered transfers per region. They checked no answers.

**The host withheld CPU time in seven of the eight runs:** 81 to 805 s each, where a quiet run has under 10. The model includes those slices. From the residuals,
an effect has a standard error of 3 to 6%, so only those above about 10% say anything. The second series had a build with cheaper execution, and a cached outbox.

## Each change by itself

The effects on the p99 in percent. The first series reached about 1.0 million/s, and the second 1.4.

| Change | Outage, first; second series | Drain, first; second series | Verdict |
|---|---|---|---|
| HTTP and load threads on the lower 16 cores, the relay on the upper 16 | -25; -25 | +1; -1 | |
| **The same with 20 and 12 cores** | -20; -18 | -22; -16 | [Chosen](thread-placement.md#http-threads-and-the-load) |
| The same, and bulk threads on 24 cores with `SCHED_IDLE` | -; -11 | -; -19 | No further gain. It would starve the gateway on an overloaded host |
| `SCHED_IDLE` alone; without any affinity (first series) | -13; -15 | -21; -13 | The same risk |
| Own cores for the leaders' nodes and the load (first series) | -25 | -19 | The replicas would have to agree on them |
| **A delivery batch in every second round** | | +8 at a rate 23% higher; -10 at the same rate, and -11 on the p50 | Chosen. Its quota was 5 ms against 2.5 in the first series, and 8 against 5 in the second |
| None after a request has waited 1.8 ms | | +6 at a rate 20% higher; - | No better than the fixed rule |
| One sync up to 110 kB, with a copy: direct; buffered (second series) | | +12; +14 | The doubled bytes cost more than the second sync |
| Two rounds in flight (first series) | +8 | +14 | |
| A fourth follower that is sent each entry at once | +3; - | -1; -1 | |
| Spare followers staggered over 4.5, 9 or 18 ms | | 0, -3, -1 | |
| A commit is late after 1.5 or 6 times the mean, not 2.5 | | +6, +2 | |
| A quota that is 60% bytes | | -; +10 at a rate 9% higher | |
| Read-ahead of 64 kB; idle I/O priority; no scrub; no syncs of derived files (first series) | -; +3; -5; +1 | 0; -1; -2; +4 | |

Two factors could change only between runs, so the host's noise is part of their difference:

| | Median sync, ms | Drain p50; p99, ms |
|---|---|---|
| A cold outbox, of which the leaders read 60 to 77 MB/s: three runs | 2.0 to 2.8 | 8.1 to 11.4; 26 to 48 |
| A cached one, at a higher rate | 1.5 | 6.6; 66, with long stalls |
| Segments of 32 MiB, at 1.6 million/s | 1.7 | 6.6; 17.7 |
| Of 256 MiB, at 1.7 million/s: the quiet run, whose baseline had 3.1; 4.9 | 1.7 | 6.1; 12.8 |

The leader now keeps the backlog in memory ([drain-cost.md](drain-cost.md)). A change of segment took 6 ms, and each replica had six in a drain. Leaving out the requests
near one lowered the p99 only from 17.7 to 17.2 ms.

## Alternating rounds

A request waits for the rest of one round, and then for its own. A round with a delivery batch writes, syncs, writes and syncs. The median commit to the log took
1.7 ms in a drain, and 0.7 without one. If only every second round has one, of twice the size, a request meets one second sync instead of two.

In the pacer's model of commits of 8 ms, the larger batches raised the worst 5 s from 1.78 to 1.93 on average, and the drain from 22 to 24.5 s. Such a disk copies a
batch and has no second sync. So rounds alternate only while the normal p99 is at most 15 ms.

## The pacer

The threshold fell with the rate's logarithm from 1.8 to 1.4, and was 1.56 at the rate that the reference needs. It now falls linearly to 1.6, and is 1.74 there.
The rate starts at 1.6 million/s instead of 2. These are means of 12 seeds in the model of `pacer/plant_tests.rs`, as seconds and the worst 5 s, and no measurement of the ledger:

| Threshold; first rate | A plant with about 1.1 million/s | The same with a stall of 6 ms a second | A small machine | After a noisy outage |
|---|---|---|---|---|
| Before | 14.4, 1.58 | 21.2, 1.68 | 12.4, 1.89 | 12.2, 1.94 |
| 1.8 to 1.6; 2 million | 12.3, 1.69 | 18.2, 1.76 | 12.1, 1.89 | 12.1, 1.96 |
| **1.8 to 1.6; 1.6 million** | 12.2, 1.69 | 17.3, 1.74 | 12.0, 1.86 | 12.0, 1.93 |
| 1.85 to 1.5; 1.6 million | 12.0, 1.70 | 17.2, 1.75 | 11.6, 1.90 | 11.5, 1.97 |
| 1.9 to 1.4; 2 million | 11.9, 1.71 | 16.1, 1.75 | 11.0, 1.97 | 11.2, 2.02 |

A higher threshold at low rates, a lower gain and a smaller decrease for one stall each broke the limit on a slow plant, whose first window also pays for starting too high.

## Larger segments, and fast drains

The reference at full size, without the rejoin and with shorter phases, on 4b2d11f3, which is not on main. Each row is one run on 32 cores, without a violation.

| Segments; pacer | Drain, s | Baseline p99, ms | Ratio; worst 5 s | Mean rates, million/s |
|---|---|---|---|---|
| 32 MiB; as above | 35.5, invalid from 25 to 40% steal | 45 | | |
| 256 MiB; as above | 19.7 | 4.3-4.4 | 1.67-1.75; 1.93 | 0.83, 0.77, 1.55 |
| **256 MiB; a threshold 0.15 higher, and a stall lowers the rate by 30%, not 50%** | **11.5** | 5.0 | 1.69-1.74; 1.81 | 1.94, 1.41, 1.53 |

The last row also had the slower baseline, which explains an unknown part of its gain. The segments' own gain is not established, because the first run is invalid.
They now double up to 256 MiB with `shared_host`, so a log under 28 MiB takes no more space than before. A restart with such segments was not timed.

In the model, the last row's constants break the limit on every slow plant. So they apply only once a drain has delivered 600,000/s for half a second, and the threshold's
increase shrinks with the share of requests that were slow without a drain. The first plant then takes 10.6 s at 1.81, and the small machine is unchanged. **That rule is not what the run measured.**
Making the constants a function of the present rate failed: a region that fell behind became stricter, and the regions finished far apart.

## Wrong guesses

- **That background work slows the outage by its I/O.** The whole rise was HTTP and load threads that waited behind it for a core.
- **That the device's round trips cost more than its bytes.** One buffered sync has half the round trips of two direct ones, and was slower.
