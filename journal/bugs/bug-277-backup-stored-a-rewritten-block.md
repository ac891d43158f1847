# A backup stored a rewritten block

**Found by** an independent test of backups.

**How it showed.** A block was rewritten, with valid checksums, on one follower. `backup create` copied it before the scrub
had reached it, and exited with 0, as did each later run. `backup verify` and a restore refused that backup.

**Cause.** `/v1/admin/log` served the log's entries undecoded, without the check of [bug 46](bug-046-feed-from-rewritten-block.md).

**Fix.** The replica verifies the entries of each page as a sequential read does, and also compares each block's time and seal
with its header, as the scrub does, because a restore executes them. It is quarantined instead of answering, and
`backup create` continues with the next replica.

The other readers of the raw log are replication, the log repair and the start. They pass entries to a replica, which answers
nothing until a certified head confirms its execution, and hashes each stored block that it reads. `backup create` from
a stopped replica's disk has no certified head to compare with, and is unchanged.

**Tests.** `page_with_a_rewritten_block_is_refused` failed without the fix. `page_of_an_unchanged_log_starts_at_any_height` is its
control. Both are in `storage_faults::log_pages`.

**Cost.** A replica decodes and hashes each page, of about 1 MiB at most, on the thread that also routes its calls.
