# Bug 252: enlarging a segment copies its whole stream into the slots

**Found by** an independent reading of the log's recovery.

**How it showed.** A start that enlarged the active segment, after a torn seal or with a larger configured size, made both
slots as large as the stream. A segment of 2 MiB with 600 KB of entries took 5 MiB. No data was lost.

**Cause.** The new size goes into the header, which shares a physical sector with the start of the stream. A slot holds
one contiguous range, so it had to hold everything from there.

**Fix.** A segment is enlarged only while the copy of its end starts in that sector anyway. Any other keeps its size.
That alone would hide the truncation of a batch that exceeds the size after a torn seal, so the start repeats the seal.
The stored format is unchanged.

**Tests.** `enlarging_a_segment_keeps_its_slots_small` and
`start_after_a_torn_seal_keeps_the_slots_small_and_detects_a_truncation` in `storage`.

**Cost.** Such a start creates the next segment, which the first write did before.
