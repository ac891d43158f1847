# The figures of release 0.1

They were measured on the way to 0.1.0, with a backlog in the page cache and with full parcels, which
that release does not store in a real outage. The limits in the tables are the targets of that time.

## The drain

`reference.toml`: 3 x 7 replicas, 54 million accounts, 3,000 transfers/s per region, and 19.5 million
buffered transfers. Each column is one run with a new seed, and each letter is one machine. Latencies
and ratios are the worst region's, and a bold figure misses its required value.

| Measure | A1 | A2 | A3 | B1 | B2 | B3 | C1 | Required | Goal |
|---|---|---|---|---|---|---|---|---|---|
| Drain time, s | 21.1 | 19.5 | 39.6 | 20.5 | 20.8 | 14.0 | 24.8 | 60 | 15 |
| Baseline local p99, ms | 5.6 | 3.6 | 4.0 | 4.8 | 4.3 | 6.1 | 4.2 | 25 | 10 |
| Local p99 in the drain, ms | 8.7 | 6.2 | 13.0 | 13.0 | 9.6 | 12.8 | 9.0 | | |
| p99 ratio in the outage | 1.30 | 1.25 | **2.03** | 1.91 | **2.02** | 1.44 | 1.36 | 2 | 1.5 |
| p99 ratio in the drain | 1.58 | 1.76 | **3.27** | **2.85** | **2.23** | **2.12** | **2.13** | 2 | 1.5 |
| The same in its worst 5 s | 1.75 | 1.86 | 4.13 | 4.44 | 2.60 | 2.28 | 2.62 | | 2 |
| p99 ratio in the next 15 s | 1.13 | 1.62 | 1.56 | 1.42 | 1.37 | 1.17 | 1.72 | 2 | |
| p99 ratio while a replica rejoins | 0.97 | 1.21 | 1.32 | 1.28 | 1.20 | 0.90 | 1.50 | 2 | |
| Cross-region finality p99, ms | 302 | 299 | 303 | 302 | 356 | 311 | 305 | 750 | 560 |
| Memory per replica, GiB | 1.47 | 1.49 | 1.48 | 1.53 | 1.50 | 1.49 | 1.48 | 3 | 1.5 |
| Disk, GB | 33.1 | 33.1 | 33.2 | 32.9 | 33.0 | 33.1 | 33.2 | 60 | 45 |
| Restart, s | 1.3 | 1.1 | 1.2 | 1.3 | 1.3 | 1.3 | 1.5 | 30 | 5 |
| WAN bytes per transfer | 33 | 33 | 35 | 33 | 34 | 33 | 33 | | |
| Cores that the host withheld in the drain | 0.7 | 0.0 | 4.2 | 0.1 | 0.0 | 0.3 | 0.1 | | |

**The p99 ratio of 2 does not hold on every run.** A3 lost CPU time to other tenants of its host. The
cause on B and C is not established; their build also has the limits on index runs and batch threads.
The drains in this table ran with the pacer of 0.1.0.

[journal/replay-pacing.md](replay-pacing.md) has the profile and the roofline, and
[journal/baseline.md](baseline.md) the first version's figures. The plot shows a further run,
on a contended host.

![Backlog and local p99 of each region over time](drain-0.1.svg)

Proofs from the whole history, at 100 per second and region, had a p99 of 4.5 to 5.1 ms and raised local
p99 by at most 1.3 times (`reference-audit.toml`, one run).

### Other conditions

The `drain-*.toml` scenarios on 3 x 7 replicas with 3 million accounts. The figures are each scenario's
latest run, and those with an asterisk precede the log reserve and the mirrors' budget.

| Scenario | Buffered | Drain | p99 ratio in the drain | After it |
|---|---|---|---|---|
| One account takes 90% of the credits\* | 6.0 million | 10.7 s | 1.58 | 1.80 |
| 30% refunds\* | 6.0 million | 12.6 s | 1.80 | 1.66 |
| 5% loss | 6.0 million | 9.4 s | 1.76 | 1.55 |
| 5% loss in bursts | 6.0 million | 8.9 s | 1.76 | 1.28 |
| A leader killed; a commit gap of 50 ms aside | 6.0 million | 9.0 s | 1.60 | 1.58 |
| 10 Mbit/s, configured as 1000; goodput 51% | 1.2 million | 28.4 s | 1.27 | 1.18 |
| 20 Mbit/s; goodput 80%\* | 4.0 million | 30.1 s | 1.77 | 1.49 |
| 100 Mbit/s; goodput 83% | 6.4 million | 19.0 s | 1.52 | 1.34 |

With each replica on its own machine of 2 cores, the leaders were saturated and the reference drain took
85 s: see [journal/separate-machines.md](separate-machines.md).

### Growth with the backlog and the history

Two runs of each size on an 8-core machine, whose baseline p99 varied from 4 to 19 ms between runs.

`drain-corridor.toml` has two regions of one replica with 3 million accounts:

| Backlog | Drain, s | Local p99 in the drain, ms | Peak memory, MiB | Restart, s |
|---|---|---|---|---|
| 0.67 million | 2.3; 2.3 | 10.0; 13.9 | 640; 634 | 0.8; 0.7 |
| 6.5 million | 9.6; 18.4 | 13.6; 5.9 | 735; 739 | 1.0; 1.0 |
| 38.8 million | 48.0; 64.6 | 19.0; 9.8 | 782; 771 | 1.3; 1.4 |

`history.toml` has one region of three replicas with 3 million accounts:

| History | Local p99, ms | Peak memory, MiB | Restart, s |
|---|---|---|---|
| 5 million | 3.8; 8.3 | 533; 544 | 1.6; 0.8 |
| 50 million | 3.7; 8.4 | 774; 906 | 0.5; 0.8 |

Memory grows until the id index's filter cache is full, at 89 million transfers. One replica under
400,000 transfers/s stayed at 1.3 GiB from 80 to 180 million.

## One region

Seven replicas. Each figure is one run.

| Scenario | Measure | Result | Required | Goal |
|---|---|---|---|---|
| `throughput` | Batched transfers/s | 645,000 | 130,000 | 300,000 |
| `unbatched` | p99 at 30,000 requests/s | 4.5 ms | 50 ms | |
| | p99 at 60,000 requests/s | 6.1 ms | | 50 ms |
| `latency` | p99 at 3,000 transfers/s | 3.07; 2.64 ms | 10 ms | 2.7 ms |
| `failover` | Commit gap, leader killed | 49; 68 ms | 1 s | 150 ms |
| | Commit gap, leader paused | 469; 449 ms | 2 s | 600 ms |
