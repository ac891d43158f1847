# The deterministic simulator

## Problem

Consensus, storage, the gateway and the mirror each had a randomized test with its own stand-ins for the rest. Nothing ran them together under faults, apart from process tests that take seconds per fault and cannot be replayed. The budget was 10,000 seeds in about 8 minutes on 12 cores: 576 ms per seed.

All times below are from a 32-thread AMD EPYC that other builds and clusters kept at a load average of 25 to 240, so they are upper bounds.

## Decisions

**A reference model instead of a history search.** The committed chain already is the linearization, and the simulator sees it as the first replica passes an entry to its executor. The model executes it with its own accounting, down to the header hashes. A read is then checked by a scan of the heights between its start and its end. A Wing-Gong search over client records was not built: it is exponential, and blind to whatever no client read.

**Real Ed25519.** The guess was that signatures would dominate, and need memoization or a cheap scheme behind a feature. In two profiles they took about 30% and 19%, and the rest was flat. Neither was built. A feature would also have been dangerous: `cargo build --release` builds every crate of the workspace, and unifies their features into the server.

**Cost.** The first version took 530 ms of CPU per seed without LTO. Permanent faults, the scrub and bit flips raised that to 650 ms. Thin LTO, a binary heap instead of a B-tree of events, and encoding only one in eight messages within a region brought it to 423 ms. Those three were measured only together.

**Long outages by late timers.** Jumping the clock would skip every timer at once, and no replica would do anything during the outage. Instead each timer fires late by up to 1% of the outage, which a real scheduler may do too. One virtual hour of 3 x 3 (seed 1, scrub off) takes 1.0 s of CPU that way, and 16.4 s with `--exact-timers`. With the scrub on (seed 5), the exact run had not finished after 150 s. Its profile was mostly `LogReader::read_entries` decoding records, probably because the scrub reads each block by itself. No exact run of 4 hours has been completed.

**Planted bugs outside the product.** All six are interceptions of effects, of the disk or of the marker. Among the first 24 seeds of 3 x 7, in the first version, the intended check found them this often:

| Bug | Seeds |
|---|---|
| Double credit | 24 |
| Inconsistent cut | 24 |
| Refund on a timer | 18 |
| Stale read | 13 |
| Vote with a restored disk | 8 |
| Acknowledge before sync | 2 |

The last needs a power cut on a majority right after a commit. At first each file deferred its own sync, so a segment's seal was never synced. Nine seeds then failed in the replicas' own checks, and only one on a lost entry. The deferred sync now moves across segments, and the test accepts only the checker's finding.

**Liveness with permanent faults.** The first 2,600 seeds found nothing, so the liveness phase was made harder: a minority stays down, and a link stays cut or slow. Faults were also timed to follow protocol steps. That found no bug either, in another 1,500 seeds with shed inputs. All three bugs below were in the handling of damaged disks.

## Bugs found

| Seed, at the time | Bug | Fix |
|---|---|---|
| 351 | A new leader whose checkpoint file was corrupt stopped for good. `Gateway::new` wrapped the read error as `Other`, so it was not recognized as damage | Consensus errors convert to `io::Error` with their kind |
| 104994, 105212 | A region of two stayed down after one log was damaged in entries that the other replica could not supply. The repair gave up entries only on a leader's word, and half of an even region cannot elect one | A proven half without a leader is enough. It holds every committed entry, and the repaired replica rejoins as behind |
| 107139 | A power cut during an update tore an identity copy, whose hash was in its last sector. The next start reported disk damage | The hash comes first, so an ordinary update changes one sector |

Each has a regression test in its own crate, because any change to the product or the simulator changes what a seed does.

## Mistakes in the simulator

- The counter of log repair messages stayed at 0 after 576 flipped bits. The log corrects a single bit from its checksum, so no peer was ever asked. Flips now usually change seven bits of a byte, and the two-replica deadlock appeared in the next long run.
- Five seeds failed because a required write went to a dead link whose outbox was full. The refusal was right. That write is now local if the link is down.
- Seed 104018 failed because the model dropped a currency whose totals were all zero, and a head keeps its row.
- With exact timers, load and faults at first kept their usual rates, and one virtual hour of 3 x 3 had not finished after 124 s of CPU. They are now as sparse as with late timers.

A second review found the currency check wrong and its replacement as strict: only rows that are all zero are dropped, on both sides, and the replicas' heads must still be identical. The required write was wrong too, but its replacement is broader than needed: it avoids a dead link even when the outbox has room, so only the process tests require a new hold during an outage. The review also found an exemption that hides a limit of the product: final remote reads are skipped while a majority of the mirror holders is down, although two of the three holders are a minority of seven replicas. `docs/guarantees.md` now states that limit.

## A seed that did not end

One seed of 500000..510000 (507414) ran until it had 9 GB. Its profile was head decoding and Ed25519, so the first guess was a storm of heads. A log of every message refuted that: about 10 messages per second and link, the idle rate, with virtual time advancing 30 s per second. The seed had 8 regions and a 24-hour outage of one. A message wakes an actor, which runs its overdue timers and sends to six peers, so the late timers were never late.

Delaying each message beyond a quota by a random slack did not help (stopped after 190 s): every late message was a wake-up of its own. Delivering them together at the period's end did; the seed takes 11 s in a debug build. Each seed now has limits on events and on the message rate.

Seed 11001539 at ae2b8578 exceeded the event limit in the same way inside one region, late in a 24-hour outage, with 5% of its messages
reordered by up to 1 s. The regional network now has a quota too, of 20,000 messages a period.

The search did find one unpaced exchange in the product. Each status with another epoch or incarnation made the sender repeat a head, or a window of parcels. Restarts are now limited to a burst of 8 and 4 per second.

The two exemptions above are gone: a write over a dead link is excused only if the model's outbox is full, and remote reads are required with any minority down.

## Long runs

| Seeds | Failures | CPU per seed | Wall time on 12 threads |
|---|---|---|---|
| 100000..110000, before the last two fixes | 4, listed above | 423 ms | 499 s |
| 200000..210000, after all fixes | 0 | 380 ms | 318 s |
| 610000..612000, with the limits and without the exemptions | 0 | 392 ms | 78 s on 10 threads |
| 9100000..9103000, release 0.2 with upgrades, clock steps and restores | 1 | 1,171 ms | 439 s on 8 threads, on a busy machine |

That failure, seed 9101906, is the simulator's client and not the ledger. Its region ends with one member
and eight removed machines that still run. A required read goes to a random one of the nine, a removed one
takes about 3 s to refuse it, and one read drew no member in 60 s. No request to the member failed. The
client was [corrected later](bugs/bug-096-weakened-checks.md).

## Four failures in 32000000..32010000

Each was reproduced at 58ff1d9's code, and passes there with its fix. The log changes only from the fault on.

| Seed | Symptom | Cause | Fixed in |
|---|---|---|---|
| 32000564 | No checkpoint on one replica, which restarted for ever | A range repair of the outbox copied the zeros of parcels that the peers had discarded, over intact parcels that the replica still needed. Different pairs of peers had discarded different amounts, so two offsets failed in turn, and "the same damage again" never matched | The product. A peer's leading zeros are neither compared nor copied |
| 32004465, 32005337 | The checkpoints' time stayed 16 to 32 s old | The head schedule measured idle time in ledger time. A time that resumed after a pause of hours made an active region look idle | The product. A jump counts as activity, as a new epoch did |
| 32004965 | A replica stored an entry that its release cannot decode | A readmission wrote a version 2 log to a machine that still had the older release, and the simulator started it. The real one refuses that directory's identity | The simulator. A restore of such a log now installs the release. The check is unchanged |

The first guess for the three liveness failures was readmission, but none of them has one. For the repair loop, a
guard on the file's name instead of the offset would also have ended it. It was not built, because it turns a
repairable flip into a rebuild of all derived data.

Seed 42000003, with `--lose-regions true`, failed on a warning. A deposed leader whose node was stalled met the
readmitted region before it had executed the approval, and rightly dropped its head. That warning is now
excused, but only on a replica that lacks an approval which its region has committed.

## Two failures in the next 8,700 seeds

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 43002586 | One region's checkpoints stopped for good | Without a page cache, the global leader's load of checkpoints met a flipped bit in a later record than the one that it needed. `prepare_checkpoint` dropped the error and loaded again, thousands of times a second | The error is recorded as damage |
| 45000466, with `--lose-regions true` | The global leader skipped a checkpoint with an inconsistent cut | A record of one region's head omitted a dependency because that was already proposed. The approval of a readmission overtook the earlier record, which then had no effect | A record repeats each dependency that is not yet committed |

The first guess for 45000466 was that an approval discards the lost region's heads, so that checkpoints would stop until
its return. It discards only the anchor. The first regression test passed without the fix, because two heads rarely share a block.

## A paused time stopped every channel

Seeds 50000261 and 50000830 failed at b2cb8cb, within the first 2,000 of a run. A region's ledger time was paused, and a hold
with an undecidable deadline from a region that was then cut off headed the leader's one queue of deliveries. The third region's
channel waited behind it. The check had excused that until it was [tightened](check-reviews.md#other-changes-to-the-simulator). While
time is paused, the leader now moves the deliveries of such a source behind the others, and both seeds pass.

## A stale copy undid every scan

One of seeds 71000000 to 71009999 failed at f5db3bc. In 71005052, a region's remote reads never advanced after another region's
readmission. Its mirror replicas lacked that origin at the readable checkpoint, so they copied it from a removed replica that still
ran and knew nothing of the readmission. Each copy replaced the new epoch's scan, just before a checkpoint reached the scan's height,
and was then discarded as part of the lost epoch. The first guess, too few mirror replicas after three removals, was wrong: two
sufficed. A copy from before the origin's epoch is now dropped.

## Pinned seeds stopped testing anything

Three tests ran the seed that had found a bug. After changes to the draws, 5400237 and 507414 passed without their fixes, and
7079 had no fix left to revert. They are now scripts (`scripts.rs`, and the replica's `proofs.rs`), which assert their situation.

## An attestation hid a fixed bug

Seed 273 at 0a2c921b timed out: four voters left term 0 before one had heard from all, and another disk was then wiped. The operator
was made to attest in that case. But release 0.3 needed no operator there, since a new directory without a marker was unverified
at once. It was the bug of seed 3800017 ([storage faults](storage-faults.md)), whose fix that commit still lacked. The attestation
is removed, and a script covers the case.

## Reviews of two changes to the model

| Change | Verdict |
|---|---|
| `RegionRollback` drops the messages in flight (seed 9200067) | Right. No TCP connection outlives a reboot of both ends, and the loss of a region already did so |
| `add_signing_point` applies the send limit from version 2, not 4 (seed 770057) | As strict. It is the rule of `seal` in 0.3.0. The model still predicts each cancellation's event exactly, so a hold that is wrongly cancellable or wrongly not fails either way |

In seed 11101384 at 1410009b, the leader found a bit from the safety phase while all syncs were slow, and restarted. The stable-leader
check is now repeated in that case.

## Tests that depended on a few seeds

Any change of a schedule redraws every seed's run, so a test that needs one of `k` lucky seeds fails with a probability near `e^-k`.

| Test | Seeds that sufficed | Now |
|---|---|---|
| The vote of a restored region | 2 of 300 | A script, which caught it on 20 of 20 seeds |
| An acknowledgement before the sync | 1 of 48; 25 others ended first in a report of damage | A script with one replica: 20 of 20. With seven, 0 of 20: a majority kept the write, or a replica reported the loss |
| A vote with a restored disk; five other bugs | 7; 19 to 46 of 48 | Unchanged |
| Every counter is reached | 1 to 4 of the first 300, for eleven counters | Up to five further rounds of seeds, only while one is missing |

## A rollback that no record showed

Seed 13204315 with `--size 3x1 --lose-regions true` lost a committed entry after `RegionRollback`. That fault is meant only for copies that the record beside
the key shows, but it tested the record in the data directory. That had index 28, while the copy and the key's record had 27, which is a documented limit.

| Precondition of the fault | Result |
|---|---|
| The data directory's record | Fails that seed, although the product is within its limit |
| The key's record | Passes it, but a missing or outdated record skips the fault. It could not have found the bug of seed 920142 |
| Also the data directory's record when the writer last ran | Still fails it. The guess that the writer had not yet run was wrong |
| The same, counting only polls after the consensus actor's first step | Passes it, and fails a script that removes the records. Chosen |

The replica had restarted 34 ms before the rollback. The writer's first poll came before the consensus actor had found the creation time, so it wrote
nothing, while the same step stored 28 in the data directory. Its next poll was due 17 ms after the rollback. A fixed margin of time was not tried,
because a pause or a stall can outlast any margin. The fixed seeds and seeds 13202000..13202300 pass; 17 of the latter roll a region back.

## Seeds 14000000..14007500

On 4ab00ff6, 19 of these 7,500 seeds failed, all in liveness checks. Eighteen involved [recoveries](epochs.md), and pass now. The range was not repeated after those fixes.

The other, seed 14006930, required the [expiry of a hold with an undecidable deadline](ledger-time.md#holds-that-did-not-expire).

Seed 15301001 was the only failure in 15300000..15301500 with those fixes. Two hosts joined an epoch while a power loss was pending on their disks.
The simulator handled the fault first, and did not note the join. Its operator then never accepted the possible loss that the command rightly demanded.
In seed 15302480 with `--lose-regions true`, two disks were rolled back just after a restore, and two others had no commit of its epoch yet. Those pass on the
restore's doubt, which the operator's model lacked. With it, the model has each of the command's reasons to doubt an intact disk. Accepting every
unlisted loss would be simpler, but no seed would then show that an ordinary recovery needs no such option.

| Commit | Seeds | Options | Failures |
|---|---|---|---|
| 1a3cce9f | 15303000..15304500 | | 0 |
| adba9549 | 15305000..15306200 | | 0 |
| adba9549 | 15310000..15310600 | `--size 3x1 --outage-hours 0 --lose-regions true` | 0 |
| adba9549 | 15311000..15311500 | `--size 2x4 --outage-hours 0 --lose-regions true` | 0 |
| 8d23bdea | 15320000..15321000 | | 0 |
| 6592c938 | 15322000..15323200 | | 0 |

## The phases after the liveness phase

A third of the seeds
   first run this phase with permanent faults: a minority stays down, and a link may stay broken. A deadline that
   wrong clocks leave [undecidable](../docs/operators/time.md) may hold its channel until they are corrected, and checkpoints may stop
   only if a region is isolated and another [abstains](../docs/operators/recovery.md).

A seventh of the seeds then check a region of at least three voters with **slow replicas**, on a network without loss:

| Fault | Condition |
|---|---|
| Every sync takes up to 4 s, on the leader first | The leader stays |
| Every process runs for 5% of the time | The leader stays, unless the election timeout is shortened |
| Only the leader is starved, or has a slow disk | It is replaced within 3 s |
| The leader is killed while any set of disks takes 0.5 to 2 s a sync | A block commits within 20 syncs |

Two seeds in 17 end with an **alarm** in an isolated region. Its operator resumes local writes, and the power fails. The region
must record `StopLocalWrites` once, before any request, although its leaders are killed.

With `--recovery-quorum`, the regions record a **recovery quorum** of 6, and a run ends with a power cut in a region of seven or more
voters. Its last transfers are on a bare majority, of which one host stays down and up to two return from machine images. The others
must be ready within 45 s, without an operator. `--inject third-machine-image` adds a third image, which loses transfers.

## The faults and their shares

| Area | Faults |
|---|---|
| Processes | Kill of one replica or any subset, also between two disk operations; pause; stall of one actor, such as the log writer; inputs shed at a full queue; any subset runs for 5 ms in each 100 |
| Power | Loss on one machine or a whole region, also between two disk operations. It drops unsynced writes and the rejoin marker. One in eight also destroys a 4 KiB sector with unsynced writes in each file |
| Disks | Syncs of 0.1 to 4 s on any subset, which block the actor that waits; failed sync; full disk; flipped bits in any file; wipe; restore of an old copy, with or without a reboot and the key's directory; a failing key directory; failed reads on any subset of a region; a reboot of a region with every data directory old, and another with the current ones; a restored disk that forms a majority with stale replicas; two such disks and a reboot of their region |
| Regions | The loss of every disk, followed by a restore or a [readmission](../docs/operators/readmission.md). Half of those runs first roll the region back, so that an alarm, a closure and verdicts precede it. An eighth declare the loss and give verdicts, and an eighth lose two regions |
| Members | Overlapping additions, removals, key rotations and leadership transfers |
| Upgrades | Three seeds in eight start with release 0.3, a few of them with a ledger at protocol version 1 or 2. Machines are upgraded and downgraded, and the activation is requested at any time. In one of the three, a region keeps the older release |
| Clocks | Steps of up to 48 hours in either direction, and time resets |
| Network | Two-way and one-way partitions, loss, duplication, reordering and slow links |
| Long outages | 4 or 24 hours. Timers then fire late to bound the cost, unless `--exact-timers` is given |

Any number of replicas may be down at once. Disk faults stay within the
[fault model](../docs/guarantees.md): a region has one corrupt, wiped or old log at a time, apart from failed reads,
the rollback of every data directory, and a reboot with two restored disks. The operator runs the production [recovery](../docs/operators/recovery.md), and often
abandons it midway: after a restore, after a power cut with dead hosts, if a voter is dead for good and no proven majority is left,
and while the members of a region of 2 or 3 voters change. It accepts a possible loss only after a restore, or if the intact disks lack a proof:
the region is new, they missed its last recovery, or that recovery's base is lost. The checks then permit no loss. A separate test requires such a region
to recover by itself from a power loss or a corrupt disk alone.
