# Bug 318: a cancelled hold was credited after a restore

**Found by** a model tester of recoveries.

**How it showed.** In an outage a bank cancelled a hold, and paid again. The region was restored to before the cancellation. Each repeated
cancellation got `too_late`, and the payee received both payments when the link returned.

**Cause.** The epoch's first block forbade cancellations until the destination had confirmed a head, but the link sent its backlog at that same moment.

**Fix.** The holds that were unsent in the base [stay unsent, and are cancelled](../lost-knowledge.md#holds-that-may-have-been-cancelled) after the confirmation.

**Tests.** `cancellations::hold_whose_cancellation_a_restore_has_lost_is_not_credited_beside_its_replacement`, and
`losses::holds_that_the_lost_blocks_may_have_cancelled_are_refunded_and_later_ones_are_sent` with changes of leader.
`restored_region_cancels_nothing_until_the_destination_accepts_its_head` expected its hold to be credited. It now requires the refund, and that nothing was paid.

**Cost.** Holds that nobody cancelled are refunded too, and their banks must pay again under new ids.
