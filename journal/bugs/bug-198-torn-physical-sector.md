# A power cut that destroys a physical sector damages acknowledged entries

**Found by** a review of the [assumptions about the disk](../library-assumptions.md). It was reproduced on
`MemoryDisk` and by overwriting files, not on a device.

**Symptom.** The last 4 KiB of the log become garbage, as on a device without power-loss protection that is
interrupted while it rewrites a physical sector. If every voter was hit, all reported damage and waited, and the
transfers in those sectors were on no disk.

**Cause.** A batch continues in the sector in which the previous one ended. The fault model took a write to
harm no other 512-byte sector.

**Fix.** Each batch is also written to one of two slots at the end of the active segment's file, with the earlier
bytes of its first physical sector. One sync covers both writes. A start restores the stream from the latest
complete copy. [docs/contributors/storage.md](../../docs/contributors/storage.md#the-copy-of-the-logs-end) has the format.

| Design | Verdict |
|---|---|
| Pad each batch to 4 KiB | 3.5 GB a day at 10 syncs a second, in a log that is never compacted. A destroyed write still looks like damage |
| Copy the last physical sector to another file | A second sync in every commit, and a file that can be stale or foreign |
| Copy only the last physical sector, in the same file and sync | A complete copy does not show that the batch's earlier sectors were written, so their destruction looks like damage |
| Slots after the header | A new segment format, which would end the way back to an earlier release before an activation |
| **Copy the whole batch, to slots at the end of the same file** | Chosen. The slots are valid sectors without payload, which earlier releases erase as a torn tail |

A batch is acknowledged only after its copy is durable. So if both slots are entirely valid, garbage after the
latest complete copy was never acknowledged. If a batch *and* a slot are destroyed, no order of writes within one
sync tells that from later damage to both. Every earlier batch is then restored, and the replica is behind. If
that hits too many voters, nothing is lost, but the region waits for attestations.

**Siblings.**

| Write | Result |
|---|---|
| The term and the vote | They are in the batch |
| A start rewrites the last batch, and sometimes the header, which shares a physical sector with the first entries | It first makes a copy of both durable. The header is no longer written at every start |
| The truncation that removes the slots would rewrite a partial block | The seal is padded to 4 KiB |
| `region-time` was overwritten in place, so a power cut could erase a contradiction of the clocks | It is replaced by a rename |
| The first `commit-index` had no sync of its directory | It has one |
| `commit-index` is overwritten in place | Unchanged. It matters only if the log is rolled back too, and the latest snapshot remains as a bound |
| The identity | Two files, synced one after the other |
| Derived files | Damage is detected, and they are rebuilt from the log |
| A repair corrects a flipped bit in place | Unchanged. Destroying that sector takes a second fault, and peers have the entries |
| The files that clients append to: receipts and an export | Unchanged. The ledger can supply their contents again |

**Tests.** `devices::destroyed_physical_sector_of_every_voter_loses_nothing`, which was expected to fail before,
and `power_cut_that_destroys_every_unsynced_sector_of_every_voter_loses_nothing`. The storage crate's
`destroyed_sectors` module. With real processes,
`destroyed_last_physical_sector_of_every_voter_needs_no_operator`. That one was later run without `restore_tail`, and
failed: no replica was ready in time. It passes if only the start omits the call, because the repair makes it too. One power loss in eight of the simulator
destroys a physical sector in each file that has unsynced writes.

**Cost.** A commit has two writes instead of one, and still one sync. The copy has the batch's size plus 2 KiB on
average. A batch above the slot size (256 KiB, and 64 or 128 KiB in the first two segments) takes two syncs, and
a change of segment 3 or 4 instead of one. The slots take 512 KiB for each replica, and the padding less than
4 KiB for each segment.

`storage_benchmark sync` runs 21 logs on one ext4 disk. These are the ranges of three alternating runs with
zero-filled segments, on a 32-core machine with a load average of 64 to 98. Times are in ms for one commit.

| Batch of each log | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| 500 B at 500/s | 0.52-0.73 | 1.03-1.08 | 2.9-4.5 | 3.7-6.0 |
| 4 kB at 500/s | 0.85-0.95 | 1.56-1.74 | 5.3-7.5 | 5.3-5.9 |
| 40 kB, saturated | 2.6-2.9 | 3.5-4.0 | 8.5-9.5 | 9.6-11.0 |
