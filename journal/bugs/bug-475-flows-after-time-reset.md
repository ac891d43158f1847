# Bug 475: flow reports called a period final wrongly after a time reset

**Found by** a model tester of the record.

**How it showed.** `sg` recorded two holds an hour ahead, and its time was reset. `reconcile --require-final` exited 0 with one of them open.
The destination called a period final without the other's credit, and also a period that had not ended.

**Cause.** A channel learned of a reset only from its next hold. Until then, the old holds counted at their future second, and the destination
took one of them for proof that the period had ended.

**Fix.** Both sides must give a hold the same period, and a channel batch records no epoch.

| Option | Verdict |
|---|---|
| The time of the reset's block, as in statements | Only the source knows it |
| The first head of the new epoch that the destination records | The source does not know which that was |
| A marker in the channel | A new format, which helps no ledger that was already reset |
| No final period until the next hold | Waits for good on an unused channel |
| **The source's head in the first checkpoint with the new epoch** | Chosen. Both sides store it, and it has the count of holds and a time |

The holds before that head count no later than at its time. A channel is not final until that checkpoint exists, and until those holds have
ended at the source and are decided at the destination. A destination also needs a head of the source from after the period.

**Tests.** `future_dated_holds_count_at_the_reset_before_the_channel_has_another_hold`. The model of `both_sides_report_any_period_exactly`
now has a checkpoint after each reset, and expects the stricter finality.

**Cost.** A report bisects the checkpoints once for each reset. After a reset, earlier periods are not final either until the checkpoint
and those holds' endings, which an outage delays. On a ledger that release 0.4 reset, future-dated holds can move to an earlier period, once.

**Sibling.** Listings selected by booking time and showed the recorded time, so a period had items outside it. They now show the booking time,
except for the audit trail (`listing_shows_the_booking_time_by_which_it_selects`).
