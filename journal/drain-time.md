# Where the drain's time goes

The question before the drain's redesign: are the replicas busy, is there a long tail, or do they wait?
[After the redesign](#after-the-redesign) has the later runs.

## Method

`checks/drain-profile/run` on `reference.toml`, with 10 s after the drain and no rejoin: 3 x 7 replicas, 54 million
accounts and 19.7 million buffered transfers, which is the full size. The 21 "machines" are processes on one otherwise idle
32-core AMD EPYC virtual machine with one disk; separate machines were not used. Release 0.3.0 and the unmerged 3cea187
alternated, with the seeds 3201 to 3203. No run had a violation.

The profiler reads each replica's counters about every 0.2 s, and its threads' CPU and run-queue time from `schedstat`.
"On disk" is the share of samples, one per 40 ms, in which a thread was in uninterruptible sleep. Its own load was not
measured, and is part of every figure.

## The limit

**3.6 s.** A drain of 5,000 holds takes 1.4 s for the reconnection and the round trips. A hold has about 24 bytes when
column-coded, and 21 replicas store one copy of their region's share each: 3.5 GB, or 2.2 s at the device's 1.6 GB/s. The links need 1.3 s, and
the CPU 1.7 s (53 core-seconds by a prototype, on 32 cores), beside that. For the bytes that 3cea187 moves, the limit is
1.4 + 11.9 GB / 1.6 GB/s = 8.8 s.

## The table

Times are seconds from the heal. A phase's three figures are when half, 90% and all of the 21 replicas had finished it.

| | 0.3.0, run 1 | Run 2 | Run 3 | 3cea187, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| Valid | No: 14% steal | Yes | Yes | Yes | Yes | Yes |
| **Drain** | 255.4 | **105.1** | **96.0** | **18.9** | **20.6** | **21.2** |
| Over the limit of 3.6 s | 71x | 29x | 27x | 5.3x | 5.7x | 5.9x |
| The first 1% is credited | 2.6, 2.6, 2.6 | 2.0, 2.0, 2.2 | 2.1, 2.3, 2.3 | 1.2, 1.4, 1.4 | 1.2, 1.4, 1.4 | 1.2, 1.4, 1.4 |
| Half is credited | 125.5, 126.7, 126.7 | 42.2, 61.5, 61.5 | 41.5, 61.4, 61.4 | 9.6, 12.8, 12.8 | 9.3, 13.4, 13.4 | 8.8, 17.3, 17.3 |
| All is credited | 252.2, 253.1, 253.3 | 81.0, 103.0, 103.0 | 84.6, 95.6, 95.6 | 14.6, 18.6, 19.2 | 15.5, 20.1, 20.3 | 17.5, 21.0, 21.3 |
| All is released | 255.2, 255.4, 255.4 | 103.0, 104.9, 104.9 | 95.8, 96.1, 96.1 | 18.6, 19.0, 19.2 | 20.3, 20.8, 20.8 | 21.0, 21.3, 21.5 |
| The last region to credit | fra | fra | fra | va | va | sg |
| Mean rate that the pacers allowed, thousands/s | 52 | 126-140 | 137-143 | 741-874 | 670-849 | 665-774 |
| Local p50 and p99 before, ms | 3.4, 6.0 | 3.2, 5.3 | 3.0, 5.2 | 2.6, 4.5 | 2.5, 4.5 | 2.4, 4.1 |
| The same in the drain | 5.4, 16.8 | 3.6, 6.7 | 3.4, 6.4 | 3.6, 8.0 | 3.5, 7.7 | 3.3, 7.2 |
| p99 ratio in the drain; its worst 5 s | 2.86; 5.88 | 1.27; 1.50 | 1.27; 1.84 | 1.83; 1.95 | 1.73; 1.99 | 1.84; **2.04** |
| p99 ratio in the next 10 s; its worst 5 s | 1.64; 1.92 | **2.45; 3.19** | **2.83; 3.69** | **2.97; 3.46** | 1.33; 1.37 | 1.51; 1.53 |
| Busy cores of 32: user, kernel | 5.8, 5.5 | 8.2, 5.7 | 8.1, 5.6 | 13.2, 5.8 | 12.5, 5.8 | 12.0, 5.7 |
| GB read, written, sent on loopback | 4.7, 21.9, 13.3 | 4.7, 16.8, 8.0 | 4.7, 16.2, 7.5 | 4.6, 7.3, 5.4 | 4.7, 7.3, 5.5 | 4.6, 7.3, 5.5 |

The threads until 90% of the replicas had finished, in percent of the time: on a CPU / waiting for one / on disk / waiting for
input. The figures are of run 2, and the other valid runs differ by at most 4 points. They include the live load. The
kernel's sending is CPU time of `node` within a region and of `wan` between regions, and was not measured by itself.

| Thread | 0.3.0 leader | 0.3.0 follower | 3cea187 leader | 3cea187 follower |
|---|---|---|---|---|
| `node`: consensus, and sending to peers | 34 / 10 / 0 / 56 | 9 / 7 / 0 / 84 | 33 / 7 / 0 / 60 | 14 / 8 / 0 / 78 |
| `log` | 10 / 12 / 34 / 44 | 6 / 6 / 24 / 64 | 8 / 10 / 31 / 51 | 5 / 6 / 23 / 66 |
| `executor` | 18 / 4 / 0 / 78 | 15 / 5 / 0 / 80 | 26 / 4 / 0 / 70 | 27 / 5 / 0 / 68 |
| `gateway` | 12 / 6 / 0 / 82 | 1 / 1 / 0 / 98 | 15 / 8 / 0 / 77 | 1 / 1 / 0 / 98 |
| `wan` | 10 / 11 / 0 / 79 | 0 / 0 / 0 / 100 | 13 / 7 / 0 / 80 | 0 / 0 / 0 / 100 |
| All others summed, mostly HTTP: on a CPU / waiting for one | 81 / 37 | 5 / 5 | 91 / 45 | 11 / 10 |

## What it shows

- **The replicas mostly wait, and for the pacer.** No pipeline thread is on a CPU for more than about a third of the time. A region executes 13.1 million
  holds and outcomes, and that count over the slowest pacer's mean rate is the drain's time: 104 s and 19.6 s in run 2.
  The pacer cannot simply allow more, because 3cea187 is already at a ratio of 1.8. So the work that disturbs a commit must shrink:
  bytes on the shared device first, and then the CPU time that makes `node` and `log` wait in the run queue.
- **There is no long tail of replicas.** From 90% to the last takes at most 0.6 s, and a region's seven replicas finish together.
- **There is a tail of regions.** One region credits 3.5 to 22 s later than the median one, and every region's releases wait for
  its outcomes. It has the same work and machine, and no fault. In 3cea187 it is another region in run 3 than in runs 1 and 2, and in five of six runs
  the slowest pacer's mean is within 25% of the fastest's. That suggests three control loops that share one machine unevenly, which the profile does not prove.
- **Every replica reads its outbox:** 4.6 GB in all runs, which is 39% of the bytes that 3cea187 moves on the device.
- **The 10 s after the drain exceed the brief's limit** in three of the five valid runs, also on 3cea187. The profile ends with the drain, so it
  does not show the cause.

## After the redesign

**Halving the bytes and removing the followers' reads did not make the drain faster than 3cea187's 19 to 21 s.** It takes 24 to 34 s
at about the same ratio, where [the design](batch-drain.md#steps) had calculated 10 s.

The drains are the reference scenario without the rejoin: release builds, and 3 x 7 processes on an otherwise idle 32-core AMD EPYC virtual machine.
f53e5c2d ran on another machine of that kind, and **did not alternate with an older build**, so its comparisons include the difference between hosts.

### Release 0.3.0 and the merge

| c7e2aab1, seeds 3301 to 3303 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Drain, s | 83.8 | 96.5 | 255.5, invalid from steal |
| p99 ratio in the drain; its worst 5 s | 1.21; **2.01** | 1.27; **2.39** | |
| p99 ratio in the next 10 s | **2.56** | **2.20** | |

The merge, 2a7a69af, alternated with it, but its two runs have no figures: the profiler crashed when a replica's thread exited. Why the thread exited is not established.
Their wall times of 589 and 635 s, against 434, 448 and 631 s above, suggest drains of well over 200 s with the old pacer.

### The new pacer alone

ba6559b2, which is not on main, has [the quota](replay-pacing.md#a-quota-that-starts-high) and reads its constants from the environment. It wrote the log twice and had no release plans.
Each setting ran once, with the seeds 3311 to 3313. The costs are a follower's, per transfer. They include the live load, so a shorter drain alone lowers them.

| | Default | A lowest threshold of 1.6, and a share of 1.2% | Fixed at 1.5 million/s |
|---|---|---|---|
| Drain, s | 34.7 | 27.6 | 11.3 |
| p99 ratio in the drain; its worst 5 s | 1.6; 1.76 | 1.73; 1.90 | **A p99 of 220 to 340 ms**, and a p50 of 13 |
| The same afterwards | 1.6; 1.73 | **7.5**, at a p99 of 41 ms | |
| Written; read, B | 89; 33 | | 57 written |
| `executor`, `node`, `log`, ns | 1,186, 552, 334 | | 915, 220, 84 |

With the default, the pacers' lowest rates were 85,000 to 153,000/s and their means 440,000 to 530,000/s, and the outage had a ratio of 1.3. The ratio of 7.5 is unexplained:
the deferred work wrote only 19 B per transfer, so the host's disk is a suspect.

### With release plans and packed holds

f53e5c2d also writes large log batches once, and postpones the id index's flushes. It writes no shared leaves. Run 3 also read credits by id and in feeds after the drain.

| Seeds 3321 to 3323 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **Drain, s** | **24.4** | **33.6** | **24.4** |
| p99 ratio in the outage; its worst 5 s | 1.35; 1.42 | 1.43; 1.53 | 1.69; **2.13** |
| The same in the drain | 1.64; 1.81 | 1.70; **2.56** | 1.81; **2.07** |
| The same in the next 30 s | 1.21; 1.53 | 1.29; 1.41 | 1.84; **2.10** |

The drain raised the local p50 from about 3.0 to 3.8 ms, and the p99 from 4.8 to 7.9. The pacers' means were 460,000 to 1.1 million/s. A checkpoint covered the drain after 0.9 to 1.2 s,
remote reads were current after 6.0 to 8.3 s, and a replica used 1.65 GiB. In run 3 **the feeds took 21.2 s**, for which the leader spent 4,606 ns and read 60 B per transfer.

| Run 1, per transfer, with the live load | CPU, ns | Its largest parts | Written, B | Read, B |
|---|---|---|---|---|
| Follower | 1,874 | `executor` 955, `node` 452, `log` 255 | 45 | 1 |
| Leader | 7,297 | `network` 2,758, `node` 1,178, `executor` 804, `gateway` 736, `history` 552, `wan` 449, `log` 372 | 55 | 36 |

- **The bytes fell as planned.** A follower moves 46 B on the device, against 86 in 3cea187 and 122 in ba6559b2.
- **A follower's CPU time did not.** 3cea187's shares in [the table](#the-table) come to about 1,800 ns (calculated).
- **The outage alone has a ratio of 1.35 to 1.69,** with no drain at all. The cause was not traced.
- **The 30 s after the drain meet the limit** in both runs without the reads.

### What the device allows

4e46c7e7, an experiment that is not on main, has no drain. Under the reference load, each leader pads its log at a fixed rate, in shuffled phases of 1 s between unpadded ones.
*Twice* is the log that copied every batch, and *once* omits the copy of a large one. A pair is a padded phase and the unpadded one before it. This is one run.

| Padding per region, MB/s | Log | Local p50, ms | p99, ms | Median p99 ratio of the pairs | Written on the device, MB/s |
|---|---|---|---|---|---|
| Off | | 3.21 | 7.28 | 1.00 | 42 |
| 0 | Twice | 3.17 | 5.04 | 0.96 | 44 |
| 24 | Once | 4.49 | 44.9 | 1.67 | 538 |
| 48 | Once | 27.2 | 63.7 | 7.02 | 650 |
| 96 | Once | 12.3 | 47.0 | 5.59 | 1,146 |
| 24 | Twice | 5.12 | 63.3 | 1.51 | 772 |
| 48 | Twice | 7.42 | 45.1 | 4.16 | 1,072 |
| 96 | Twice | 11.2 | 65.0 | 4.74 | 1,261 |

On another idle machine, `fio` timed 12 jobs of synced 4 kB writes beside 21 bulk jobs, which may have been in phase.

| Bulk jobs | MB/s | p50, us | p99, us |
|---|---|---|---|
| None | | 561 | 954 |
| Synced writes of 64 kB | 300; 500; 700; 1,000 | 659; 823; 1,073; 1,335 | 1,925; 1,892; 2,146; 2,310 |
| Of 256 kB | 500 | 585 | 4,046 |
| Of 1 MB | 1,000 | 569 | 14,221 |
| Reads of 256 kB | 150 | 634 | 3,915 |

**The padding's result is inconclusive.** It is not monotonic, and the probe has none of its stalls of 45 to 65 ms. In the probe, the size of a burst sets the p99 more than the rate does.

### Where a slow request waits

0b2b2900, an experiment that is not on main, splits each local write into stages; its `journal/latency-stages.md` defines them. Four runs on an idle machine had 3 x 7 replicas,
the reference load, 3 million accounts per region and 4 million buffered transfers each, and checked no answers. Each row is one drain or a part of one. A variant alternated with its drain's
own settings every 0.4 s. The wait before a second outage took over 100 s, so only run 2 reached a second drain, and only its first 2 s.

| Run | Settings | Thousand holds and outcomes/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 1 to 4 | Baseline | | 2.8-3.2 | 4.7-5.3 |
| 1 to 4 | Outage | | 2.9-3.3 | 5.8-6.4 |
| 2 | Outage without the scrub, syncs of derived files or maintenance | | 3.0 | 5.5 |
| 1 | The pacer | 402 | 4.2 | 8.3 |
| 2 | A fixed rate | 843 | 4.5 | 8.6 |
| 2 | Spare followers are sent entries at once; after 3 ms, not 10 | 835; 837 | 5.0; 4.8 | 9.9; 8.8 |
| 2 | A fixed rate without background work; and one sync up to 128 kB | 750; 835 | 4.7; 4.7 | 8.8; 8.7 |
| 3 | A fixed rate without syncs of derived files | 840 | 4.7 | 9.0 |
| 3 | A signing point after a weight of 6,000; of 60,000 | 847; 844 | 4.7; 4.8 | 9.0; 9.4 |
| 4 | A fixed rate, shared leaves, and background I/O of 64 kB | 793 | 5.2 | 10.8 |

| Mean of the slowest 2% in run 2, ms | Until the service | Waiting for a round | Send | The majority's sync | Executor, with its queue | Wake-up and reply |
|---|---|---|---|---|---|---|
| Baseline | 0.8 | 1.8 | 0.5 | 1.2 | 0.2 | 0.9 |
| Outage | 1.9 | 1.4 | 0.5 | 1.0 | 0.2 | 1.2 |
| Drain at 843,000/s | 1.5 | 2.5 | 0.8 | 2.2 | 0.2 | 1.4 |

- **Twice the rate cost only 0.3 ms of p99,** in two runs whose baselines were both 5.3 ms. So most of the rise does not follow the rate. The pacer counts a request as slow
  from 1.4 to 1.8 times the normal p99, which is about where that flat part lies, and so it gives up half of its rate for almost nothing. The curve above 850,000/s is unmeasured on this build.
- **The executor delays nobody.** Signing points changed nothing, and cheaper execution helps only by freeing cores.
- **The sync and the wait for the previous round are half of the rise.** The rest is before the service and after execution, where a task waits for a thread, and that part also rises in an outage.
- **No variant gained,** apart from stopping the background work in the outage. Run 4 changed two things, and was the worst.

### The curve at fixed rates

5c44d971 with the reference's backlog, 8 million accounts per region and a baseline p99 of 5.2 to 7.6 ms. Each column is one run, without a violation.

| Million holds and outcomes/s | 1.15 | 1.6 | 2.2 | 5 | Feedback, with a threshold of 1.9 to 2.0 |
|---|---|---|---|---|---|
| Drain, s | 12.4 | 9.8 | 9.3 | 9.6 | 15.3 |
| Local p50; p99, ms | 5.3; 13-15 | 6.4; 17-19 | 7.5; 30-36 | 19; 151-178 | 5.0; 11, a ratio of 1.73 to 1.85 |

The bulk cores were saturated at about 2 million/s. After [cheaper execution](drain-cost.md) and [the changes to the commit path](drain-latency.md#larger-segments-and-fast-drains),
one run of the reference took **11.5 s at a ratio of 1.74**, and 1.81 in its worst 5 s. The outage had 1.39, and the next 10 s 1.2.

### Wrong guesses

- **That signing points, the spare followers' bursts or large background writes cause the slow requests.** See above.
- **That the bytes on the device limit the drain,** [above](#what-it-shows) and in the design's device cost. That cost fell to a third, and the drain got no shorter.
- **That the device allows only about 450 MB/s** within the ratio, so that 10 s needs at most 28 B written per transfer and no reads. That was concluded from the padding alone. The probe ran 1,000 MB/s in small writes at a p99 of 2.3 ms.

## The pacer of 7e2570a1

The reference at its full size on one idle machine, with the default and a looser pacer alternating in one binary (0a80d262). The looser one has
`PACER_NOISE_FACTOR=0 PACER_RATIO_OFFSET=0.25 PACER_DECREASE=0.25`, a baseline of 15 s, an outage of 10 s and only 5 s afterwards. All runs were valid.

| Seed | Pacer | Baseline p99, ms | Drain, s | Its p99, ms | Ratio; worst 5 s | The pacers' means, thousands/s |
|---|---|---|---|---|---|---|
| 3430 | Default | 4.4 | 15.8 | 7.3 | 1.65; 1.73 | 935, 1,023, 1,155 |
| 3431 | Looser | 4.4 | 13.3 | 8.0 | 1.84; 1.95 | 1,346, 1,147, 1,168 |
| 3432 | Default | 4.5 | 19.0 | 7.4 | 1.67; 1.75 | 1,064, 1,279, 789 |
| 3433 | Looser | 4.8 | 12.1 | 8.2 | 1.72; 1.78 | 1,788, 1,487, 1,280 |
| 3434 | Default | 4.1 | 19.0 | 6.8 | 1.69; 1.78 | 1,229, 1,175, 795 |

- **The slowest region sets the time.** In both runs of 19 s one pacer ran at two thirds of the fastest, while the three shared one device and had the same p99.
- The 11.5 s of an earlier run had a baseline of 5.0 ms and a p99 of 8.7. So 10 s needs about 9 ms, which is over twice a quiet baseline: the pacer alone will not reach it.
- Seed 3434's next 60 s had a ratio of 1.97, and 2.70 in the worst 5 s, in all regions at once. The cause is unknown. Its bytes equal those of the other runs.
- The worst 5 s of the rejoin had 2.1 to 2.4 in all three runs, also in the regions without a fault.

### Other scenarios

4b2d11f3 with `LAB_SEGMENT_MIB=256 PACER_RATIO_OFFSET=0.15 PACER_DECREASE=0.35`, seeds 3420 to 3425, one valid run each and no violation. Ratios are the worst region's.

| Scenario | Transfers, million | Drain, s | Ratio; worst 5 s |
|---|---|---|---|
| `drain-refunds` | 6.0 | 13.5 | 1.76; 1.83 |
| `drain-leader-kill` | 6.0 | 8.5 | 1.77 before the kill, 6.85 in the failover's phase, 1.57 after it |
| `drain-high-load` | 6.1 | 7.2 | 1.65; 1.74 |
| `drain-rejoin` | 6.0 | 14.6 | **2.05; 2.80** while the replicas rejoin |
| `drain-bare-majority` | 4.4 | 4.0 | 1.61 |
| `drain-100-mbit` | 6.4 | 19.0, at 83 Mbit/s | 1.71; 1.79 |

## The threshold of a fast drain

`reference.toml` at full size on an idle 32-core machine, with a baseline of 20 s and an outage of 10 s. The build was 011881d8 with overrides and a trace of each
pacer; 47b61b5f, which is not on main, has them. Each row is one valid run without a violation. Ratios are the worst region's.

| Seed | Pacer | Baseline p99, ms | Delivered, million/s | Drain, s | Its p99, ms | Ratio; worst 5 s | Worst 5 s afterwards |
|---|---|---|---|---|---|---|---|
| 4011 | That of 7e2570a1 | 4.7 | About 1.2 | 12.1 | 7.8 | 1.67; 1.73 | 1.89 |
| 4014 | Fixed at 1.3 million/s | 4.8 | About 1.3 | 11.4 | 8.1 | 1.71; 1.84 | 1.72 |
| 4010 | Fixed at 1.6 million/s | 4.9 | 1.55 | 9.9 | 8.3 | 1.71; 1.76 | 1.88 |
| 4012 | A budget of slow requests, at a threshold of 2.15 | 5.1 | 1.7 | 9.4 | 8.6 | 1.72; 1.83 | 1.65 |
| 4013 | Fixed at 1.6, a quota of 1.8 ms, holds first | **4.3** | 1.3 | 11.4 | 8.3 | 1.95; **2.00** | 1.93 |
| 4015 | Fixed at 1.6, a quota of 4 ms, holds first | **4.3** | 1.6 | 9.2 | 9.0 | **2.15; 2.33** | **2.01** |

- **The runs under 10 s do not meet the target.** Their shortened baselines probably still had the set-up's background work: the device discarded 21 MB/s, against 9 in the
  last two rows. The scenario's own baseline has 4.1 to 4.5 ms, which allows about 1.25 million/s, or 12 s.
- **The p99 hardly follows the rate:** 7.3 ms at 1.0 million/s in the runs above, 8.2 at 1.3 and 8.3 to 9.0 at 1.6. So a threshold that is 5% higher gains about a quarter of the rate, and
  so does a normal p99 that is 5% higher. That also explains why the regions' rates drift apart.
- **The outage took most of the extra threshold away.** It left 0.3 to 0.7% of the requests slow, so the increase of 0.15 was 0.05 to 0.1. The pacer's own latencies are 0.6 ms below the client's
  without a drain and 0.8 ms in one, and its normal p99 was another 3 to 12% lower. A client's ratio of 1.95 is therefore about 2.1 in the pacer's terms.
- **The first holds are credited after 0.7 to 1.2 s.** At a fixed rate, the end costs another 0.55 to 0.65 s (calculated).
- **A burst of slow requests followed about 11 million deliveries** with the seeds 4010, in all regions, and 4013. It used up to three quarters of what a window of 5 s allows. A change of log segment is the suspect.

The plant for the comparison is `SHARED_HOST` of `pacer/plant_tests.rs` with commits that take 1.45 times as long in a drain, 0.03 us per delivery, a capacity of 18 million/s, and three stalls a second
from the outage on, with an exponential length of 2.5 ms on average. It gives the old pacer 16 s, as measured. Its ratio lacks the client's part of the latency, and is about 0.1 above the ledger's.
The figures are means of 16 to 60 seeds, and no measurement of the ledger. Differences under 1 s are noise.

| Option for a fast drain | Drain, s | Worst 5 s | Verdict |
|---|---|---|---|
| Before: 0.15 more, less with any noise; a stall lowers the rate by 30% | 15.9 | 1.94 | |
| 0.2 more up to 0.7% of noise; 22% for a stall | 13.4 | 2.00 | |
| The same, and the increase falls to 0 from 1.3 to 1.8 million/s; from 1.6 to 2.4 | 13.1; 13.3 | 1.96; 1.98 | **Chosen,** from 1.4 to 2.0 |
| 0.25 more, falling from 1.2 to 2.0 million/s | 12.5 | 1.98 | `SHARED_HOST` itself reaches 1.97 |
| 0.2 more at half of the gain | 14.6 | 1.96 | It also recovers half as fast |
| A budget: a slow request costs more as the recent share of them nears the limit. The threshold is 2.0 | 14.7 | 1.95 | Not faster, and slow plants reach 2.0 to 2.4 in their first window |

**Holds first** limits the proposed outcomes to three quarters of the holds, so that a drain ends with outcomes and not with their round trip. The end then cost 0.25 s. Its runs also had the highest p99 for
their rates, and other quotas, so it was not kept.

The worst 5 s after a drain are its first 6 s, at 8 to 9 ms. In those the device reads 200 MB/s, and the p99 falls to 5 ms in the second in which that ends. The bytes match the leaders' indexing for the benchmark's
feed reads; the mirrors' scans run at the same time. No run had the later stall of seed 3434. The rejoin of seed 4011 had 1.88 in its worst 5 s, at the higher baseline, while the restart read 490 MB/s.

A wrong guess: that a better control law would reach 10 s. A fixed rate has no control noise at all, and breaks the limit there. The 3 ms that any drain adds to the p99 must shrink first.

## The first seconds after a drain

96fe9bf3, which has that pacer, on an idle 32-core machine with the scenarios' own baselines. No run had a violation. The host withheld CPU time from the last two, and a fifth run, without feed reads, timed out.

| Scenario, seed | Baseline p99, ms | Drain, s | Ratio; worst 5 s | The same afterwards |
|---|---|---|---|---|
| `reference`, 4020, with 15 s afterwards | 4.5 | 13.75 | 1.76; 1.87 | 1.83; **2.24, 2.03 and 2.11** by region |
| `drain-lopsided`, 4021 | | 5.92 | 1.65; 1.65 | 1.13; 1.19 |
| `reference`, 4022, invalid | 28 | 29.25 | 2.17 | |
| `drain-busy-refunds`, 4023, invalid | 150 | 4.46 | | |

| Second after the drain of seed 4020 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Local p99, ms | 12 | 9 | 9 | 9 | 8 | 8 | 7 | 5 | 5 | 5 |
| Busy bulk cores | 8 | 7 | 7 | 7 | 7 | 6 | 6 | 7 | 5 | 4 |
| Read, MB/s | 170 | 200 | 210 | 210 | 210 | 130 | 40 | 10 | 10 | 20 |
| Written, MB/s | 250 | 270 | 280 | 260 | 190 | 150 | 140 | 150 | 150 | 170 |

One run of 760c9ce4 on an overloaded machine attributed the bytes by thread, from `/proc`. It had 2 x 3 replicas, 1.5 million accounts and 2 million holds each way, and its mirrors pulled instead of scanning.
These are the sums over its replicas in the 8 s after the drain:

| Work | Read, MB | Written, MB | Who waits for it |
|---|---|---|---|
| The leaders' indexing for a feed | 213 | 0 | The bank |
| Every replica's mirror | 0 | 208 | Remote reads |
| Maintenance, on every replica | 16 | 42 | Nobody |

- **The reads are one pass over the drain's log and one over the outbox,** 55 B per transfer. For the reference that is 1.1 GB, which matches its 6 s.
- **The writes above the baseline's 130 MB/s are the mirrors'.** 21 replicas at 8 MiB/s are 176 MB/s, and the excess ends when remote reads become current.
- **A wrong guess: that followers index, flush or write snapshots in those seconds.** [The ramp](batch-drain.md#step-f-the-work-after-a-drain) already holds that work back, so hardly any work is left that nobody waits for.
- The feed's reads cost more than the mirrors' writes: the p99 is 8 ms with the reads alone, and 9 with both. Runs without feed reads had 1.3 to 1.5.

| Option | Verdict |
|---|---|
| **A scan gets a third of the write rate for 6 s after a drain** | Chosen. Remote reads take 4.4 to 5.1 of their 10 s, and this adds at most 4 s at any size. The mirror's simulation takes 9.5 s instead of 6.4 |
| The same for pulls | The run above already needed 7.9 s for its remote reads, and the reference does not pull |
| A lower rate for the whole scan | The delay would grow with the scan's size |
| Pacing the indexing for a feed | It has the larger effect, but a feed has taken 9.1 of its 10 s |
| The leader keeps its cached backlog until the index has passed it | It would halve the reads, but holds 200 MB longer, and a replica peaks at 1.87 of 2 GiB |

Only the first was built. By calculation it lowers the p99 of those seconds from 9 to about 8.3 ms, and remote reads are current after 8 to 9 s. That is a small margin for both limits, and it does not explain
the first second's 12 ms, where the earlier runs had 7 to 9.

## The figures of 7e2570a1

`reference.toml` on an idle machine. All runs are valid, and none had a violation.

| Measure | Seed 3430 | Seed 3432 | Seed 3434 | Required | Goal |
|---|---|---|---|---|---|
| Drain time, s | **15.8** | **19.0** | **19.0** | 10 | 6 |
| p99 ratio in the outage; in its worst 5 s | 1.14; 1.34 | 1.09; 1.17 | 1.14; 1.43 | 2 | 1.5 |
| The same in the drain | 1.65; 1.73 | 1.67; 1.75 | 1.69; 1.78 | 2 | 1.5 |
| The same in the next 60 s | 1.18; 1.29 | 1.28; 1.49 | 1.97; **2.70** | 2 | 1.5 |
| The same while a killed follower rejoins | 1.28; 2.16 | 1.31; 2.29 | 1.33; 2.42 | 2, for the whole phase | |
| From the drain's end until a checkpoint covers it, s | 0.8 | 0.5 | 0.6 | 3 | 1 |
| Until remote reads are current, s | 4.4 | 5.1 | 4.9 | 10 | 3 |

The drain raises the local p50 from about 2.7 to 3.8 ms, and the p99 from 4.3 to 7.1 ms. A replica uses up to 1.87 GiB and restarts in 1.8 s, all use 38 GB
of disk, and background work lasts over 90 s after the drain. These runs read no feeds; in one run of a slightly earlier build, a bank had read its feed 9.1 s after the drain.
On another machine of that kind, release 0.3.0 took 84 and 97 s in its two valid runs, at ratios of 1.2 to 1.3 in the drain and 2.2 to 2.6 in the next 10 s.

On release 0.3, `flapping.toml` passed with seed 2902. Its worst p99 ratio was 1.59 while the links flapped, and 1.66 in the drain of 29.5 s
that followed. The run is invalid too: the host withheld 12% to 30% of the CPU time.

Six `drain-*` scenarios have [one run each](drain-time.md#other-scenarios) with a slightly different pacer. **`drain-rejoin` had a ratio of 2.05.**
The others, and the `history`, `throughput`, `unbatched`, `latency` and `failover` scenarios have figures only
for [release 0.1](release-0.1-figures.md) and for [an unreleased build](release-0.2-figures.md) with another pacing.
That build also has the figures of [detours](detour.md), [old ledgers](age.md#on-a-quiet-machine)
and [separate machines](separate-machines.md). The `reference-*` variants and `drain-65-million` have no figures from an idle machine.

A region that lost every disk in the middle of the reference's drain settled in every direction after 496 s, and lost 0.23 s of local transfers. That was
[one run](readmission-checks.md#a-loss-in-the-references-drain) of `checks/drain-profile/measure_region_loss.py` with 3 x 1 replicas and 6 million accounts per region, on an
overloaded machine. The time grows with the region's history.

## The figures of release 0.4

`reference.toml` without the rejoin, on 32 cores. The first six runs alternated on one machine, and 0.3.0 had only 10 s after its drain. The last three ran on another.
No run of 0.4 had a violation. Ratios are the worst region's.

| Build | Seed | Baseline p99, ms | Drain, s | Ratio; worst 5 s | Afterwards | Feeds; remote reads, s | The host withheld, CPU-s |
|---|---|---|---|---|---|---|---|
| c7e2aab1 | 4200 | 5.1 | 60.3 | 1.37; 3.11 | 1.94; 2.27 | | 24 |
| e7443d03 | 4200 | 5.0 | 12.6 | 1.69; 1.73 | 1.29; **2.09** | 9.2; 4.9 | 5 |
| c7e2aab1, invalid | 4201 | 11.0 | 68.4 | | | | 252 |
| e7443d03 | 4201 | 6.7 | 19.6 | 1.60; 1.68 | 1.06; 1.58 | 10.5; 4.9 | 742 |
| c7e2aab1 | 4202 | 4.9 | 147.9 | 1.50; 4.96 | 1.99; 2.05 | | 29 |
| e7443d03 | 4202 | 4.5 | 13.9 | 1.74; 1.79 | 1.48; 1.90 | 9.4; 5.6 | 76 |
| a4e0e121 | 4210 | 5.5 | 13.0 | 1.54; 1.62 | 1.13; 1.45 | 9.1; 8.5 | 65 |
| a4e0e121 | 4211 | 6.3 | 11.7 | 1.38; 1.47 | 1.03; 1.74 | 8.8; 8.3 | 71 |
| a4e0e121 | 4212 | 4.9 | 25.5 | 1.71; 1.96 | 1.46; **2.35** | 11.1; 8.2 | 63 |

- **The throttle of the mirrors' scans, which only a4e0e121 has, shows no gain.** The worst 5 s afterwards had about 8, 11 and 11.5 ms with it, and 10, 10.5 and 8.5 without.
  It costs remote reads 3 s. The builds did not alternate. The next step is to revert it, and to pace the leaders' indexing for feeds instead.
- **Seed 4212 is unexplained.** Its drain had 0.9% of steal time, against 0.1% in the other two, and the pacers' means were 0.73 to 1.29 million/s.

The other figures of `docs/performance.md` are one run each of 011881d8, with the seeds 4100 to 4105 and phases of 30 s. `drain-20-mbit` took 29.1 s for 4.0 million transfers
at a ratio of 1.24; its goodput was not recorded. With syncs of 4 s on every disk, `slow-replicas` answered no transfer within its 10 s timeout for 40 s.
The power cuts are of 011881d8 and 760c9ce4 on 3 x 7. The run on separate machines is of 63972056.
