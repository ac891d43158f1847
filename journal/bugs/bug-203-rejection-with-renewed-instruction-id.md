# Bug 203: a final `AM05` was paid under a renewed `InstrId`

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** A corrected payment without UETR and `TxId` took the index of a paid one, and was `AM05`.
Resent in the whole message with a new `InstrId`, it was paid.

**Cause.** The id of the rejection's record covered `InstrId`, which a resend may renew.

**Fix.** That id covers `InstrId` only if it is the payment's only id.

**Test.** `resends::a_payment_that_is_rejected_for_its_index_stays_rejected` failed without the fix.

**Cost.** An equal payment of that message with another `InstrId` is `AM05` too, and needs a new `MsgId`.
