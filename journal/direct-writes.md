# Direct writes

## Problem

With a baseline p99 of 4 ms, the outage, after and rejoin phases of the reference scenario had p99
values of 8 to 10.7 ms although no replay ran. The p99 of a log sync rose from 1.1 to 2.1 ms whenever
snapshots and index merges were written, and a commit waits for the slowest of four syncs.

## The probe

A C program imitates the disk load of 21 replicas: 12 logs sync 870 times a second, and 9 logs sync
ten times as much data 100 times a second. Each of 21 further threads writes a new file in the
background. Two runs of 2 s on an idle 32-core virtual machine. The first run had to fault its page
cache in from the host, and the second reused those pages.

| Log write | Background writes of each replica | Sync p99, ms |
|---|---|---|
| 300 B, buffered | None | 1.12, 0.82 |
| 300 B, direct | None | 1.15, 0.78 |
| 300 B, buffered | 8 MiB/s, buffered, synced every 256 KiB | 1.87, 1.21 |
| 300 B, buffered | The same at 2 MiB/s | 1.72, 0.90 |
| 300 B, buffered | 8 MiB/s, synced every 1 MiB | 3.74, 1.43 |
| 300 B, buffered | 8 MiB/s, `sync_file_range` | 1.92, 1.04 |
| 300 B, buffered | 8 MiB/s, direct, synced every 256 KiB | 1.22, 1.12 |
| 12 kB, buffered | None | 1.54, 1.72 |
| 12 kB, direct | None | 1.17, 0.96 |
| 12 kB, buffered | 18 MiB/s, buffered and synced: zero-filling during a replay | 2.39, 1.78 |
| 12 kB, direct | 18 MiB/s, direct | 1.29, 1.04 |

The device's cost is per request and per fresh page, hardly per byte. A quarter of the budget helps
less than direct writes at the full budget. [log-store.md](log-store.md) had found no gain from
`O_DIRECT`, but it measured a saturated disk, where only the request rate matters.

## Choice

The log, its zero-filling and the snapshots are written with `O_DIRECT` where `statx` reports that
single sectors can be, and buffered elsewhere. Their reads stay buffered, without read-ahead, which
was 8 MiB on the test machine. The gain was measured by itself only in the probe.

## Small commits

The [copy of the log's end](bugs/bug-198-torn-physical-sector.md) made a commit two direct writes, one after the other.
The probe of [log-store.md](log-store.md#writing-a-slice-once) wrote 1 kB and a copy of 2.5 kB. The p50 and
p99 of a quorum's round, in us, in three runs:

| Writes before the sync | p50 | p99 | Verdict |
|---|---|---|---|
| Direct, serial | 492; 534; 585 | 3,309; 5,408; 5,654 | Before |
| Direct, in one `io_submit` | 455; 499; 534 | 3,000; 3,883; 4,511 | Less gain, and it needs `unsafe` |
| Only the slot buffered | -; 567; 585 | -; 4,134; 5,360 | Still serial |
| **Both buffered** | 381; 442; 468 | 885; 4,251; 4,188 | Chosen, up to 4 KiB. The sync submits both |
| One write of two copies to a slot, and the stream later | 296; -; - | 1,060; -; - | A truncation of the slots would lose acknowledged batches unnoticed |

A buffered write of part of an uncached page first reads it, so these cover whole pages. The kernel therefore
counts about 9 kB for a small commit instead of 4. They are the same physical sectors as before. At 8 kB buffering
still gained 14 to 18%, but took 6 to 8 us more CPU time, and the first probe had found a worse p99 at 12 kB.

## What failed

- **Direct writes for the id index.** A filter's false positive reads a data page, and a new run's
  filter is loaded by the first lookups. Both became disk reads on a request's path. Runs are buffered
  again, and their merges wait for the end of a replay.
- **The activity indexer** had read the log from the page cache. It now read 400 MB/s from the disk
  after a drain, on 5 cores for 21 replicas. Its work now counts as the 32 bytes that it reads for an
  event instead of 4.
- **Freeing the outbox at once.** On a file system mounted with `discard`, 200 MB cost the device
  33 ms, and 21 replicas did it together. It now proceeds at 2 MiB/s, when nothing else is due.

## Cost

A block that has left the replica's own cache is read from the disk once.

Merged index runs and old snapshots are still deleted whole. After a drain, 21 replicas made one device
discard 60 to 120 MB/s, while local p99 was 6 to 9 ms; whether that is the cause was not tested.
Truncating a deleted file in steps was not built, because it must first wait for the file's last reader.
