# Bug 135: an original was paid after a resend that replaced its id

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A flagged resend with another UETR or `TxId` and another `MsgId` arrived first, and
both were paid.

**Cause.** Equal content outweighed a replaced id only if the flagged payment came second.

**Fix.** The unflagged payment is `PDNG` `NARR`: it is the original, or the next of a series. A
later settlement date makes it distinct.

**Test.** `resends::an_original_is_not_paid_after_a_resend_that_replaced_its_id` failed without the
fix.

**Cost.** After a flagged payment, an undated series of equal payments needs new `EndToEndId`s. One
payment of `distinct_payments_settle_although_they_share_ids` was this case, and now has another
creditor.
