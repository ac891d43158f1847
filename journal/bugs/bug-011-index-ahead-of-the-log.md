# An id index ahead of the log ignored new transfers

**Found by.** An independent test of disk faults.

**How it showed.** After a region of one replica had lost its active segment, each resend of a new
transfer was paid.

**Cause.** The index skips every height up to its durable one, and a start compared that height only
with the snapshot. The index could also be ahead without any damage, because a block can be executed
before it is durable.

**Fix.** A flush waits until the log is durable up to its height. An index that is ahead is then
always damage, and is rebuilt. One whose height the log has reached again with other blocks fails
its [fingerprint](bug-009-foreign-derived-files.md).

**Tests.** `index_ahead_of_the_log_does_not_pay_a_new_transfer_twice`, and
`derived_files_of_a_shorter_earlier_cluster_are_rebuilt`.
