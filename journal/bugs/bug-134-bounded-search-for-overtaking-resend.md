# Bug 134: a bounded search missed an overtaking resend

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A flagged resend of 20 equal amounts overtook its original, of which 11 were paid
again.

**Cause.** Only the newest 9 records of a key were compared, and an unflagged payment then counted
as new.

**Fix.** An incomplete search ends in `PDNG` `NARR`, with or without a flag. Alone, that would let
one flagged payroll block all later ones. So the keys of flagged payments now include the content,
or which ids the payment has, and select only records that can match. For that, version 3 keeps
digests of `MsgId` and of the content, from which the fingerprint follows. Splitting the 8 bytes of
the fingerprint instead would have made collisions between recurring payments likely. A reused
`InstrId`, or a `TxId` beside a UETR, is still searched only among the newest records if a key with
`EndToEndId` covers the payment.

**Test.** `resends::an_overtaken_batch_is_paid_once_and_blocks_no_other_batch` failed without the
fix.

`a_payment_with_too_many_candidates_is_not_paid` covers the bound.

**Cost.** 8 more bytes for each payment that has these fields.
