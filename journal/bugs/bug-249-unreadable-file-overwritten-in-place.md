# Bug 249: an unreadable sector of a small file stopped the replica for good

**Found by** an independent test of power cuts, on an emulated device that refuses a write to a part of an unreadable
sector.

**How it showed.** A power cut left the sector of `commit-index`, `identity` or `creation-time` unreadable on one
replica. It exited with 74 at every start although its log was intact, and the region waited for that voter.

**Cause.** The files were read as damaged, and then overwritten in place with less than a physical sector. The failed
write counted as a failed disk.

**Fix.** `open_for_overwrite` reads such a file first, and creates it again if that fails. The identity and every hint
file use it. A derived file is also continued inside its last physical sector, so opening it now reads that sector,
and an unreadable one is reported as corruption. The log's end was already rewritten in whole sectors.

**Tests.** `unreadable_file_is_replaced` and `unreadable_copy_is_replaced` in `replica`, and
`unreadable_sector_that_appends_would_change_is_reported_at_the_start` in `storage`. On real processes, all replicas
became ready for each of the three files. The case of a derived file was not run on them.

**Cost.** One cached read for each write of a small file.
