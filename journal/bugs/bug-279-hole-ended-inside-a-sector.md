# The outbox's hole ended inside a sector

**Found by** an independent test of storage, as a lead from reading the code. It was not reproduced on a failing device.

**How it would show.** An unreadable sector at the edge of the outbox's resolved part stops the replica with status 74, although
the outbox is derived data that the replica can rebuild.

**Cause.** The hole began and ended at the offsets of records. A file system zeroes the partial blocks of a hole, for which it must read them.
The error of that read is the error of `fallocate`, which counts as a failed write.

**Fix.** The hole covers only whole sectors of 4 KiB.

**Test.** `discard_changes_only_whole_sectors` in `crates/storage/tests` failed without the fix.

**Cost.** None: a partial block was not freed before either.
