# Bug 252 (open): enlarging a segment copies its whole stream into the slots

**Found by** an independent reading of the log's recovery.

**How it shows.** A start that enlarges the active segment, as after a torn seal or a repair, makes both slots as
large as the stream. A segment of 2 MiB with 600 KB of entries took 5 MiB. No data is lost, and sealing frees the space.

**Cause.** The new size goes into the header, which shares a physical sector with the start of the stream. A slot holds
one contiguous range, so it must hold everything from there.

**No fix was tried.** Keeping the old size would hide a truncation of the batch that exceeds it.

**Test.** `enlarging_a_segment_keeps_its_slots_small` in `storage` is expected to fail.
