# Bug 133: distinct payments were rejected after a flagged one

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** After a flagged payment with `InstrId` 1, each payment of that amount and `InstrId` was
`AM05`, whatever its creditor was.

**Cause.** The fix of bug 15 took any shared id as evidence of an overtaken original. Senders number
`InstrId` within a message.

**Fix.** `InstrId` counts only together with the content. If only one of the two has an
`EndToEndId`, the payment is `PDNG` `NARR`, or distinct if its UETR or `TxId` contradicts too.

**Test.** `resends::a_payment_that_shares_only_the_instruction_id_of_a_flagged_one_settles` failed
without the fix.
