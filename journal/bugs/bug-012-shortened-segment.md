# A truncated or zeroed segment passed as a short log

**Found by.** An independent test of disk faults.

**How it showed.** After a reboot, a region of one voter served without acknowledged transfers.

**Cause.** The first segment and a repaired one were extended after their header had recorded a
minimum length of 512 bytes. The salvage took a segment of zeros without a header for an unused one.

**Fix.** Each start stores the active segment's length in its header, which also corrects existing
logs. A segment with neither a header nor a valid sector is a gap.

Zeros behind an intact header cannot be told from unwritten sectors within the segment. So the
replica now keeps its durable commit index in a file of its own, and is behind if the log ends
before that.

**Tests.** `truncation_of_a_first_or_repaired_segment_loses_the_tail`,
`zeroed_active_segment_loses_the_tail_and_a_zeroed_spare_does_not` and
`zeroed_end_of_the_log_makes_the_replica_behind`.

**Cost and limits.** One more sync at a start, and one every 2 s.

A device with 4 KiB physical sectors that destroys a sector in a power cut takes acknowledged
neighbors of the last batch with it. Garbage or a read error is corruption, and the replica is
behind. Zeros are now detected too, unless they cover only what followed the last sync of the commit
index. That remainder is an undetected rollback: a region with other voters survives it like an old
disk, and a region of one loses those transfers. `zeroed_last_batch_of_the_only_voter_is_detected`
shows it, and is expected to fail. Detecting it needs a second synced write for every batch, which
the same fault could zero as well. Starting each batch in a new 4 KiB sector would avoid the
rewrite, but the log is permanent, and a batch of one transfer would then take about twenty times
its space. Neither was built.
