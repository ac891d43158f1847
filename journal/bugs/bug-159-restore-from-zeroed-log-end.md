# A restore took a zeroed log end for a short log

**Found by** an independent test of the backup and storage fixes.

**Symptom.** The only surviving disk had zeros over its last 20 transfers. Every step of the region's
restore exited with 0, and the transfers were gone.

**Cause.** Zeros look like sectors that were never written. A replica's start compares the log with
`commit-index`, but the scan of a surviving disk read only the log.

**Fix.** The scan reports a damaged end if `commit-index` or a snapshot is beyond the log. The snapshot
covers directories of earlier releases. A sibling: a start that found the loss reset `commit-index`,
and so erased the evidence before any restore. The file now stays unchanged until the replica has
caught up.

**Test.** `backup::surviving_disks::zeroed_end_of_a_surviving_log_is_reported`.

**Cost and limits.** Such a host needs `--accept-rollback`. Zeros over only the blocks after the last
stored commit index stay undetectable, as they are for a start.
