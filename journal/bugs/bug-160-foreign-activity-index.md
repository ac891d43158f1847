# A foreign activity index gave wrong statements

**Found by** an independent test of the storage fixes.

**Symptom.** With the activity index of an earlier cluster, a replica answered with wrong opening and
closing balances. The files were copied while it ran, or while it was stopped for its upgrade.

**Cause.** Fingerprints were compared only at a start, and a snapshot of release 0.1 or 0.2 has none.

**Fix.** The header of every append-only derived file has a tag of its data directory, in a field that
earlier releases ignore. Each read from the disk compares the header. A salt in the checksums would
have protected only ledgers at protocol version 3.

Without a fingerprint, the start derives the index's last leaf from the blocks again, and compares the
last node of each higher level with its children. An index that differs is built again. Doing that at
every upgrade was simpler, but would have left a large ledger without feeds meanwhile.

**Tests.** `derived::open_file_that_another_owners_overwrites_is_corrupt` and
`compatibility::foreign_activity_index_beside_a_snapshot_without_a_fingerprint_is_not_used`. The
compatibility test now allows a derived file's header to change, and still requires the rest.
The script that found the bug expects an answer directly after its copy. That read now gets 503, and a
retry gets the right balances.

**Second fix.** Foreign bytes under a file's own header were not found, and beside a snapshot of an earlier
release the channel and checkpoint files were not compared at the start. A wrong hold parcel would have been
released or refunded.

- Every start compares the roots of the header, checkpoint, hold and outcome trees with those in the ledger's
  state. Without a fingerprint it also compares the last item of each such file.
- Every read of a parcel or a checkpoint proves it against that root.
- The scrub hashes every record and tree node again, and derives the resolutions, the received outcomes and the
  [activity index](bug-009-foreign-derived-files.md) from the blocks.

The tests are `foreign_bytes_in_the_middle_of_a_channel_file_are_rebuilt`,
`foreign_bytes_in_the_middle_of_the_activity_index_are_rebuilt` and
`foreign_channel_files_beside_a_snapshot_without_a_fingerprint_are_not_used`.

**Cost and limits.** One more read of 32 bytes for each read of a derived file, and a hash and an inclusion
proof for each read of a parcel or a checkpoint. Neither was timed. Foreign bytes in the middle of the activity
index can misstate a statement until the scrub reaches them.
