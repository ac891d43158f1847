# A removed file ended the process, and an unreadable one was never repaired

**Found by.** An independent test of disk faults.

**How it showed.** A segment that was removed before its seal, or an index run before its merge,
ended the process for good. With `EUCLEAN` from each read of a run, the leader refused every
transfer and reported no damage.

**Cause.** Only `InvalidData` started a repair, and only `EIO` became that.

**Fix.** An actor's error about a missing or short file is damage, and so is every read error but a
lack of resources. Removing an obsolete file that is already gone succeeds. A segment that cannot be
opened is repaired like a missing one. A denied permission is reported in the status, since a
restart would fail.

**Tests.** `file_that_is_removed_before_its_rename_or_removal_does_not_stop_the_replica` and
`file_that_cannot_be_opened_or_read_is_corrupt`.
