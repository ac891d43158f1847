# Process faults under load

## Problem

A scenario applies its faults at fixed times, or after a share of a drain, and does not report where
they landed. A "leader killed in mid-drain" can therefore pass because the drain had already ended.
It also cannot ask one replica for its history, or remove a marker.

## Design

| Option | Verdict |
|---|---|
| Scenario files alone | Cannot assert the moment of a fault, and fixed waits do not fit both 2 and 32 cores |
| A load generator in the tests | Repeats the benchmark's checker, with fewer checks |
| The benchmark's load and checker, with a step that waits while the test acts | Chosen |

`Action::External` is that step. The test waits for states, injects faults through the testbed, and
makes its own assertions. Meanwhile 200 transfers/s per region and reads of every kind are recorded,
and afterwards checked against all promises. Every region has seven replicas, and no test asserts a
speed.

| Test in `crates/cli/tests/cluster` | Its own assertions |
|---|---|
| `drain_faults`: leaders killed; paused | At the source, the destination, then both, in one drain of 120,000. Part of it is final before each fault, and part undecided after it. Each old leader returns during the drain. Exactly 120,000 are credited |
| `drain_faults`: large backlog, with and without load | Both leaders are killed after 50% of 100,000, and the link flaps every 3 s. Exactly 100,000 are credited. The link carries less than a restart from zero would. Under load, a later transfer does not overtake the backlog, and its wait is visible |
| `drain_faults`: one-way cut | The destination has decided transfers that stay held at the source until the heal |
| `replica_faults`: three die, then four | Writes are acknowledged, then none is, then they are again once a replica that missed them restarts |
| `replica_faults`: a region is killed; also loses its markers | It resumes with 4 and not 3 replicas; with 5 and not 4. The other region continues |
| `replica_faults`: a wiped and a restored replica | Three others are then killed, so both must count. Each serves every recorded transfer, every checkpoint and the same proofs as a peer |
| `replica_faults`: a restored disk and three stale followers, with and without its marker | These four answer no read or write. With one more replica, every write is at its position |

## Results

All 11 tests pass on 2 cores, in about 400 s in all. None found a wrong answer.

- The leader faults landed at 12 to 13%, 26% and 39% of the drain.
- The one-way cut lost the outcomes of 140 and 168 transfers in two runs.
- With leader crashes and flapping, the link carried 105 to 137% of the backlog's size in nine runs,
  against at least 158% for one restart from the beginning.
- With the marker ignored and `tolerated_rollbacks = 0`, which is plain Raft, both restored-disk tests
  and the lost-marker test fail. One read returned the balance from before 50 acknowledged transfers.

Local p99 over the baseline's in the large-backlog test, as `sg` / `fra`:

| Run | Baseline p99, ms | Drain to 50% | Leader crashes and flapping |
|---|---|---|---|
| 1 | 64 / 77 | 1.13 / 1.36 | 0.89 / 0.70 |
| 2 | 44 / 46 | 1.10 / 1.60 | 1.09 / 1.20 |
| 3 | 36 / 40 | 1.52 / 1.65 | 1.52 / 1.55 |
| On 2 cores | 228 / 272 | 1.39 / 1.80 | 2.51 / 1.29 |
| Two earlier runs, beside three other tests | 56 / 59; `sg` 295 | 1.68 / 2.27; 0.55 / 0.79 | 3.26 / 3.39; 2.68 / 4.58 |

These are dev-profile builds on a 32-core machine with a load average of 27 to 150 from other work,
and the baseline has only about 300 samples. They do not establish the limit of 2; the reference
scenario measures that.

## What went wrong

- **The first leader tests missed the drain**, and their own assertion said so. They used 40,000
  transfers on a link of 1 Mbit/s. In one traced run the link carried 2.5 MB in 22 s with nothing
  final, and then the drain jumped to 39%, 71% and 100%. The likely cause, which was not confirmed, is
  that the heads of about 60 seals/s fill such a link, and no range is verifiable before its head
  arrives. At 4 Mbit/s the drain is even. **Links near 1 Mbit/s are a known weakness**: heads are not
  coalesced when the link is congested.
  A second review found the new tests as strict about leader faults: they assert that each fault lands
  inside the drain, and the exact credit. But the old workload was valid. It failed on a stall of the
  product, which is not fixed, and which these tests no longer reach.
- **One run carried 169% of the backlog's size**, above the test's limit, on a loaded machine. A link
  that is autonomous or backlogged got a head for every seal, although no parcel waited for most of
  them. Such heads now go at most every 250 ms. The first version also skipped heads that only a third
  region needed, and finality rose from 240 to 365 ms in the gateway's test: that region relayed the
  head before the origin had proven it. The 1 Mbit/s case [runs again](bugs/bug-096-weakened-checks.md).
- **A link that flaps every 3 s stalls the drain until a flush.** Each relapse lengthens the hold-down
  beyond the 3 s that the link is up. With the default `flush_age_ms` the drain stood still for up to
  four cycles, until its oldest hold was 30 s old, and then finished within two. That is the
  documented bound. The tests set 15 s to save time, and passed with the default too.
- **Checkpoints from two replicas differ** in `note`, which each replica signs itself. The comparison
  now omits that field.

## One failure of `added_bank_works_in_every_region_under_load`

Its output was not kept, and 193 reruns passed. **Its cause is not established.** The test of release
0.1 also passed 180 runs on one busy core, 151 with random processes paused for up to 2.5 s, and 159
with random delays in each thread's wake-ups, reads and writes. Reading it showed two races:

| Race | Forced by | Result | Fix |
|---|---|---|---|
| The test waits for a checkpoint in `sg` only, and `reconcile` also reads `fra`, which it has just restarted | Restarting `fra` before the first checkpoint, outside the test | `fra` had none in 4 of 22 runs of 0.1, which only warns. Now that an unchecked region fails `reconcile`, 5 of 8 runs failed | The test waits in both regions. Its assertions are unchanged |
| `admin bank add` skipped a region that did not answer when it checked the home region | Pausing `fra` | In 0.1 the bank got a second home region, and the test expects a refusal. It takes a stall of 10 s | The command fails and names the region |

Only the second can fail the test of 0.1, as can any stall beyond the commands' timeout of 10 s.

## A test that timed a restart

`closed_loop_survives_a_wipe_and_a_restored_disk` gave a restored replica 2 s to log its start, and then replaced its disk again. At a load average of 200,
two of four starts had logged nothing; 12 runs at 170 passed. No promise was violated. The cause of the slow starts was not traced. The scenario now also waits
until the replica is ready, with the new action `wait_until_ready`, and its assertions are unchanged.
Those waits removed every fault during a recovery, so the scenario begins with restores, a wipe and a kill that do not wait. No assertion depends on their timing.

The auditor's tests had the same flaw. They pass `--timeout` to end the wait for a silent server, and at a load average of 326 a healthy one missed
1 s. The command rightly reported that region as unchecked. Their timeouts of 1 to 3 s are now 8 s, with the same assertions.
