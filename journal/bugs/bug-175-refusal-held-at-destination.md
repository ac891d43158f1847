# Bug 175: a destination reported a refusal as held after its stopped source had refunded it

**Found by** an independent test of the fix of bug 66.

**How it showed.** A region refused a transfer, an alarm stopped the channel, and the source refunded the hold by
the destination's final head. The destination kept answering `held`, whichever of the two was the stopped one.

**Cause.** It learns of a refund from the source's recorded head, and a stopped channel records no head.

**Fix.** A destination with a refusal asks the source. That answers with a signed final head once it has ended every
hold that it can. The destination records the head as `RecordFinalHead`, and then reports all its refusals on the
channel as refunded. A count would not do, because a rolled-back source reuses sequence numbers.

**What stays.** After an `invalid_head` alarm no head is trusted, so the destination's last answer remains.

**Tests.** `closure::destination_records_that_a_stopped_source_has_ended_a_hold`, and both directions on real
processes in `accepted_rollback`.

**Cost.** One small message every 2 s until the answer.
