# Bug 138: an edited payment at another index was paid again

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A payment without UETR and `TxId` was resent without its predecessor, and with a new
date or in the region that had received it.

**Cause.** Its record was recognized only by a digest that covers the date and the debit account,
and received records were skipped.

**Fix.** An unclaimed record with its `MsgId`, `EndToEndId` and amount makes it `PDNG` `NARR`,
unless the record is known to be another payment: this region sent it, and it has another
fingerprint and no equal `InstrId`.

**Test.** `resends::an_edited_payment_at_another_index_is_not_paid_again` and
`a_received_payment_at_another_index_is_not_paid_again` failed without the fix.
