# Bug 139: equal payments got each other's status

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** Of 12 equal payments, the two rejected ones were `ACSC` when they were resent alone.

**Cause.** Only 8 records were searched for the `InstrId`. The payment then claimed the record at
its index.

**Fix.** Records are indexed by `InstrId`. A payment that fits both a paid and a rejected record,
because its `InstrId` is absent, renewed or not stored, is `PDNG` `NARR`.

**Test.** `resends::equal_payments_never_get_each_other_s_status` failed without the fix.

## A corrected payment that is sent alone

Of two equal payments, the second was unpaid, because it was invalid or its block was lost.
Sent alone, it moved to the index of the first, and was `ACSC` as that one's resend with a renewed
`InstrId`.

**Fix.** Every release promises that a resend may renew `InstrId`, so the difference alone decides nothing.
From version 3, a record keeps how many payments with its `EndToEndId` its message had. If a message has
another number, and one of the earlier ids has no paid record, a payment with another `InstrId` is `PDNG` `NARR`.
The whole message, with renewed ids or with the correction, is answered as before.

**Test.** `a_corrected_payment_is_told_from_an_equal_one_by_its_instruction_id` was expected to fail, and
passes.

**Cost.** One to two bytes in the origin of a payment, a change of the unreleased version 3 format.

**Limit.** A further payment can repeat the `MsgId`, `EndToEndId`, index and content of a paid one, in a
message of the same size. It is then byte for byte the promised resend, so one of the two must get a wrong
answer. The same holds for any record from before version 3, which lacks the number.
`a_payment_that_repeats_a_whole_message_is_told_apart_by_its_instruction_id` is expected to fail.
