# Bug 271: after transient read errors, the repair removed an intact log

**Found by** an independent test of storage faults.

**How it showed.** Reads of the log failed with `EIO` for 2 s on every replica of a region, or on its only voter. Each
replica repaired its log to an empty one and removed the originals. All 200 acknowledged transfers were gone, also for
`backup create --from-disk`.

**Cause.** An unreadable sector counted as destroyed. With no intact entry after it, the repair was complete at once, and
removed the damaged segments although no peer had supplied anything.

**Fix.**

- A repair that may drop entries keeps the segments that it replaced, as `retained-*`. A backup from the disk and a
  restore's check of the host read them. They are removed at the rejoin, and only if the log then reaches `commit-index`,
  so a false attestation does not remove them.
- A repair that waits repeats the last failed read every second, and starts over once it succeeds. With an unreadable end
  it waits for a leader, for at most 60 s. So a shorter fault needs no operator.

A start does not return to retained segments by itself. The replica may have voted or been attested since, and its marker
says that it is behind, so that would need a second kind of proof in consensus. After a longer fault, the region is
restored from its disks.

**The same mistake elsewhere.**

- Two unreadable identity files were created again without their quarantine, and the replica could then replace the only
  copy of a history. A quarantine now also creates the empty file `quarantined`, whose name needs no read of a file.
- If both the end of the stream and the newer slot were unreadable, the start overwrote both. It now leaves the slots to
  the repair, which retains them.
- A slot that failed one read and passed the next made the older copy count as the latest, and an unreadable part of the
  last batch as unacknowledged. The proof now uses one read of the slots.
- Derived files, snapshots and mirrors can be computed again. Backups, exports, keys and listings remove nothing after a
  failed read.

**Still open.** A slot holds only the last physical sector of a batch that exceeds it. If that batch's first physical
sector and the newer slot are unreadable while the older slot is readable, the start writes the older copy over that
sector. The replica is then behind, so the batch is lost only if no peer has it. Leaving the sector alone would lose the
earlier batches in it when a power cut did destroy both. A fix must apply the older copy in memory during the repair, and
was not attempted then. [It was built later](../storage-faults.md#an-unreadable-sector-is-unknown-not-lost), and the 60 s limit removed.

**Tests.** `transient_read_errors_in_every_log_need_no_operator`,
`log_that_no_peer_has_replaced_survives_long_read_errors_and_a_false_attestation` and
`quarantine_survives_read_errors_in_both_identity_files` in `storage_faults`;
`unreadable_segments_are_retained_despite_crashes_and_later_repairs` and
`transient_read_errors_in_the_last_batch_and_its_copy_lose_nothing` in `storage`;
`blocks_that_a_repair_could_not_read_are_copied_from_the_retained_segments` in `zledger-backup`.
`unreadable_log_of_a_minority_is_replaced_at_once_and_then_removed` covers the ordinary case.

**Cost.** The second copy of the repaired segments stays until the rejoin. Without a leader, a replica whose log's end is
permanently unreadable can be attested 60 s later than before.
