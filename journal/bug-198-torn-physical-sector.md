# A power cut that destroys a physical sector damages acknowledged entries

**Found by** a review of the [assumptions about the disk](library-assumptions.md). It was reproduced on
`MemoryDisk`, not on a device.

**Symptom.** The last 4 KiB of the log become garbage, as on a device without power-loss protection that is
interrupted while it rewrites a physical sector. If that hits one replica of three, it is behind, and nothing is lost. If every
voter is hit, all report damage and wait, and the transfers in those sectors are on no disk.

**Cause.** A batch continues in the sector in which the previous one ended. The fault model takes a write to
harm no other 512-byte sector.

**Not fixed.** Two designs were worked out, and neither was built:

| Design | Cost |
|---|---|
| Pad each batch to 4 KiB with repeated commit records, which every release reads | The log is never compacted, and each sync would take at least 4 KiB: 3.5 GB a day at 10 syncs a second, and about 40 times the size of a single transfer's batch |
| Copy the last physical sector to one of two slots in another file | A second sync in every commit. It must follow the first: otherwise a recovery cannot tell a destroyed write from later damage to an acknowledged batch, and would drop that batch silently |

Neither can be limited to the devices that need it. A device reports its physical sector size, but not whether it
is safe in a power cut, and virtual disks commonly report 4 KiB. Both would trade a detected fault of every voter at once
for a cost in each commit.

**Tests.** `devices::destroyed_physical_sector_of_a_minority_loses_nothing`.
`destroyed_physical_sector_of_every_voter_loses_nothing` is expected to fail, after it has checked that each
replica reports damage.
