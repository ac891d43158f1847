# Bug 141: a concurrent reordered resend was `AM05` although it was paid

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A message and its reordered resend reached two replicas, and one reply rejected both
payments.

**Cause.** The precondition was skipped if every id was already recorded, so a stale resolution was
reported.

**Fix.** It is skipped only if the records can be the submission's own; a conflict is then `PDNG`
`NARR`. It now also has the key of every transfer id that was searched, so it holds before version
3. A message with nothing new has none.

**Test.** `iso20022::resends::reordered_resend_that_races_with_its_original_is_settled` failed
without the fix.

**Cost.** Up to 258 more keys for a payment without UETR and `TxId`.
