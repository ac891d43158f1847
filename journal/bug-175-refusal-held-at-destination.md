# Bug 175: a destination reports a refusal as held after its stopped source has refunded it (open)

**Found by** an independent test of the fix of bug 66.

**How it shows.** A region refuses a transfer, an alarm stops the source, and the source refunds the hold by
the destination's final head. The destination keeps answering `held`.

**Cause.** It learns of a refund from the source's recorded head, and records no head of a stopped region.

**Not fixed yet.** It needs a statement of the source that the destination can record without accepting
its head. The source's answer is right, and no money is affected.

**Expected failure.** `closure::destination_records_that_a_stopped_source_has_ended_a_hold`.
