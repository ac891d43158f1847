# Bug 224: a resend that renumbered `InstrId` was paid again

**Found by.** An independent test of payments.

**Symptom.** Payments had no UETR or `TxId`, a placeholder in `EndToEndId`, and their position as `InstrId`. The
message was resent without its rejected first payment, and the second was paid again.

**Cause.** With a placeholder, the fingerprint covers `InstrId`. A record of version 3 that the message omits was
recognized only by its fingerprint or its `InstrId`.

**Fix.** Its content digest counts too, and the existing key of `MsgId` and content finds it at any index. The
payment is `PDNG` `DUPL`.

**Test.** `resends::a_payment_whose_instruction_id_is_its_position_is_not_paid_again`.

**Cost.** One more key in the lookup of such a payment.
