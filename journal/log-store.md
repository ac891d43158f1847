# Log store

## Problem

21 replicas share one ext4 disk, and every acknowledgement waits for a log sync, so the tail of `fdatasync` is the product's p99. The log is also the only copy of history on a replica. It must tell a torn tail from corruption: `raft-engine` had taken 512 zeroed bytes in mid-log for a torn tail and dropped 52 of 100 synced entries.

All figures are from a 32-core VM that ran compile jobs at the same time (load average 5 to 22). Compare only figures of the same round.

## How to write a segment

A C probe ran 21 threads, each with its own file and a target of 1,500 writes and syncs per second (1,000 for 40 kB), for 1.5 s. The files were prepared beforehand. The disk was saturated in every case.

| Method | 512 B: p99 in ms, three rounds | 40 kB: syncs/s, p99 in ms | `write_bytes` per 512 B sync |
|---|---|---|---|
| Append | 3.0, 4.9, 5.2 | 10,700, 3.8 | 4 KiB |
| `fallocate` | 1.6, 2.4, 4.2 | 8,500, 5.3 | 4 KiB |
| Zero-filled in 1 MiB writes | 1.4, 2.6, 5.4 | 18,800, 2.3 | 1 MiB |
| Zero-filled in 4 KiB writes | 1.5, 2.5, 5.5 | 18,000, 2.1 | 4 KiB |
| Zero-filled, `O_DIRECT` | 1.6, 2.8, 4.5 | 20,000, 2.0 | 4 KiB |
| `fallocate`, `O_DIRECT` | 2.5, 2.7, 4.7 | 11,400, 3.6 | 4 KiB |
| Zero-filled, `O_DIRECT` and `O_DSYNC` | 2.5, 4.0, 3.3 | | 4 KiB |

- Zero-filling doubles the rate when each sync touches new blocks. With 512 B, seven of eight syncs stay in a block that is already written, and the difference is within the noise.
- Large zero writes create large folios, and the kernel then charges 1 MiB of dirty data for each 512 B write. Latency did not change, so this appears to be accounting and not device traffic. It would still distort I/O statistics and dirty throttling, so zeros are written 4 KiB at a time.
- `O_DIRECT` did not win beyond the noise. It would take recent entries out of the page cache, where lookups and catch-up read them. A later probe below saturation reversed this: see [direct-writes.md](direct-writes.md).

## The cost of the zeros

The probe leaves out the cost of filling. The real log (`storage_benchmark sync`, 21 logs) includes it.

The first preallocator filled the next segment as soon as it existed, at 256 KiB per 4 ms. The guess was that this is gentle. It was wrong: replicas of the same history change segments together, and the p99 was worse than with no filling at all (one round).

| Load per log | p99, `fallocate` only | p99, eager fill |
|---|---|---|
| 500 B at 500/s | 1.1 ms | 4.0 ms |
| 4 kB at 500/s | 4.0 ms | 5.6 ms |
| 40 kB, saturated | 10.2 ms | 7.7 ms |

Now the filling follows the writer: the next segment is complete when 90% of the active one is used. Three alternating rounds, p50 / p99 in ms:

| Load per log | `fallocate` only | Paced fill |
|---|---|---|
| 500 B at 500/s | 0.77 / 2.9, 0.44 / 1.8, 1.35 / 4.6 | 0.60 / 2.7, 0.53 / 1.3, 1.09 / 4.0 |
| 4 kB at 500/s | 2.08 / 6.6, 1.21 / 4.5, 1.84 / 6.5 | 0.70 / 4.1, 0.67 / 3.3, 1.08 / 4.7 |
| 40 kB, saturated | 1.87 / 5.5, 1.96 / 5.4, 2.18 / 6.0 | 1.75 / 5.5, 1.86 / 5.4, 2.03 / 5.0 |

The 500 B rounds are too short for a fill step to become due, so they show a segment that is already filled. At saturation the zeros cost what they save. Steps of 64 KiB gained about as much at 4 kB and lost at saturation (p99 8.1 against 6.5 ms, and 5.0 against 4.4 ms), so steps are 256 KiB.

Chosen: writes into segments that are zero-filled at the writer's pace. Never calling the preallocator gives the `fallocate` design. Neither design reached 1,000 syncs/s of 40 kB on each of 21 logs: both saturate near 500, so 40 MB/s per replica needs batches of 80 kB or more.

## A reserve for the replay

Filling at the writer's pace doubles the bytes of a burst, and during a drain the device's time sets the local p99 ([replay-pacing.md](replay-pacing.md#the-disk-not-the-cpu), which has the figures).

| Option | Verdict |
|---|---|
| No zeros during a replay | Every sync then converts extents, which the probe above shows to halve the rate |
| A fixed reserve on every replica | 5 GB of zeros at the start of any local cluster. Rejected by reasoning |
| **36 bytes for each hold that this region buffers, up to 256 MiB** | Chosen. It costs 16 kB/s during a real outage, and nothing otherwise |

A region cannot know what its peers buffer, so it assumes the same as its own. If they buffer more, the filling follows the writer again once the reserve is used. The reserve consists of ordinary spare segments, which recovery already checked and removed, so no format changed. It now applies only with `shared_host`: [replay-pacing.md](replay-pacing.md#tuning-for-a-shared-host).

### A budget for the zeros

Once the reserve was used, the filling followed the drain again, and any debt was paid at 50 MB/s on every replica. The probe of the next section, with batches of 60 kB that are written once, two runs:

| Space | p50, us | p99, us |
|---|---|---|
| Filled beforehand | 1,063; 1,115 | 5,770; 7,107 |
| Only allocated | 1,455; 1,497 | 7,556; 7,670 |
| Filled at the writer's pace | 1,529; 1,759 | 9,047; 10,078 |

So the reserve is worth more than any choice after it, and without one the zeros cost more than they save. With `shared_host`:

- A token bucket gets 1 MB/s, and 3 bytes for each appended byte outside a drain. A drain empties it. Stopping altogether was rejected by reasoning: a drain on a narrow link lasts for weeks, and appends under 1 MB/s. A first version capped the bucket at 4 MiB, which would have lost the tokens of a backlog that grows faster than the steps.
- The reserve is multiplied by the ratio of the holds that a peer has sent to those that it has received, if that is above 1. A region that buffers nothing still reserves nothing.
- Its limit is 1 GiB, and a quarter of the free space. The old limit came from the start, which read every spare segment. It now reads two, and of the others the length and the first 256 KiB.

A dedicated host still fills at the writer's pace. With one log on the device, the probe showed no difference between the last two rows.

## Writing a slice once

Since [bug 198](bugs/bug-198-torn-physical-sector.md), each batch was also copied to a slot. A drained transfer cost a follower 84 written bytes, of which about 20 were not log.

**One write and one sync cannot keep the guarantee.** A batch with a hole is then the same on disk whether a power loss tore it or it was zeroed after its acknowledgement. The acknowledgement needs either a second copy, or a record that is written after the batch is durable.

A C probe ran three quorums of four logs on one virtual disk, with the variants in alternating windows of 50 to 60 ms, at load averages of 80 to 270. W is a direct write and F a sync. The p50 of a quorum's round, in us, in two runs:

| Batch of 60 kB | p50 | Verdict |
|---|---|---|
| W, W of a copy, F | 903; 1,103 | Before |
| The same, with both writes in one `io_submit` | 875; 1,022 | The device takes one request at a time |
| **W, F, W of the last physical sector, F** | 746; 937 | Chosen. It is the path of a batch that exceeds a slot, so no format and no recovery changes |
| The same with `RWF_DSYNC` | -; 924 | No gain without FUA |
| W, W of the local block, F, and at once W, F for the slice | -; 1,087 | The local block is acknowledged earlier, but the next round starts later |
| W, W of the local block, F; the next round confirms the slice | 672; 816 | Not built |

The last row was the plan, and is 75 to 120 us faster at the disk. But the slice then commits together with the next round's local block, which then waits for the slice's whole execution. Today that execution overlaps the next commit. A slice of 2,000 transfers executes in 2.5 ms now, and in 150 us at the goal, so local transfers would lose more than the sync saves. It would also need partial acknowledgements in consensus, and a slice that ends at a physical sector: otherwise a power loss in the next round destroys bytes that a slot calls durable and has no copy of. Parity sectors were rejected too, because more holes than parity would count as a tear.

At 24 kB a copy and a second sync took the same time (728 and 727 us). Where a sync takes milliseconds, the copy stays cheaper. So the limit is 128 bytes for each microsecond of the shortest commit since the start, and at least 24 KiB.

The price: later damage to the middle of a large last batch is reported and repaired from peers, like that of any earlier batch, instead of being restored from the slot.

| Change | Gain by itself |
|---|---|
| The limit | `drain-cost.toml`, both builds at once: written bytes per transfer from 84 to 64 on a follower, and from 88 to 74 on the leader. Many of its rounds were under the limit. A batch of 60 kB writes 64 kB instead of 125 |
| Sectors encoded in place, in a reused aligned buffer | `storage_benchmark rounds`, with the change below and both builds at once: 7 to 11% of the CPU time of a 60 kB commit. Before, `memmove` was 14% of the profile, CRC-32 13% and the kernel 62% |
| Slots of 32 instead of 256 KiB at that limit | The commit that changes segments, in 12 logs at once: from 7.4 and 8.4 ms to 3.9 and 4.0, against 1.3 for any other. A drain has one for each 32 MiB |
| [Small batches through the page cache](direct-writes.md#small-commits) | A fifth of a small commit's time |

All of them together, with the faster pacer and its larger rounds, on a follower in `drain-cost.toml`:

| Runs | Written B, before | After | Drain in s, before | After |
|---|---|---|---|---|
| Five of each, alternating, at a load average of 31 to 47 | 61 to 68 | 40 to 43 | 1.7, 2.0, 2.0, 1.8, 2.0 | 1.9, 1.8, 1.7, 1.5, 1.9 |
| Six pairs, both builds at once, at a load average above 70 | 64 to 72 | 39 to 49 | 2.3, 2.7, 2.6, 2.4, 3.7, 2.4 | 2.9, 3.3, 3.3, 2.5, 4.8, 2.1 |

In the first row, the log's thread took 40 to 48 ns per transfer before, and 35 to 49 after. The second row's times were not explained. A sync may wait for a scheduler tick on an overloaded host: one probe saw 3.7 ms for each. Also, the gain needs a busy device. For a single log, 120 kB took 761 us with the second sync and 653 with the copy. In the 12 s after those drains, a follower wrote 39 to 66 B against 41 to 46, probably the deferred zeros.

## Torn or corrupt

These options were compared by reasoning, and only the last was built.

- **A checksum per batch, and a search for a later valid batch after a bad one.** A flipped bit in the last batch looks like a tear, and a payload can contain bytes that look like a batch.
- **A checksum per sector, with batches padded to sectors.** Exact, but 600,000 batches waste about 150 MB.
- **A checksum per sector, and each batch rewrites the last partial sector.** 2% overhead. A tear leaves only valid or zero sectors, so anything else is corruption. Each sector names the stream length that was synced before it, which proves an earlier gap to be corruption.

Rewriting a sector has one trap: a concurrent `pread` can see half of the update and report false corruption. Readers therefore take that sector from memory.

Recovery also rewrites the last batch. After a failed sync and a process restart, the batch can be readable from clean pages that never reached the disk.

## Changing segments and finding entries

With a header that names its first index, a new segment needs several syncs on the write path. Instead the successor exists in advance under its sequence number, the seal travels with the last batch, and an unsynced rename adds the first index to the name. The directory is then the catalog: opening 1 GB takes 14-21 ms, and memory grows by 16 bytes per segment. A seal holds one span per 16 KiB or term, so a random read is one `pread` (7 us) and `get_term` reads no entry.

## Checking the tests

Five bugs were planted one at a time, and each failed a test: no erasing of a torn tail, no comparison with the durable offset, no sync in recovery, no directory sync before an index manifest, and none after creating a derived file. The first was caught only by its dedicated test, not by the 7,500 random crashes.
