# Storage faults at the replica

## Problem

Storage detected corruption, but the replica only exited. From reading the code:

- A corrupt active segment or identity file made every later start fail.
- A leader that read a corrupt old entry for a follower exited, and would do so again whenever it led.
- `Replica::open` discarded the derived data on any error, a full disk included.
- A reboot erased the only record of a detected rollback, and a restart erased that of a divergence.

## Recovery happens only at the start

A running replica stores its finding in the identity file and replaces its process. Repair in place
would need every reader of the log to wait or retry, on the node's thread too.

The finding is one flag, and names no file. The next start scans the whole log: if that is intact,
the damage was in derived data. This needs no classification of errors, and finds all of a log's
damage in one repair. It costs a scan of the history.

A replica under repair or in quarantine opens an empty state in memory, and its node drops all input.
So the server and the simulator needed no second mode, and `/v1/status` still works.

## Log repair

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Truncate at the damage, or wipe, and rejoin | Destroys intact entries. One flip on each replica leaves only the longest undamaged prefix |
| Copy sectors or segments from a peer | Replicas batch differently, so their files differ |
| Overlay a patch file per segment | A second read path forever, and no answer for a missing seal or segment |
| **Copy the intact entries to new segments, and fetch the gaps by index** | One path for flips, truncation and missing files. Needs space for the copy |

Three details decide correctness:

- **Resuming after a gap.** The stream has no record markers, and a search for plausible records
  would let a client forge entries in a payload. Every sector already stores the offset at which its
  batch began, so no format change was needed.
- **A gap may hide a truncation.** The uncommitted entries before it are kept only if they have the
  term of the first entry after it.
- **Which of a peer's entries are the lost ones.** "Committed on both" is not enough for progress,
  because the stored commit index lags. So a peer that has the entry after the gap also qualifies,
  by log matching.

The first version treated one flipped bit like any damage. A flip in the last sector then loses the
hard state, the replica must count as behind, and such flips on a majority stop the region. CRC-32
locates one flipped bit in a sector uniquely, so those are now corrected. The tests and
`corrupt_disk` flip two bits, or they would no longer reach the peers.

A snapshot now stores the term of its last entry. A log that loses its tail can expose an entry that
had been replaced, and a snapshot at that height would have declared it committed.

## Rewrites are quarantined, not repaired

Refetching a rewritten block would erase the evidence. If all replicas were rewritten alike, they
would also fetch the rewrite from each other and rehash it. A stored flag is not enough by itself:
a replica that starts on a rewritten log could answer before its first comparison. So no client is
answered until a certified head covers the log as it was at the start. This adds up to one seal
interval to a restart under load.

## `--format new` and old markers

Deleting the marker at the format hides a mistaken `--format new` on a live member. Keeping it makes
every replica of a re-created cluster behind, forever. The two cases look the same locally, so the
peers decide: the replica is behind until all of them have announced term 0. A forgotten vote or
acknowledgement implies a peer with a higher term. That [now applies](#a-commit-index-beside-the-signing-key) without a marker too.

## Slow leader

A fixed latency threshold makes the leadership circulate when all disks are slow. Followers commit
without the leader, so the commit latency already measures their disks, and the leader compares its
own write with that. No message was added.

## A failed sync outlasts the process

The replica exited with status 1, and the unit restarted it a second later on the same disk. A distinct
status stops that, but not a reboot. A record on the failed disk may be lost, and one in `/run` is, so
a third goes next to the signing key. It is written inside the disk layer, by the thread whose call
failed, which then ends the process. Deciding later, from the actor's error, would miss an error that
a caller handles, and would lose to a concurrent restart or SIGTERM. It would also stop a replica for
good over a lack of descriptors, which has the same error kind.

Running on to report the cause as a metric was rejected: a process that has lost its disk should do
nothing more. The alert is that of any stopped replica.

## An unreadable sector is unknown, not lost

Release 0.3 had patched read errors twice ([249](bugs/bug-249-unreadable-file-overwritten-in-place.md),
[271](bugs/bug-271-read-errors-erased-the-log.md)), and still wrote after a failed read in three places. It wrote the older slot
over an unreadable sector, which destroyed a batch that exceeds its slot. It replaced two unreadable identities with one
that says "behind". And it gave up an unreadable end of the log at any leader's first reply, or after 60 s. A fault of a few
seconds on a majority therefore needed a restore.

The rule is now that nothing unreadable is overwritten until its contents are known or unnecessary.

- **The slot's copy is a patch in memory** unless both slots prove it to be the latest. The same path serves garbage, so there
  is one case and not two.
- **An unreadable identity suspends the replica**, with a stand-in that is never stored.
- **Data is given up only after the region has committed without it.** A leader's reply alone is not enough: the leader of a
  majority of failed followers still answers until its quorum check. So a reply counts from four election timeouts after
  the wait began, and a later reply must have a higher commit index. Take the last replica to begin a wait that it gives up.
  The majority that it saw has none that gave up and has not rejoined, so read errors never leave a majority behind. The
  timer affects only availability, and no message was added, so it works beside 0.3.
- **The 60 s timeout is gone.** It existed so that an election need not wait for a silent voter, but a waiting replica already
  abstains. Its other use was to allow an attestation, so a first `--attest-disk` now ends the wait.
- **A repaired log that covers the rejoin marker has lost nothing**, and is not behind.

The first version also gave up when half of the voters were proven and had no leader, as a repair does for a gap. Simulator seed
8100206 then left two of three voters behind while members changed. They gave up within 250 ms, which only that rule allows, and
it counts the voters that the replying peer has executed, which may be outdated. The rule no longer ends this wait, so a region
of two needs an operator for a permanently unreadable end of a log.

Rejected: returning to `retained-*` when it becomes readable. The replica may have voted or acknowledged since, so that
needs a second kind of proof in consensus.

The cost is that a permanently bad sector on a minority is replaced after 1.2 s and the next commit, not at once.

## When a retained log is removed

Release 0.3 removed it at a rejoin whose log reached `commit-index`. That compares only lengths. After a false attestation
the new history soon grows longer, and the next rejoin of any replica deleted the only copy of the old one. The retained
segments may be unreadable, so they cannot be compared with the new log. But a region loses a committed entry only in a
restore or an election without a proven quorum, and the log marks both. So they are removed only if the log has the term and
index that the host last recorded as committed, and no such mark after it. Otherwise an empty file makes them permanent. That
also keeps some that are useless, as after an ordinary power cut, and the operator is told.

## A commit index beside the signing key

With every data directory rolled back and the hosts rebooted, a cut-off region lost transfers and reported nothing
([8](bugs/bug-008-cut-off-region-rolled-back.md)). That entry rejected a counter outside the directory, because it is restored with the
host. That holds for images of whole machines, but not for the commoner restore of a data volume.

A thread of its own writes the record, so the commit path has no new write or sync. The first version used the maintenance
thread. A stalled key volume then stopped index flushes, and after 4.2 million transfers execution, with no alert.

| Choice | Reason |
|---|---|
| It has the term, and is compared as Raft compares logs | An index alone misses an old copy with a long uncommitted tail, and would refuse a region that release 0.3 restored, whose terms are higher |
| It has the cluster's creation time | Release 0.3 can create a cluster again without resetting it. Directories of an earlier cluster are caught too |
| It is not bound to one directory, and only advances | A copy from before a wipe is old too, also while the replacement is still empty |
| It is removed by a restore of the region, `--format new`, or a rejoin with an older log | Those give up history on purpose. A repeated restore can have lower terms. Removing it at the first start instead let copies of the formatted directories serve an empty ledger |
| A failed write only shows in the status | The replica is then as safe as in 0.3, and keys on a read-only mount keep working |

The first version made such a directory behind. That was a regression: three old directories of seven, two of five or one of
three used to pass unnoticed after a power cut, and the newest log won. Known to be behind, they stopped the region until an
attestation, because the quorum rule still allows for one more that is not known. The promise checker got stuck on that.

The directory now stays unverified, and its replica votes only for a log that reaches the record, its own included. That only
removes votes from the behaviour without a record, so it is as safe. It refuses only a candidate that lacks a committed entry, so
it stops only a region that would have lost one. If every directory is old, the longest log refuses itself. No message changed.
The price is that a majority of old directories can elect a log that lacks what their records had not stored, which the first
version refused. That case cannot be told from one with a current minority, which must resume. In the rejoin model, two restored
disks of three lose a committed entry without records, and none with exact ones. A first guess, that the records make this case
safe altogether, was wrong: the two can still elect a second leader in a term that they have forgotten.

What remains is a rollback of whole machines, for which the proof of entry 8 holds, and a copy that lacks only the last 50 ms,
or 2 s with a power cut. Closing that gap takes a second sync for each commit.

Simulator seed 920142 at 25406db9 lost committed entries after a rollback of every data directory. The fault's precondition was
suspected, but was right. The region's three clocks had disagreed since its first election, so none of its blocks had a time,
and the writer waited for the creation time: no record existed. It now records a creation time of 0, which sorts before every
other, so the first block with a time supersedes it. A restore took that 0 for another cluster, and now compares only the entry.
Copying the time from the previous record was rejected: before a foreign log is identified, its index would be recorded as this
cluster's. Directories of an earlier cluster are therefore not detected before a block has a time.

Seed 13801138 at 62db67a1 lost committed entries of a single voter. A start had found the rollback by the record, but kept that only in memory, and
the next start could not read the key's directory. The finding is now copied to `missing-commit` in the data directory. Marking the directory as rolled back
instead would cost the availability that the record's limit on votes was built to keep.

A record with a time then still blocked the records without one, if release 0.3 had created the cluster again or an attestation had discarded
every block with a time. A script with such a record lost a committed entry in a rollback. An entry without a time now replaces a record of a lower
term and index, which is how a start already compared them. It names only blocks that were searched for a time, so a restart cannot erase the time.

`--format new` had the same hole: after a reboot it counted as a disk that may be current. It is now always behind until every
other voter reports term 0. It then becomes unverified, where 0.3 made it proven if it had found a marker. Proof would skip the
wait for the other regions, which is what stops a region whose every disk was formatted by mistake. Two details keep a
creation from stalling: the result is stored before any message leaves, and no marker is written while it is unknown.

Simulator seed 3800017 showed a third. Five voters of seven elected a leader before the other two had heard from everyone, since an
election does not wait for a voter that is behind. Term 0 was then over, so those two stayed behind, and one damaged disk before their
rejoin stopped the region. A voter that has seen no term above 0 now announces itself as unverified and does not vote, so the first
election waits for it.

## Periodic syncs starved the id index

The maintenance thread scheduled the derived files' next sync 2 s after the start of the last. With three regions that is about 22
syncs, so from 90 ms a sync they were due at every poll, and the index got one step between them: 1,500 entries/s at 500 ms, half of
the peak load. Execution stops once 16 memtables wait, though a run at 120 ms and 12,000 transfers/s only lagged for 1,000 s. The period is now at least four times the syncs' duration.
Those files are derived, and a snapshot syncs what it needs, so a longer period loses nothing.

## No option for a region of one voter

The only voter can lose its last 2 s if the device drops a synced batch together with its copy, and the power fails before
either commit index is synced. Every file on the host then equals that of a run in which the batch was never written, so no
start can tell them apart. `zeroed_last_batch_of_the_only_voter_is_detected` stays an expected failure. A sync of the second
commit index before each acknowledgement would show it, but doubles the latency, and only where the key is on an honest device.

Requiring an option for such a region was considered, and not built. It prevents no loss. At a start it would stop every
upgraded region of one voter, and no replica could cover for it. In `init` it would break the documented way to begin with one
host and grow. The same region loses everything with its disk, which is far likelier, so `init` warns about that.

## Measurements

Single runs of a development build, on a 32-core machine shared with compile jobs.

| Run | Result |
|---|---|
| `scenarios/corruption.toml`: 2 x 3 replicas, 200 transfers/s per region | Passed with no failed request. From detection to serving with a repaired log: 0.7-1.2 s, for 1,300-5,900 entries |
| The same run, while two of three replicas repaired at once | Longest commit gap 1,017 ms |
| 3 replicas and their logs on a 400 MB tmpfs, filled for 15 s at 1,000 transfers/s | Passed; 49,970 transfers checked. The replica whose log was read served 0.12 s after space returned |
| CPU of the maintenance thread in that run | 3% of a core during a scrub pass, 0.4% between passes |

## Limits

- No repair or rebuild was timed on a large history.
- The scrub's position is stored after each MiB, without a sync, so a replica that restarts more often
  than that makes no progress. The first version named the file like a derived one, whose header
  the scrub checks; 33 of 2,000 simulator seeds then reported damage after a restart.
- A leader can send a rewritten entry to a follower before its scrub reaches it. That follower then
  diverges and is quarantined too. Lookups of more than 16 ids also read blocks without hashing them.
- An attestation is signed with the replica's key, so the chain proves access to that host, and
  names the operator only in free text.
- The disk limit is that of the replica that receives the request, not the leader's.

## A self-restart died of SIGPIPE

A region once was not ready 90 s after its derived files were damaged. A tester traced it: `CommandExt::exec`
restores the default action of SIGPIPE before `execve`, while the API threads still write replies. One write to a
closed connection in that window ended the process, in 1 of 192 restarts under load, and systemd counts SIGPIPE as a clean
exit. The earlier guess, the mirror's readiness rule, was wrong. The replica now calls `execv`, which leaves the signal
ignored. Ignoring it again in `pre_exec` would only shorten the window. `scrub_repairs_flipped_bits_on_every_running_replica` raises the
signal inside the call.

## Hold batches whose hash is no leaf

Every read of an outbox was verified against the tree's root. From protocol version 4 on, an unsent hold batch has no leaf, and the leaf of one with a cancelled hold also covers its mask, so both would have been reported as damage.

A second tree over the records would have needed a file, a start index, and a proof that it agrees with the state. Instead the replica keeps the hash of each such record in memory until the record is discarded. A start takes the hashes of the unsent batches and the masks from the state. For that, the state keeps a mask until its whole batch is resolved: it used to drop all masks with the last cancelled hold, which can be in the middle of a batch. Reader threads verify what they load for the gateway and the executor.

## Each finding and its repair

When a start, a read or the [scrub](../docs/operators/disk-faults.md) finds corruption, the replica stores the finding, and usually replaces its own
process. The new process scans the whole log, and then acts:

| Finding | Action | Meanwhile the replica |
|---|---|---|
| Damage to the last batch or its [copy](../docs/contributors/storage.md), at the start | Restores it from the other. Of a batch above 24 KiB, only the end may have a copy, and the rest needs a [log repair](../docs/operators/disk-faults.md) | Is unaffected |
| A corrupt, truncated or missing log segment | [Repairs the log](../docs/operators/disk-faults.md) | Does not vote, lead or answer |
| A damaged derived file or index, a damaged snapshot at the start, or one of them that is [stale, foreign or ahead of the log](../docs/contributors/storage.md) | Discards all derived data and executes the whole log | Votes, but does not answer |
| A damaged snapshot, found by the scrub | Writes a new base, without a restart | Is unaffected |
| A damaged index summary | Builds it again from the index | Is unaffected |
| A damaged mirror layer | Fetches it again, without a restart | Forwards remote reads |
| A log that ends before a [recorded commit index](../docs/operators/disk-faults.md) | Is *behind* | Does not count until it has rejoined |
| One damaged identity file | Rewrites it from the other | Is unaffected |
| Two intact identity files that differ | Keeps the findings of both | Acts on those |
| Two damaged identity files | Rebuilds the derived data, and is *behind*. A quarantine stays | Does not count until it has rejoined |
| An unreadable identity, or end of the log | [Waits](../docs/operators/disk-faults.md), and overwrites neither | Does not vote, lead or answer |
| A directory with neither an identity nor a log, or a missing one | Changes nothing, exits, and prints the `--format replacement` command | |
| A block with valid checksums that contradicts the header chain, a head that differs from the certified one, or a committed block that differs from the leader's | Is [quarantined](../docs/operators/disk-faults.md) | Does not vote, lead or answer |
| A failed write or sync | Exits with status 74, and [stays stopped](../docs/operators/disk-faults.md) | |
| A full disk | [Waits for space](../docs/operators/disk-faults.md) | Does not vote, lead or answer |

Other data that cannot be read is repaired like corrupt data, unless the cause is a lack of memory or descriptors. A file that the running replica may not open is reported in `last_damage`, for the operator to correct. Every block that is read from the disk is hashed and compared with the header tree before its events are used or a backup copies it from the running replica. After every start, a replica answers no client and looks up no id until a certified head has confirmed its execution of the stored log. That takes until the next signing point: at most 250 ms under load, and a few seconds in an idle region.

A replica that is *behind* has lost something that it acknowledged. It stores that fact, so that a reboot does not erase it, and counts toward no quorum until it has caught up through a new entry.

## The steps of a log repair

1. A sector with one flipped bit is corrected from its checksum.
2. The segments from the first damaged one on are renamed to `damaged-log-*`, and their intact entries are copied to new segments.
3. Each gap is filled from any peer that has it. No leader is needed, and a replica under repair serves its own intact entries. It finds its peers in the member sets that are stored next to its keys. So every replica of a region may be damaged at once, in different places.
4. The damaged segments are removed only when the new ones are complete. A crash before that starts over.

A repaired replica counts as before, unless the end of its log was damaged and it cannot show, by the rejoin marker, that it lost nothing acknowledged. It is then behind. So is one that gives up a gap which a leader, or a proven half of a region without a leader, cannot fill. Otherwise, if no peer has a missing committed entry, the replica keeps its files, stays out, and names the entries in `waiting_for`.

A repair that leaves the replica behind keeps the damaged segments as `retained-*`. The rejoin removes them if the new log has the entry that is [recorded beside the key](../docs/operators/disk-faults.md), and no recovery or election after a power loss follows that entry. Otherwise they may be the only copy of some blocks. The replica then creates `retained-permanently`, reports that in `last_damage`, and never removes them. `backup create --from-disk` reads them. Remove `retained-*` yourself once `zledger audit verify-receipt` has accepted the banks' receipts against the running region.

A gap lasts until the next known start of a record, which is at most the end of the write batch. The repair needs free space for a second copy of the segments from the first damaged one on. Its scan, and a rebuild of derived data, take time in proportion to the history.

## What the scrub derives again

Each replica verifies the checksums of its log, derived files, index, snapshot, mirror and identity in the background. It also hashes every block's events again, and compares the result with the header chain and the header tree. It reads [`scrub_bytes_per_second`](../docs/operators/configuration.md), or as much more as a pass needs to end within five days. Hashing a block is charged as 2.5 KiB, plus 64 bytes per event. A pass begins 10 s after the previous one. Its position is stored after each 64 KiB, so a restart continues it, and the next pass then follows at once. The scrub yields to snapshots, index merges and, [for a limited time](../docs/contributors/storage.md), a drain. It reads through the page cache, so it sees damage on the device only once the pages are evicted.

Valid checksums do not show foreign or edited bytes inside a file, so each pass also derives these again. A difference is damage, and the derived data is rebuilt. Of [archived](../docs/operators/archive.md) blocks, a pass takes a sixteenth.

| Data | From |
|---|---|
| The id index, with its filters | The verified blocks, through a keyed sum over all pairs |
| The activity index with its search tree and flow tables, the resolutions of holds and the received outcomes | The verified blocks |
| Channel batches, checkpoints and the nodes of their trees | The roots |
| The snapshot of a region's only voter, once after each start | An execution of the whole log, which needs the memory of the accounts a second time. If the blocks get other results, the replica is quarantined |

Until a pass reaches a deliberate edit, the replica can pay a resend again or misstate a statement. After such a finding, [replay the region](../docs/auditors/auditing.md), which reports an id that was used twice.
