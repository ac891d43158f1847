# A stale or foreign file hid settled transfers

**Found by.** An independent test of disk faults.

**How it showed.** With an `identity` from before a format, or a peer's index run, a replica
answered 404 for a settled transfer, and its resend was paid again.

**Cause.** A checksum covered a position in a file, but nothing tied the file to the chain or to the
secret of the id index. A key that the index lacks is no error.

**Fix.** Each derived file is named by a fingerprint in the file above it, up to the log
(docs/storage.md, Fingerprints), and a mismatch takes the usual path of a rebuild. The index of an
earlier release has none, so it is filled again from the verified blocks; the snapshot stays.
Siblings:

- A stale first identity copy ended a quarantine. The findings of both copies now hold.
- Snapshots and append-only files of an earlier cluster were used, or got an intact log quarantined.
- The scrub's stored position was trusted. It is now compared with the header tree.

A random salt in every checksum was simpler, but release 0.2.0 would report such files as damaged
after a rollback of the binary. The fingerprints are therefore in bytes that it ignores, and pages
get the salt only from protocol version 3 on.

**Tests.** `storage_faults::foreign_files`. The compatibility test no longer requires that the index
files of a release are kept; it still requires its snapshot, its answers and no finding.

**Deliberate edits.** An index page with a recomputed checksum hid a transfer for ever, and the same held
for the activity index. No value in the directory can show that, but the blocks can, because a certified head
covers them. The scrub now derives both indexes again (docs/storage.md, Scrub).

- A lookup of each key would cost a random read for each event. So the pass sums a hash of each pair of the
  verified blocks, under a key that is drawn after the start, and subtracts each pair that a scan of the runs
  finds. The scan goes by key, so merges and restarts do not disturb it, and it checks that the filter and the
  directory lead to each pair.
- Each segment and leaf of the activity index is indexed again, and each higher node is merged again.

The tests are `index_page_with_a_forged_checksum_hides_no_transfer`, which is no longer expected to fail, and
`verification_finds_edits_with_valid_checksums_in_every_file`. This is detection: until the pass reaches the
edit, a resend can be paid again, which the auditor's replay then reports. Prevention would need a second
replica's lookup for every write, or the whole history's hashing before the first answer.

**Cost and limits.** One pass over the history at the upgrade, during which the replica votes but
does not answer. It was not timed on a large history. The scrub reads every block and the id index twice, so a
pass takes up to about twice as long at the same budget; that was not timed either. The mirror's manifest
names its data directory only from protocol version 3 on; its test is
`files_of_an_earlier_cluster_with_the_same_trust_root_are_discarded`.
