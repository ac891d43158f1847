# Bug 136: two copies in one message were both paid

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A message had a payment with a `TxId`, and the same with an added UETR.

**Cause.** A payment was compared neither with the records that its message had claimed nor with its
new payments.

**Fix.** The resolver keeps the `TxId` of both kinds. A copy that only adds or drops the UETR is
`AM05`.

**Test.** `resends::two_copies_in_one_message_are_paid_once` failed without the fix.
