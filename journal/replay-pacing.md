# Replay pacing

## Problem

A region drains 6.5 million credits and 6.5 million releases through the same log as its live transfers, and local p99 must stay under twice its baseline. The baseline commit took 51 s with ratios of 2.8 to 3.7. A better baseline makes the ratio harder: at a p99 of 4.5 ms, the whole replay may add 4.5 ms.

## Measurements

One run each on an otherwise idle 32-core machine: 3 x 7 replicas, 3 million accounts and 2.5 million buffered transfers per region. About 3 s of each drain is the reconnect and hold-down. A rate counts holds and outcomes together, and the slice is the most that one block takes. The commit "Batch the stream to spare followers, with switches for the variants" has the switches.

| Pacer | Slice | Drain, s | Baseline p99, ms | Drain p50, ms | Drain p99, ms | p99 in the next 3 s, ms |
|---|---|---|---|---|---|---|
| Feedback, target 1.5x | 2,048 | 18.4 | 4.4-5.0 | 3.7 | 9.7-11.3 | 10-11 |
| Feedback, target 2x | 2,048 | 14.3 | 3.9-4.2 | 4.8 | 12.7-14.3 | 19-23 |
| Fixed, 400,000/s | 1,024 | 16.0 | 5.1-5.3 | 4.1 | 9.4-10.4 | 18-21 |
| Fixed, 800,000/s | 2,048 | 12.6 | 8.2-9.0 | 8.8 | 20.8-21.5 | 20-22 |
| The same, no spare followers | 2,048 | 11.6 | 5.1-5.4 | 8.2 | 17.7-19.3 | 18-20 |
| Fixed, 1,500,000/s | 6,000 | 11.7 | 3.9-4.1 | 11.2 | 62-78 | 74-78 |

The two runs that would have tested no zero-filling and two uncommitted blocks during a replay ran out of time and gave no result.

- Above about 600,000/s the drain gets no faster and only the latency grows. The limit was not identified.
- A small slice at a steady rate beat the feedback pacer on both counts. The feedback pacer's rate swings, and each peak shows in the p99.
- Spare followers do not help during a fast replay.
- The seconds after a drain are as slow as the drain. Mirror scans, index merges and snapshots that waited for it all start then.

## The first tuning

Feedback stays, because a fixed rate is right for only one machine, but between narrower limits: a slice of 768, a target of 1.4x, and a floor of 260,000/s, which drains the reference backlog in under a minute. Background writes sync every 256 KiB instead of every MiB, at 8 MiB/s instead of 16, on threads of lower priority, and QUIC has its own threads. These were changed together, and never measured on an idle machine.

The small slice had a flaw. In a reference run during which the host took 40% of the virtual CPUs' time, a region committed only about 100 blocks/s. Slices of 768 then carried half of the floor, and the drain took 105 s. The bucket now keeps filling at the floor rate, up to 4,096, when blocks are rare.

## Where the time went

Timestamps in the leader split a request's latency into stages. At 775,000/s, on an idle machine:

| Stage, p50 in ms | No replay | Replay |
|---|---|---|
| Waiting for the previous commit, and wake-ups | 1.1 | 1.6 |
| Commit | 1.2 | 2.0 |
| Execution of the block | 0.1 | 1.1 |

The unidentified limit above was the commit cycle: 400 blocks/s times the slice.

## Inside Raft entries, or staged ahead

The plan was to stage parcels on the replicas and order only their ranges, on the guess that the disk could not sync 380 MB/s in small writes. A probe of both write patterns for 21 replicas, on two 8-core machines, refuted that.

| Pattern | Sync p50, ms | Sync p99, ms |
|---|---|---|
| No replay | 0.47-0.60 | 1.42-2.39 |
| 18 kB in each log sync | 0.69, 0.78 | 2.41, 2.71 |
| Staged in synced writes of 256 KiB | 0.85, 0.92 | 3.14, 3.92 |
| Staged in synced writes of 1 MiB | 0.71, 0.71 | 2.38, 2.56 |

Staging saves no disk time, and leaves execution where it is. It was then built all the same, in the commit "Stage replayed parcels outside the log", which the next one reverts: followers fetch chunks of about 700 kB over their own connections and sync them, and an entry names the ranges that a majority has. One run each on an idle machine, 3 x 7 replicas with 3 million buffered transfers per region, of whose drain about 3.3 s are the reconnect and hold-down:

| Variant | Drain, s | Commit p50, p99, ms | Wait for execution p99, ms | Local p99 over baseline |
|---|---|---|---|---|
| Inside entries, zeros written during the drain | 13.4 | 1.48, 2.9 | 0.3 | 1.48-1.58 |
| **Inside entries, zeros written before it** | 11.1 | 1.51, 3.2 | 0.7 | 1.65-1.91 |
| Staged | 12.2 | 1.34, 3.1 | 1.2 | 1.56-1.65 |

The runs also differed in their mirror settings, and the host took some CPU time from the second. The three are points on about one curve: staging lowers the median commit, and not the tail. It would give every reader of the log (repair, rejoin, backup, tamper detection) a second store, so parcels stay inside entries.

## Split rounds

A round now proposes two blocks with one append and one sync: the small submissions, then the slice. The first is executed and answered at once, and the slice executes while the next round commits. Windows of 1.5 s in one drain, latency inside the leader:

| Variant | Rate, 1,000/s | Wait for execution p50, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| One block | 854 | 1.6 | 6.0 | 14.5 |
| **Two blocks** | 810, 832 | 0.1 | 4.8, 4.8 | 12.5, 11.7 |
| Two blocks, three unexecuted slices instead of two | 856 | 0.2 | 5.1 | 32.2 |
| Two blocks, a lower rate | 713 | 0.1 | 3.6 | 9.6 |
| Two blocks, a higher rate | 917 | 0.2 | 6.0 | 18.7 |

Two rounds in flight, executing on followers only every 10 ms, no zero-filling, and not indexing credits each changed nothing beyond the noise. The commit "Add switches and probes for the replay variants" has the switches that remained, and the next commit reverts it.

## Steering by the tail

The mean says little about the p99 that the limit is on. The pacer now learns the normal p99, and steers the rate so that a tenth of the requests exceed a multiple of it. With a multiple of 1, the reference drain took 42 s at a p50 of 3.2 ms, near the floor. Its p99 was 51 to 86 ms all the same, from two causes that no pacer could see:

- A snapshot or a mirror scan held the account table when the replay began, and execution copied 32 KiB for nearly every credit, with eight page faults each. Shared pages now keep changed rows aside.
- After a long outage the replay starts as a flush, 2 s before the link reconciles. The mirrors did not count a flush as a replay, and started their scans in those 2 s.

[thread-placement.md](thread-placement.md) and [direct-writes.md](direct-writes.md) have the other changes.

With all of them, single runs of the reference scenario, its baseline and rejoin phases halved, gave:

| Normal p99 | Multiple | Drain, s | Baseline p99, ms | Drain ratio | Ratio in the next 15 s |
|---|---|---|---|---|---|
| Median of 42 s | 1.25 | 16.3 | 4.6-5.1 | 2.2-2.7 | 2.0-2.1 |
| **Lower quartile of 170 s** | **1.25** | 19.8 | 5.3-5.5 | 1.7-1.8 | 1.6-1.8 |
| Lower quartile of 170 s | 1.5 | 21.4 | 4.0-4.1 | 2.1-2.2 | 1.9-2.0 |

The median had learned the outage's latency, which background work raises. The last two rows also have exclusive halves of the cores and staggered snapshots. Merges were slowed afterwards, for the last column; that was not measured by itself.

## The disk, not the CPU

The first explanation of the remaining latency was CPU contention: 22 of 32 cores are busy at 700,000/s. A sweep of windows in one drain refuted it. Latency is at the client, and the rate is 700,000/s unless stated.

| Window | Busy cores | Log sync p50, p99, ms | Local p50, p99, ms |
|---|---|---|---|
| No replay, and 8 cores hashing | 20 | 0.5, 1.1 | 2.5, 4.1 |
| Replay | 21 | 0.9, 2.6 | 3.8, 7.9 |
| Replay, with all 18 followers' executors stopped | 12 | 0.9, 3.2 | 3.9, 7.5 |
| Another machine: 300,000/s | 16 | 0.8, 2.2 | 3.4, 6.6 |
| There, 500,000/s | 19 | 0.9, 2.8 | 3.8, 7.9 |
| There, 700,000/s | 21 | 1.0, 3.4 | 4.4, 9.9 |
| There, 700,000/s without zero-filling | 21 | 0.9, 2.6 | 3.9, 7.8 |

Latency follows the bytes that the one device takes. Three self-clocked leaders keep its single queue busy even without a replay, so every byte lengthens the rounds. A replica wrote about 81 bytes for each credit: 31 of log, 34 of zeros ahead of it, and 16 of index and results. The zeros are now written during the outage ([log-store.md](log-store.md#a-reserve-for-the-replay)).

These gained nothing in the same sweep, at p99 values of 8.3 to 10.4 ms against 7.9 and 9.9 unchanged: HTTP threads on the commit cores only, `SCHED_IDLE` for bulk threads, a core for each leader's executor, 12 bulk cores, a seal every 60 ms, batches for spare followers every 3 or 30 ms, and three rounds in flight. Scheduler slices of 100 us gave 20 ms.

Compiling the release as one unit (`lto = "fat"`, one codegen unit) cut a credit from about 500 to 350-410 ns and a release from 250 to 140 ns, on a busy machine. It also took the build from 80 to 387 s, for CPU time that does not limit the drain, so it is off.

## The seconds after a drain

A trace of every disk operation and background step gave, for each kind, the p99 of the requests that began during one and of the others. Only the mirrors stood out: 7.7 against 5.0 ms. They wrote bursts of 1 MiB at 25 MB/s, and the leader sent four chunks at a time to each holder, on the connection that carries consensus.

| Mirror writes, one run each | p99 during a mirror step; otherwise, ms | Ratio after the drain |
|---|---|---|
| 25 MB/s, bursts of 1 MiB, four chunks in flight (a smaller ledger) | 7.7; 5.0 | 1.54-1.66 |
| **8 MB/s, bursts of 128 KiB, one chunk** | 7.4; 5.1 | 1.28-1.37 |
| 4 MB/s, bursts of 64 KiB, one chunk | 6.2; 5.1 | 1.28-1.33 |
| 25 MB/s, direct writes, bursts of 128 KiB, one chunk | 5.6; 4.4 | 1.24-1.30 |

Mirrors now use the background budget, 8 MiB/s. Half of that would double the time for which remote reads are stale after a drain. Direct writes were rejected because a read of an unmerged scan touches hundreds of pages.

The pacer also gained a guard on the p99 itself, since a tenth of the requests says nothing about a tail that only one in fifty sees. It was not measured by itself.

## Runs that miss the ratio

Of the reference runs with these changes, two met every required figure, and six missed a ratio. One of those had a host that withheld six cores, for exactly the slow seconds. Another (drain 22.1 s, ratios of 2.2 in the outage and 3.1 in the drain) had stalls of 25 to 40 ms in all regions at once, and no record of withheld time by phase. Three consecutive runs on one machine lost no CPU time, and had an outage p99 of 8.6 to 8.8 ms at an unchanged median, against 4.4 ms in the best run.

The cause is not established. A tail with an unchanged median, in all regions, suggests stalls of the host's storage. The pacer does not answer rare long stalls, by design. One guess was a log reserve that is still being filled when a fast backlog ends. In the one run that recorded the write rate, it was complete a second after the backlog, and the outage ratio was 1.36.

That run's drain had a steady p99 of 7 to 9 ms against a baseline of 4.2, with no host contention, so the pacer's limits were too high for that machine. They went from 125% and 185% of the normal p99 to 112% and 165%. The one run with those values had a contended host and was ended at a time limit, so their effect is unmeasured.

Before these changes, the 100 Mbit/s scenario once had a ratio of 4.35 with the same stalls, and the leader-kill scenario 2.23 after its drain.

## What limits it

The roofline for 19.5 million transfers of 30.5 bytes is about 5 s: 1.3 s to reconnect and for the last round trip, and then the largest of 0.8 s on each link, 2.6 s for 4.2 GB of log at 1.6 GB/s, and 3.4 s of CPU on 32 cores. The drain's real cost is 150 core-seconds in executors and 50 in other threads, at 0.55 us for each credit or release, because 21 replicas share the caches and the memory bus. In an executor, account lookups take 29%, SHA-256 16% and decoding 13%.

That roofline leaves the device no time for local commits. With log and index, 21 replicas write 6.4 GB during the drain, which is 4 s of the device. A drain of 15 s gives it 29% of the device's time, and a commit then takes about 1.4 times as long at the median and more in the tail. So 15 s is within reach of the hardware, but not within 1.5 times a p99 of 4 ms: the calmer the baseline, the slower the pacer must drain. What is left to remove is the index entry of each credit (13 bytes, which could be written after the drain at the cost of memory) and the copies on the three spare followers. Neither was built.

## Separate machines

The sections above describe 0.1.0, whose pacer and tuning the following replace.

**Method.** One 8-core virtual machine per replica, and one for `bench --cluster`, with the reference links and load. Traffic passes through a userspace tunnel on each machine, at an MTU of 60,000, and processors differ by up to a factor of 2. A *short* run has 3 x 3 replicas, 1.5 million accounts and 3 million buffered transfers per region; three such ledgers ran side by side, so variants mostly ran on different machines. The backlog was in the page cache. A ratio is the worst region's, and each figure is one run. No run had a violation.

### Credit

At a heal, the peers filled each 48 MiB window at the link's rate. Those 2 s, with a p99 of up to 460 ms, decided the ratio of the whole drain.

The window is now 2 MiB plus a sum of the consumed bytes that decays in 4 s, and the sender spreads one window over a round trip. Each consumed byte frees one byte and grants one more, so data arrives at no more than twice the rate at which it is applied. A window of a multiple of the round trip was rejected by reasoning: under loss a range takes up to four round trips, and a window below that would shrink to its minimum.

| Short runs, the pacer of 0.1.0 | Drain, s | Ratio |
|---|---|---|
| Fixed windows | 24.1, 23.9, 14.6 | 16.1, 12.7, 15.2 |
| Credit (1 MiB, 2 s) | 21.1 | 1.34 |
| Credit and spreading | 20.8 | 1.18 |

Credit removes the problem. The gain of spreading is within the noise; it stays because it bounds a burst to a few ranges.

The first version failed on narrow links that were saturated in both directions. The probable cause, not traced, is that statuses queue behind the opposite direction, so that the window decays while it waits. Now it does not decay while the receiver waits for parcels that a head has announced. That was changed together with the minimum, the time constant and the pacer's gain. Goodput in Mbit/s, of `drain-*.toml` with one replica per region and a third of the load, on one machine with the relay:

| Link | Fixed windows | First version | Final |
|---|---|---|---|
| 20 Mbit/s, the slower direction | 16.6, 16.2 | 13.4 | 16.9, 16.6, 16.4 |
| 100 Mbit/s | 79.9, 81.5 | 79.4; 57.4 with the old pacer at its floor | 82.3, 82.1, 79.8 |
| 10 Mbit/s, configured as 1000 | 5.9, 5.8, 6.1 | 4.7, 4.9 | **4.9, 5.3** |
| 5% loss, the drain in s | 17.9 | 13.9, 14.0 | 10.2, 9.8 |

The misconfigured link is still about 15% slower, for an unknown reason. In these runs a commit needs no network, and the ratio was 0.6 to 3.8 with the final version and 1.0 to 2.7 with fixed windows, depending on the machine. In the short runs, median cross-region finality before the cut was 206 to 309 ms with credit and 215 to 289 ms without.

### One loop

A request is *slow* above a multiple of the normal p99. Every variant has credit.

| Loop, per 50 ms | Multiple | Drain, s | Ratio |
|---|---|---|---|
| The two loops of 0.1.0 | | 20.8, 21.1 | 1.18, 1.34 |
| Multiplicative: +3%, target 3% slow, at most -12% | 1.3 | 22.0 | 1.34 |
| The same | 1.5 | 32.2, 14.8 | 1.45, 1.15 |
| Target 5%, at most -12% | 1.3 | 30.4 | 1.27 |
| Target 5%, at most -6% | 1.5 | 26.8, 11.0, 13.7, 15.5 | 1.96, 1.48, 1.56, 1.71 |
| Target 10%, at most -6% | 1.5 | 12.3 | 1.24 |
| Target 3%, at most -8% | 1.75 | 16.8 | 1.75 |
| Additive: +10,000/s, minus the slow share, at most -20% | 1.5 | 27.6, 20.9 | 1.30, 1.41 |
| The same | 1.75 | 21.9 | 1.70 |
| Minus half of the slow share | 1.5 | 27.6; 13.3 | 1.91; 8.2 (invalid) |
| Minus a third | 1.5 | 13.1 | 1.57 |
| The median as the normal p99; minus all, and 0.7, of the share | 1.5 | 13.1, 21.6 | 1.26, 1.65 |

The invalid run had the same ratio during its outage, while the leaders' own p99 stayed under 20 ms: the client's machine had slowed. The next run from that client was discarded too.

- **A multiplicative increase is a random walk under noise.** If a host makes more than the target share slow at any rate, the rate falls without limit. Leaders fell to 17,000/s for seconds, and one drain on a shared host, with a floor of 5,000/s, had not ended after 100 s. The slowest leader decides the drain. With an additive increase the tolerated share grows as the rate falls.
- **The floor** is twice the arrival rate, which the gateway counts from the peers' heads and the region's own holds, plus the 50,000/s at which the loop settles if every request is slow. Latencies at the floor are learned as normal, so a leader that is elected during a drain does not stay there.
- **A rate that is not used does not grow.** It had reached 3 million/s while the outcomes limited a replay.
- **The gain of 0.7** lies between the measured 0.5 and 1. The lower quartile stays, for the reason under [Steering by the tail](#steering-by-the-tail).

The differences between neighbouring rows are smaller than those between machines. The new loop is simpler and follows the host; it was not shown to be faster.

### Tuning for a shared host

On separate machines, the short runs without the core halves, the WAN threads' priority and the log's reserve, one at a time, took 11.0, 13.7 and 15.5 s at ratios of 1.48, 1.56 and 1.71, against 26.8 s and 1.96 with all three. Without any of them, two other loops took 14.8 against 32.2 s and 20.9 against 27.6 s. Other machines ran the comparisons, so this shows no loss, and not a gain.

With 9 replicas on one 8-core machine, dropping the priority and the reserve took the drain from 17.7, 20.2 and 21.4 s to 24.2, 23.8 and 23.4 s, and the ratio from 1.9, 6.6 and 3.9 to 3.3, 7.0 and 3.7. So all three moved behind `shared_host`, which the testbed sets. The background budget became a setting; no other value was measured.

That machine is overloaded, and misses the ratio with every build: 4.3, 5.4 and 6.9 before these changes, and 5.2 and 5.3 after them. Seven such machines then ran gains of 1 and 0.7 in turn: 15.4 to 23.5 s at ratios of 2.5 to 13.6, and 13.9 to 18.6 s at 2.5 to 10.7. The rate stayed far above the floor although the clients' p99 was many times its baseline. **The probable cause, not traced, is that the pacer sees only the latency inside the node actor**, and not the wait of the HTTP threads or the load generator for a core. The old pacer has the same input.

### Result

| 3 x 7 replicas | Drain, s | Ratio by region | Baseline p99, ms |
|---|---|---|---|
| Before, short | 23.6 | 6.67, 4.76, 3.75 | 17-26 |
| **After, the full reference** | 41.4 | 1.24, 1.41, 1.47 | 14-23 |
| **The same again** | 38.5 | 1.24, 1.29, 1.48 | 12-13 |

The first row has the short run's accounts and backlog. The full runs end before the rejoin steps.

Not measured: 2-core machines, an MTU of 1,500, a backlog outside the page cache, and 21 replicas on one machine.

### One machine, with a cold backlog

The full reference on 32 cores, with new seeds. The first two rows alternated on one machine. The third
and the fourth each had another machine, and evicted the backlog before the heal.

| Build | Backlog | Drain, s | Baseline p99, ms | Drain p99, ms | Ratio |
|---|---|---|---|---|---|
| 0.1.0 | Cached | 30.9, 27.2, 28.1 | 3.9-4.0 | 6.3-6.9 | 1.78, 1.62, 1.61 |
| 0.2 before credit and the one loop | Cached | 23.3, 29.5, 24.8 | 4.2-4.8 | 6.5-6.9 | 1.52, 1.57, 1.56 |
| Credit and the one loop | Evicted | 35.7, 35.3, 33.4 | 4.2, 38.7, 5.6 | 12.1-12.3 | 2.99, invalid, 2.19 |
| The same, with the two old loops again | Evicted | 41.9 | 4.1 | 47.5 | 11.6 |

The second row's baseline is about 12% slower than the first's, and its second run had a ratio of 4.2
during the outage; neither is explained.

The first guess about the third row was the new loop, whose bursts are four times as long. The fourth
row, one run, refutes that as the whole cause, so the loop stays. In that run every replica read 32 to 38
bytes per delivery from the device. **The probable cause, not traced, is the outbox: a release reads its
parcel on the executor, which a cold read blocks.** The next step is to read parcels ahead on another
thread, and to measure that alone. No run has the new loop with a cached backlog on this layout.

## One pacer from two

Two pacers were developed from the loop above. One starts at 250,000/s, grows by a factor and settles where 1.5% of the requests
are slow, which cannot hold a p99. The other starts at the floor and has a budget of 0.5% (`bug-067`). The budget stays, with all
its tests. The first pacer's loop and the tests of its set point are in 3cea187. Three of its parts are kept. None was measured
again, and nothing was tuned.

- **The rate also limits what a leader sends,** and a period in which that limit binds counts against the budget. The limit was
  in bytes, at 32 a hold. At the floor, holds with a reference of 140 characters would then leave at a fifth of the rate,
  which can be below their arrival. A channel batch now costs at most its 256 holds.
- **It limits the catch-up of followers.** At 64 bytes for each unit of the rate, the lower start would have given 3.2 MB/s
  instead of 16. The factor is now 320. Without any limit it was 100 MB/s.
- **A leader tells the voters its normal p99,** so one that is elected during a drain need not stay at the floor.

3cea187 had also raised the minimum window from 2 to 4 MiB, with no measurement or reason in its journal. The runs under "Credit" used 2 MiB,
which is restored. Starting at half the size costs one more doubling of the window, about a round trip (calculated).

## A quota that starts high

The budget's pacer gained 50,000/s each second, so the reference could not take under 22 s on any machine, and took 84 to 105 s. On a host whose own noise
put over 0.5% of the requests above 1.5 times normal, it stayed at the floor at a ratio near 1. A drain of 4 s gives a loop about 30 independent slow
events, so the first value matters more than any ramp.

The rate now starts at 2 million/s, and a round takes 2.5 ms of it. Longer rounds therefore deliver less before any feedback. Each request multiplies the
rate by a factor, at once and not at the end of a period, which is an integrator on the rate's logarithm. Starting four times too high costs 23 ms of
slow requests, and a window of 5 s allows 50.

| Problem | Choice | Rejected by reasoning |
|---|---|---|
| One stall makes hundreds of requests slow | Requests that overlap in time halve the rate at most | A limit for each period: a stall spans several, and a plant that is slow above some rate would be probed too often |
| The host is noisy at any rate | The share that is slow without a drain is added to the 0.7%; a window counts with at most 2% | A higher threshold, which breaks the limit where the baseline has a heavy tail |
| Multiplicative loops on one host drift apart | The threshold falls from 1.8 at 300,000/s to 1.4 at 5 million/s, so the faster region yields first. Only a slow drain uses the range between the goal and the limit | An additive increase, which tolerates any share at a low rate |
| Recovery | A doubling in 1.7 s on a quiet host, and faster on a noisy one | Returning to the last rate at once: each return costs a round of slow requests if that rate was the cause |

`pacer/plant_tests.rs` models three regions with self-clocked rounds on one host. Its first plant was set by hand to about the ratio that
[drain-time.md](drain-time.md) measured for 3cea187. These are the worst of three seeds, and no measurement of the ledger:

| Plant | Deliveries, million | Drain, s | Worst 5 s |
|---|---|---|---|
| The cost of 3cea187 | 13 | 21.4; the first region 19.0 | 1.66 |
| About a seventh of that cost | 13 | 5.0 | 1.36 |
| The same, and the host stalls 0.5% to 6% of the requests | 13 | 3.9 to 6.5 | Decided by the stalls |
| A small machine | 2 | 12.7 | 1.89 |
| Commits of 8 ms | 2 | 22.2 | 1.81 |
| Commits take 1.4 times as long from the heal on | 2 | 8.6 | 1.80 |
| 30,000 requests/s; 200 requests/s | 2 | 5.0; 5.5 | 1.67; 1.71 |
| No requests | 13 | 2.7 | |

The second row's 5 s did not happen. With a third of the device cost, [the ledger took 24 to 34 s](drain-time.md#with-release-plans-and-packed-holds), and its worst
5 s had ratios of 1.81 to 2.56. That is worse than the first row.

- **Stalls that the drain itself causes** count as one halving each, so the loop tolerates 0.6 of them a second. At over 20 ms each they break the limit.
- **Noise that begins with the drain** counts against it, and a new leader inherits the normal p99 but not the noise. It starts at 300,000/s.
- **The first real run stayed at the floor:** at 500 requests/s it had not seen the 16,000 requests of eight windows. The first windows now close after 1 s and 250 requests.

- **So did the second,** at a ratio of 0.6. The shared machine had been quiet for 22 s, at a p99 of 4 ms, and then had 10 to 30 ms without a drain. The lower quartile
  keeps the quiet time. The threshold at a low rate is now at least the median p99 of the last 32 windows, which is below the limit in a region that meets it
  without a drain. A plant that begins to stall 20 s before the heal went from 146 s to 20 s, and to 6 s once the share of slow requests came from those windows too; a second one
  from 86 to 26 s by the latter. That run's noise began only 5 s before, and would still hold it down.
- **The price:** the outage's own background work looks like such noise. With stalls that end at the heal, a drain has 1.70 to 1.97. With three stalls of 8 ms a second, which take
  the outage itself over the limit (calculated), it has 1.91 to 2.42. A cap of 1% on the share did not help there (2.39), and doubled the noisy plants' times.

On an idle machine, the quota alone took [the reference](drain-time.md#the-new-pacer-alone) from the budget's 84 and 97 s at a ratio of 1.2 to 34.7 s at 1.6, in one run. That build still
wrote the log twice and read every outbox, and lacked the rule for a host that has become noisy. Looser limits gave 27.6 s, and a fixed rate 11.3 s at a p99 of over 200 ms.

[drain-latency.md](drain-latency.md#the-pacer) has the later threshold and first rate.

### The other limits

- **Credit** starts at 24 MiB instead of 2, and a window is spread over at least 500 ms. So a link starts at 50 MB/s, and the burst of [Credit](#credit) had 125.
- **Proposed transfers** went from 32,768 to 65,536 for each stream. With about 25 ms from the proposal to the view, that is 2.6 million/s (calculated). More would
  lengthen the queue in front of other links' live holds, and what `drain pause` lets through.
- **A signing point** still follows 30,000 deliveries. That limits no rate, and its pass over the changed rows delays a local block in proportion.
- **The head is not in the first flight.** Its proof must start at the peer's verified head, and an outage always leaves some heads unacknowledged. A wrong guess
  costs a round trip, and a proof from each candidate needs a new message. The gain would be half a round trip. A flush starts a whole one
  earlier instead ([link-modes.md](link-modes.md#large-backlogs)).
