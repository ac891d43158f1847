# The reference scenario on separate machines

## Problem

Every figure came from one machine, where replicas share a disk and a relay stands for the network.
The deployment guide had to be seen to work at full size, with no private key leaving its host.

## Method

- 21 virtual machines with 2 cores and 8 GiB, one replica on each; a client with 8 cores; a separate
  machine as the authority. A release build.
- Three sites with round trips of 180, 250 and 150 ms, 5 ms of jitter, 0.5% loss and 1000 Mbit/s. All
  traffic, also within a site, went through tunnels that run on the machines' own cores.
- `docs/operators/deployment.md`, steps 1 to 6, with 7 hosts and 14 banks per region. Each host generated its keys,
  and only requests, certificates and configuration were copied. The 45 client keys were generated on
  the one client, because `bench` needs them all. Every `zledger` command worked as written.
- The machines have neither `sudo` nor a running systemd. `runuser` replaced the first. The unit's
  `ExecStart` was run as the user `zledger`, with its runtime directory and descriptor limit, so **the
  unit and its sandbox were not exercised**.
- `zledger bench reference.toml --cluster cluster.json` at full scale, without the last three steps
  (kill, restart and rejoin of a follower), which need a supervisor. The sites were partitioned and
  healed from outside when `cut` and `heal` asked for it. `bench` saw the heal within 0.2 s.

## Result

One run. The 19,673,819 buffered transfers were final **85.4 s** after the heal, and a checkpoint covered
them after 86.6 s. There was no violation, alarm, failed transfer or logged warning, and no link changed
back to autonomous mode. The checker examined 22,356,985 transfers and 7,521,858 balances.

| Region | Baseline p50, p99 | Drain p99 | Ratio | Worst 5 s | Baseline cross-region p99 |
|---|---|---|---|---|---|
| `sg` | 20, 60 ms | 108 ms | 1.80 | 2.64 | 439 ms |
| `fra` | 24, 64 ms | 169 ms | 2.64 | 3.93 | 390 ms |
| `va` | 32, 99 ms | 491 ms | 4.98 | 8.93 | 483 ms |

Peak memory was 1.2 to 1.3 GiB on followers and 1.6 to 1.8 GiB on leaders. Each replica used 1.5 to
1.6 GiB of disk.

**The run misses the limits** on baseline p99, drain time, checkpoint coverage and two regions' ratios.
All three leaders' machines were at 100% CPU before the heal already. In one sample of a leader during
the drain, the replica had 0.8 cores, the tunnel and the platform's agent 0.6, and the hypervisor took
0.4. The run therefore shows correctness and the procedure, and not what dedicated hosts can do.

## Release 0.2

3 x 7 virtual machines, with 19.6 to 20.2 million buffered transfers. A script dropped the backlog from the
page cache, which `bench` could not confirm. Ratios are the worst region's. No run had a violation or an alarm,
and **every run is invalid**: a ratio below 1 only means that its baseline was the more contended phase.
Batch 1 is f4c7512. The commits, settings and MTU of batches 2 and 3 were not recorded with their reports.

| Batch | Cores | Drain, s | Ratio: outage | Drain | Next 60 s | Remote reads current, s | Steal time in the drain |
|---|---|---|---|---|---|---|---|
| 1 | 8 | 11.3 | 1.56 | 2.67 | 1.49 | 13.8 | 18% |
| 1 | 8 | 13.5 | 1.11 | 1.39 | 0.89 | 11.8 | 13% |
| 2 | 8 | 18.6 | 1.04 | 1.92 | 0.79 | 6.8 | 40% |
| 2 | 8 | 10.4 | 2.75 | 0.96 | 1.44 | 4.6 | 55% |
| 2 | 2 | 96.7 | 1.38 | 2.52 | 2.03 | 11.4 | 39% |
| 2 | 2 | 82.5 | 1.05 | 4.36 | 2.93 | 23.5 | 52% |
| 3 | 8 | 14.4 | 0.57 | 0.81 | 0.61 | 4.5 | 27% |
| 3 | 8 | 15.4 | 0.60 | 0.80 | 0.60 | 4.3 | 52% |
| 3 | 8 | 10.9 | 2.24 | 4.58 | 2.31 | 3.9 | 28% |

| Other runs, on 8 cores | Result |
|---|---|
| A drain beside 12,000 transfers/s | 6.6 million in 9.6 s, at a ratio of 1.07 |
| The 110 s after a wipe, in batch 2 | Ratios of 2.37 and 1.09 |
| Followers restart | Ratios of 1.28, 1.53 and 3.81 by region |
| One link is cut, and takes a detour | Finality p99 of 3.1 s in the first 10 s, and then 521 ms. The relay's ratio was 3.94, and 7.07 after the heal |

Two changes followed batch 2. Neither was measured by itself.

- **The background budget follows a dedicated host's cores,** from 8 to 32 MiB/s. At 8 MiB/s, which suits 21
  replicas on one disk, remote reads were stale for up to 14 s, and background work lasted over 170 s.
- **All lagging links send the same heads.** A relayed head that the direct link has skipped blocks the
  receiver's deliveries until its origin has proven it.

## An MTU of 1,500

One run of 5cf9c1c on 3 x 3 virtual machines with 4 cores, with the reference load and links, 2 million accounts per region and 6.0
million buffered transfers. It ran to its end, and the checker found no violation in 7,640,784 transfers and 1,977,436 balances.

| Region | Baseline p99, ms | Ratio: outage | Drain | Next 60 s | Pacer's mean rate in the drain |
|---|---|---|---|---|---|
| `sg` | 16.7 | 1.03 | 1.09 | 0.75 | 608,000 |
| `fra` | 11.1 | 1.37 | **13.55** | **12.98** | 153,000 |
| `va` | 9.9 | 1.04 | **2.47** | **2.19** | 265,000 |

The drain took 36.1 s, and remote reads were current 3.1 s later. **The run is invalid:** the highest steal time rose from 6% to 41%
in the drain, and was 37% in the minute after it. `fra` was as slow in that minute, with no replay, as in the drain, and its
leader used 0.9 of 4 cores in both. That points to the host, but the report does not say which host had the steal time.

## Commit b2cb8cb

One run of `reference-hosts.toml` on 3 x 7 virtual machines with 8 cores, at an MTU of 60,000. A script dropped the backlog from the
page cache. The 19,550,576 transfers were final after **12.2 s**, and remote reads were current 3.0 s later. Background work outlasted the
next 60 s. Peak memory was 1.52 GiB. There was no violation or logged warning in 21,269,577 transfers and 7,252,756 balances.

| Region | Baseline p99, ms | Ratio: outage | Drain; its worst 5 s | Next 60 s | Leader's cores: baseline; drain | Leader's steal time in the drain |
|---|---|---|---|---|---|---|
| `sg` | 15.9 | 1.18 | **2.95**; 6.76 | 1.95 | 1.02; 1.99 | 2% |
| `fra` | 20.9 | 1.13 | 1.81; 2.00 | 1.73 | 0.88; 1.77 | 12% |
| `va` | 17.9 | 1.20 | 1.74; 2.95 | 1.74 | 0.99; 1.68 | 1% |

The run is invalid: `fra`'s leader had 10 to 12% of steal time throughout, and the client's rose from 0 in the baseline to 10% in the drain
and 18% after it. The client's may explain why the median was 1.8 times the baseline's in every region after the drain. **Steal time does not
explain `sg`'s miss:** its hosts had at most 8%, and the other regions shared the client. Its worst 5 s, and a commit gap of 83 ms, suggest one
short stall, which was not traced.

## Commit f5db3bc

Eight runs of `reference-hosts.toml`, named by seed, with 19.6 to 19.8 million buffered transfers. None had a violation, an alarm
or a logged warning. **All are invalid**, and all but 908 miss the baseline's limit of 25 ms in some region.

| Seeds | Virtual machines, besides an 8-core client |
|---|---|
| 901, 902 | 3 x 7 with 8 cores. The client and the three worst replicas were replaced between the runs, which did not help |
| 903, 904 | The same, all new |
| 905 | 3 x 7 with 2 cores |
| 906 | 3 x 7 with 8 cores that [poll when idle](#idle-polling) |
| 907 | The machines of 906, each with one core offline |
| 908 | As 907, but new: 3 x 3 at an MTU of 1,500 instead of 60,000, with 6 million accounts per region |

The hook's `evict` waited while a script evicted the backlog, after which `fincore` found under 0.04% of it in the page cache. Every machine
recorded its steal time, CPU, disk and `/metrics` each second, and sent 65 ICMP probes/s. Lists are in the order `sg`, `fra`, `va`.

| Seed | Drain, s | Baseline p99, ms | Ratio: outage | Drain | Its worst 5 s | Next 60 s | Highest steal time in a phase |
|---|---|---|---|---|---|---|---|
| 901 | 19.2 | 51, 53, 83 | 1.06, 0.75, 0.86 | 0.99, 0.79, 1.13 | 1.12, 1.00, 1.24 | 0.62, 0.56, 1.12 | 55% |
| 902 | 24.7 | 86, 47, 138 | 0.46, 0.82, 0.52 | **2.61**, **4.96**, 1.99 | **3.35**, **6.24**, **2.45** | **2.82**, **5.54**, **2.06** | 58% |
| 903 | 21.6 | 35, 35, 77 | 0.80, 0.85, 0.37 | 1.35, 1.13, 0.62 | 1.59, 1.41, 0.70 | 0.96, 0.80, 0.97 | 50% |
| 904 | 24.6 | 38, 145, 26 | 0.81, 0.65, 1.06 | 1.33, 0.62, 1.79 | 1.59, 0.72, **2.49** | **4.51**, 0.63, **4.06** | 47% |
| 905 | 86.9 | 189, 81, 150 | 0.35, 0.42, 0.52 | 1.00, 1.34, 1.15 | 1.51, **2.18**, 1.88 | 0.82, 1.21, 0.70 | 62% |
| 906 | 13.3 | 32, 30, 36 | 0.80, 1.01, 1.31 | 1.05, 1.17, 1.44 | 1.13, 1.25, 1.57 | 0.89, 1.01, 0.90 | 10% |
| 907 | 11.4 | 34, 22, 23 | 0.72, 0.84, 0.92 | 1.98, **2.60**, **2.72** | **2.29**, **2.96**, **3.17** | **2.27**, 1.40, 1.38 | 14% |
| 908 | 31.4 | 18, 20, 21 | 1.34, 1.05, 1.43 | 1.09, 1.07, **2.39** | 1.32, 1.45, **3.32** | 1.06, 0.95, **2.23** | 7% |

| Seed | Baseline finality p99, ms | Remote reads current, s | No background work, s | Leaders' cores: baseline; drain | Their system calls per transfer | Memory, GiB | Restart, s |
|---|---|---|---|---|---|---|---|
| 901 | 449 | 9.4 | over 60 | 0.72-0.79; 1.27-1.50 | 5.6-7.0 | 1.52 | 1.5-3.9 |
| 902 | 575 | 4.1 | over 60 | 0.74-0.86; 1.17-1.35 | 4.3-6.0 | 1.54 | 1.0-2.0 |
| 903 | 439 | 7.7 | over 60 | 0.76-0.83; 1.30-1.34 | 5.7-7.7 | 1.54 | 1.2-1.4 |
| 904 | 532 | 10.7 | over 60 | 0.76-0.80; 1.25-1.33 | 4.0-5.3 | 1.53 | 1.4-3.2 |
| 905 | 663 | 11.8 | over 60 | 0.63-0.68; 0.74-0.84 | 4.7-5.3 | 1.53 | 2.1-4.6 |
| 906 | 376 | 4.0 | 58 | 0.62-0.73; 1.47-1.64 | 5.7-7.8 | 1.50 | 1.0-1.1 |
| 907 | 374 | 4.9 | over 60 | 0.58-0.66; 1.39-1.69 | 6.0-9.1 | 1.50 | 1.3-1.6 |
| 908 | 333 | 5.2 | over 60 | 0.64-0.79; 0.97-1.22 | 7.0-8.5 | 1.03 | 0.7-0.9 |

System calls are `perf stat`'s count for 3 s after the baseline, divided by the nominal 9,000 transfers. A restart runs from the start of a
killed replica until `/readyz` succeeds: one per region, after the run, without load or eviction.

### Idle polling

Replicas that used a tenth of their cores had up to 31% of steal time, but a busy loop on all cores had a median of 1% and at most 16%. So
most of it is probably a halted core's wait to be scheduled again. Runs 906 to 908 set the guest kernel's `haltpoll` parameters
`guest_halt_poll_ns` and `guest_halt_poll_grow_start` to 20 ms, and `guest_halt_poll_allow_shrink` to `N`.

With 8 polling cores, timers on the client and two leaders were 8.5 ms late at the p99 in every phase, probably from a CPU quota. That raises
the baseline of 906 and so lowers its ratios. With 7 cores they were under 1 ms late in the baseline.

### The ratios over 2

| Seed | Where | Evidence | Cause |
|---|---|---|---|
| 902 | All regions, from 14 s into the drain | The client's steal time rose from 22% to 60% and stayed there. In that second, p99 rose from 21 to 159 ms in `sg` and from 26 to 228 ms in `fra`. Their fastest replay was over by then, at 64 ms or less | The client's host |
| 904 | `sg`, the last 22 s | Its leader had 53 to 66% of steal time, and no backlog | The leader's host |
| 904 | `va`, the drain's first 5 s and the next 60 s | The client had 34 to 58% in the slowest seconds. Inside the leader, p99 was 27 ms in the baseline and the drain, and 23 ms after it | The client's host |
| 905 | `fra`, the worst 5 s | In the slowest seconds its leader had 11 to 27%, against 7% in the baseline, and two followers 40 to 71%. The machine used 1.4 of its 2 cores before the drain already | Not separated |
| 907 | All regions, the drain | The client's steal time rose from 2% to 9-37% for the last 7 s. Inside the leaders, p99 went from 23, 13.5 and 16 ms to 23, 16 and 16 ms | The client's host |
| 907 | `sg`, 50 s after the drain | Its leader had 7 to 21%, and ICMP round trips of up to 68 ms at the baseline's traffic | The leader's host |
| 908 | `va`, the drain's second half and the next 60 s | Its leader's steal time rose from 0.1% to as much as 11%, and the p99 of ICMP from 7 to 61 ms. Local p99 reached 85 ms with the pacer at its floor. The first 5 s after the drain also had the start of the deferred work | The leader's host; the deferred work's share is not separated |
| 908 | `va`, 6 to 10 s into the drain | See below | **The pacer, on a host that had slowed** |

In 908, `va`'s p99 was 1.43 times the baseline's before the heal. The pacer fell to its floor, where p99 was 27 ms, and then rose to
2.7 million/s within 2 s. It stayed at about 1 million/s or more for 5 s, at a p99 of 45 to 57 ms and 2 to 6% of steal time. The leader itself
measured 38 to 45 ms, against 9.5 ms in the baseline, so the pacer had the signal.

The probable cause, from the code and not traced: the floor raises the latency limit, slow requests that fall into one period cost at most
12%, and each period after six fast ones gains 12%. The rate also exceeds what is delivered: it reached 6.3 million/s in 901, so the first
decreases change nothing. **The pacer is unchanged**, because no time was left to measure a change. The candidates are a bound on the rate at a
multiple of the measured throughput, and no fast increase while the limit is raised.

### Steal time against the replay

The median of the p99 of single seconds in 901 to 904, in ms, with the number of seconds over all regions:

| The higher of the leader's and the client's steal time | Baseline | Outage | Drain | Next 60 s |
|---|---|---|---|---|
| Under 5% | 13 (7) | 17 (29) | 25 (13) | 14 (54) |
| 5-10% | 19 (25) | 20 (16) | 25 (19) | 17 (57) |
| 10-20% | 24 (86) | 27 (23) | 31 (49) | 24 (127) |
| 20-30% | 32 (93) | 31 (52) | 37 (69) | 35 (129) |
| 30-40% | 49 (64) | 46 (31) | 53 (45) | 52 (90) |
| Over 40% | 78 (73) | 73 (17) | 118 (66) | 162 (251) |

Of the 173 seconds above twice the baseline's p99, 162 had 30% or more. Below 40%, the replay adds 4 to 12 ms. In the quietest row that is a
ratio of 2.0, from few seconds, so **these runs do not show that the ratio holds on quiet hosts**.

The 2.95 of b2cb8cb remains unexplained, because that run's samples were not available. Run 907 shows that a client with 13% over a drain can give
such a ratio, but it did so in all three regions.

## Release 0.4

**The question, written before the run.** On one 32-core machine the reference drains in about 14 s, because the pacers hold the p99 under twice its baseline
while 21 replicas share one device and its cores ([drain-time.md](drain-time.md)). Does it drain in 10 s, at a ratio under 2, when each replica has its own
disk and 8 cores? One machine cannot separate the ledger's own disturbance from that of its neighbours. The smallest cluster that answers it is the target's
layout: 21 machines of 8 cores, and one for the load.

**The run did not answer it.** 63972056 with seed 4301 drained 19.5 million transfers in 34.9 s, with no violation, alarm, warning or election. It is invalid: a host withheld
12 to 34% of the CPU time in each phase, and the baseline's p99 was 18 to 32 ms. The drain's ratios were 1.08, 1.02 and 4.71. It was not repeated for a quieter host.

The pacers allowed 1.4 to 1.8 million/s, so they were not the limit. The links were: both directions between `fra` and `va` took 8 s at 130 Mbit/s, three others 18 to 20 s,
and `va` to `sg` 34.9 s at 29 Mbit/s, of 1,000. Whether the congestion controller reads a starved host's delays as a queue, or the tunnels limit the rate, was not traced.
