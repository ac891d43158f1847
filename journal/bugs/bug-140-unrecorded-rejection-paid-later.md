# Bug 140: a payment was `AM05`, and paid later

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A corrected payment was `AM05` when it was resent alone, and was paid when the whole
message followed.

**Cause.** Alone, it had the transfer id of another payment. That rejection had no record, and
depended on its index.

**Fix.** The rejection is recorded under an id that is independent of the index. Settling it under
an unused id was the alternative, but it can also be an amended resend, for which `AM05` is
promised, and earlier releases answer `AM05`.

**Test.** `resends::a_payment_that_is_rejected_for_its_index_stays_rejected` failed without the fix.

**Cost.** One more rejected transfer in the feed. An `AM05` of an earlier release left no record,
and cannot be made final.

**For checkers.** Such a rejection has its original's `EndToEndId`, and `rejection_code` `AM05`. A checker that
finds a derived id by `EndToEndId` must attribute the amended resend to that record.
