# Runs of release 0.2 on one machine

[docs/performance.md](../docs/performance.md) has the method, the hardware and the current ranges. This entry has the single runs, and the earlier ones that they replace. No run that finished had a violation.

## Commit f5db3bc

The first six runs alternated on one machine, with 4ccdb6d patched as described in the next section. The last three had another machine.
Ratios are the worst region's. System calls are `perf stat`'s count over 3 s of the baseline.

| Commit | Seed | Valid | Drain, s | Baseline p99, ms | Ratio: outage | Drain | Its worst 5 s | Next 60 s | Rejoin | Leader's cores; calls |
|---|---|---|---|---|---|---|---|---|---|---|
| 4ccdb6d | 803599 | Contended | 35.2 | 83.4 | 0.51 | 0.54 | 0.77 | | | 1.40; 7.9 |
| f5db3bc | 63520 | Steal time | **31.6** | 4.9 | **2.44** | **10.31** | 17.09 | **8.42** | **6.56** | 1.37; 12.8 |
| 4ccdb6d | 584333 | | 45.7 | 6.7 | 1.61 | 2.57 | 3.91 | | | 1.74; 20.0 |
| f5db3bc | 636842 | Yes | 13.6 | 7.1 | 0.79 | 1.21 | 1.28 | 0.77 | 0.87 | 1.46; 11.5 |
| 4ccdb6d | 319995 | | 39.8 | 4.5 | 1.06 | 2.28 | 3.08 | | | 1.64; 24.3 |
| f5db3bc | 578080 | Yes | **45.7** | 4.2 | 1.36 | **2.15** | 3.94 | 1.86 | 1.97 | 1.29; 13.3 |
| f5db3bc | 762024 | Yes | 17.2 | 7.8 | 0.87 | 1.43 | 1.51 | 0.75 | 0.71 | 1.35 |
| f5db3bc | 676992 | Unsteady baseline | 20.3 | 9.2 | 0.75 | 1.09 | 1.21 | 0.67 | 0.66 | 1.33 |
| f5db3bc | 637036 | Yes | 17.3 | 4.3 | 1.47 | 1.93 | 2.23 | 1.36 | 1.34 | 1.31 |

- **10.31.** Steal time rose from 0 in the baseline to 4% in the outage, 17% in the drain and 35% after it.
- **45.7 s at 2.15.** The cause is not established, because the pacer's rate and the device's latency were not recorded. p99 was 7.7 and
  8.1 ms in the 90 s after the drain, against 5.4 to 6.1 ms in the other valid runs, with no steal time. That suggests slower
  storage, which the pacer answers by slowing down. The pacer of b1c9ae7 learned a drain's latencies as normal, and so did not.
- **The ratios under 1.5** have baselines that were slower than the minute after the drain. The drain's own p99 was 8.0 to 10.8 ms in every valid run.
- **The stalls of b1c9ae7** did not recur with the [paced removal of files](file-removal.md).
- **Finality p99** was 414 to 536 ms in the 90 s after the drains, against 315 to 331 ms in the baselines. It was not traced.

## Scenarios at commit 22da839

One run each: the aged reference, `detour`, `flapping`, `rejoin`, and the drains `detour`, `hot-account`, `cancellations`, `slow-link`,
`high-load`, `load-surge`, `bare-majority` and `rejoin`. Another machine ran `detour` again, the other scenarios of one region,
`drain-corridor` and `drain-24-hours`. `drain-leader-pause` ran at f5db3bc. The other drains are [older](#other-scenarios).

| Scenario | Observation |
|---|---|
| The aged reference | The ratio fell from [3.13](age.md#the-aged-drain) to 1.82, and the drain took 16.0 s instead of 12.0 s. The worst 5 s had 3.15 |
| `drain-bare-majority` | Four single seconds had a p99 of 27 to 52 ms, mostly in one region, and the others 4 to 7 ms. The device's latency was steady and there was no steal time, so this is probably the ledger's: without a spare follower, one replica's stall delays every commit. It was not traced |
| `rejoin` | p99 was 31 ms in the first second after the restart and 13 ms in the first after the wipe. Then it was 4 to 6 ms, against a baseline of 2.9 ms. Paced removal of files did not end that first second |
| `drain-rejoin` | Steal time of 7 to 11% began with the drain, and the pacer fell to 100,000/s. The restarted region also had one second of 38 ms |
| `detour`, the first run | Invalid, with 16% of steal time in the baseline. Finality p99 was 1,330 ms with the link cut, **1,808 ms** with a one-way cut and 822 ms with a slow link. The slowest transfers of each switch took 4.5 to 5.3 s |
| `unbatched` at 60,000/s, on a host with 42% of steal time | The region settled 30,000/s, and a replica's memory reached **2.42 GiB** |
| `drain-24-hours`, on hosts with 5% and 25% of steal time | 49.8 and 104 s, with 0.86 and 0.80 GiB. The second had a ratio of 5.8. `drain-corridor` took 15.2 and 8.9 s there, at 17% and 2% |

The guess for the 1,808 ms was a stall when the direct session times out. Four cuts on 3 x 1 replicas refute it: from 10 to 40 s after
the cut, each second's finality p99 was 470 to 1,240 ms, with no peak at a fixed time. The probable cause is repeated loss, which a detour
repairs end to end, at 400 ms each time. A repair on each hop was not built.

## Commit b1c9ae7, against release 0.1.0

4ccdb6d and b1c9ae7 ran alternately, in this order, on an otherwise idle machine. Each used its own load generator. 4ccdb6d was patched to close parcels at 4 holds, as a real outage does, and to evict its outbox before the heal. Its runs ended with the drain, without the final lookups, and it does not report validity. It also does not wait for the backlog's background work before the heal. b1c9ae7 does, which is an advantage that was not measured by itself.

| Commit | Seed | Drain, s | Baseline p99, ms | Ratio: outage | Drain | Its worst 5 s | Next 60 s | Memory, GiB |
|---|---|---|---|---|---|---|---|---|
| 4ccdb6d | 126834 | 48.9 | 3.9 | 2.34 | 9.50 | 10.99 | | 1.52 |
| b1c9ae7 | 700716 | 14.6 | 4.2 | 1.30 | **2.01** | 2.24 | **9.45** | 1.59 |
| 4ccdb6d | 777410 | 45.8 | 4.7 | 2.04 | 4.42 | 21.47 | | 1.49 |
| b1c9ae7 | 754651 | 15.1 | 4.9 | 1.16 | 1.72 | 1.83 | 1.12 | 1.53 |
| 4ccdb6d | 567098 | 49.5 | 4.4 | 1.24 | 2.99 | 4.12 | | 1.49 |
| b1c9ae7 | 595161 | 15.1 | 4.4 | 1.34 | 1.89 | 2.29 | 1.33 | 1.56 |

- **2.01.** The drain's p99 was 8.3, 8.1 and 8.2 ms. The ratios differ because that region's baseline was 4.1, 4.7 and 4.3 ms, so there is no margin on a quiet host.
- **9.45.** Two stalls, 5-10 s and 30-35 s after the drain, had a one-second p99 of 383-384 and 216-218 ms in all three regions. No other 5 s window had a second over 11 ms, and steal time was under 1%. The regions share the disk, the kernel and the load generator. In those windows the disk discarded 138 and 72 MB/s, which suggests file deletion, but the other two runs discarded up to 209 MB/s without a stall. The cause is not established.

## Other scenarios

`latency`, `unbatched` at 60,000/s and the drains `hot-account`, `refunds`, `loss`, `cancellations`, `second-outage`, `leader-pause` and `leader-isolation` ran once at f4c7512. `rejoin` and the drains `high-load`, `rejoin`, `100-mbit`, `burst-loss` and `24-hours` ran once at 7b8f027, which paces a follower's catch-up.

| Scenario | Observation |
|---|---|
| `drain-hot-account` | 2.00 after the drain, with 6% steal time in the first 2 of those 5 s |
| `drain-leader-pause` | 3.65 in the region with the new leader, from 1 s after the pause to the drain's end about 2 s later. The others had 1.9 |
| `rejoin` | p99 was 24 ms in the first second after the restart, 31 ms in the first after the wipe, and otherwise 5-6 ms. The testbed then still forked the load generator to start a replica, which 8edf26e ends |
| `drain-rejoin` | 8-18 ms in the first 3 s after the restarts, then 7-9 ms |
| `drain-high-load` | The host was 66% busy in the baseline. Seconds with 17-30 ms moved between the regions, with a steady device latency and a send delay of 3-6 ms at p99, which suggests CPU scheduling |
| `drain-24-hours` | Stopped after 860 s, without a log. A run of f4c7512 on a busy machine spent 1,113 s waiting for background work, and drained in 80.6 s. `drain-corridor` took 5.5 s there for a sixth of the backlog, but was invalid |

## Earlier runs

These are of earlier commits.

On one machine, the backlog is not in the page cache at the heal. Each column is a run with a new seed.
Run 2 is invalid, because its baseline was unsteady, and so has no ratios.

| Measure | Run 1 | Run 2 | Run 3 | Required | Goal |
|---|---|---|---|---|---|
| Drain time, s | **35.7** | **35.3** | **33.4** | 30 | 10 |
| Baseline local p99, ms | 4.2 | **38.7** | 5.6 | 25 | |
| Local p99 in the drain, ms | 12.2 | 12.3 | 12.1 | | |
| p99 ratio in the outage | 1.18 | | 0.88 | 2 | 1.5 |
| p99 ratio in the drain | **2.99** | | **2.19** | 2 | 1.5 |
| The same in its worst 5 s | 3.54 | | 2.56 | | 2 |
| p99 ratio in the next 60 s | 1.33 | | 1.00 | 2 | 1.5 |
| Cross-region finality p99, ms | 301 | 338 | 434 | 500 | 320 |
| From the drain's end until remote reads are current, s | 6.1 | 7.2 | 5.7 | 10 | 3 |
| The same until no background work is left, s | over 90 | over 90 | over 90 | | 60 |
| A leader's cores in the baseline | **1.52** | **1.51** | **1.52** | 1 | 0.5 |
| Memory per replica, GiB | 1.46 | 1.45 | 1.46 | 2 | 1.2 |
| Restart, s | 1.5 | 1.5 | 1.5 | 5 | 1 |
| Disk, GB | 35.0 | 35.0 | 34.9 | 60 | |

`rejoin` had ratios of 3.25 and 2.57.

The drains below began before the backlog's background work had ended. All but `drain-fan-in` are
[invalid](../docs/contributors/benchmarking.md#validity) measurements. In that one, too, one region's baseline p99 was five times the others'.

| Scenario | Buffered | Drain | p99 ratio in it; after it | Other figures |
|---|---|---|---|---|
| `drain-fan-in` | 4.9 million | 13.3 s | 1.43; 1.46 | |
| `drain-staggered` | 7.3 million | 15.8 s | 1.84; 1.33 | The last links heal after 10 s |
| `drain-20-mbit` | 4.0 million | 30.2 s | 1.77; 1.15 | Goodput 85% |
| `drain-leader-kill` | 6.0 million | 7.0 s | 1.56; 1.73 | Commit gap 26 ms; the ratio omits that second |
| `drain-rejoin` | 6.0 million | 16.3 s | **7.1**; 1.18 | Commit gap 86 ms |
| `drain-high-load` | 6.1 million | 16.3 s | **15.2**; **2.8** | |

`drain-24-hours` was stopped unfinished, 100 s after the heal. `detour`, with 1 million accounts per region and
only its first cut, had a finality p99 of 701 ms from 10 s after the cut, and ratios up to 1.97 (invalid too).
