# Bug 139: equal payments got each other's status

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** Of 12 equal payments, the two rejected ones were `ACSC` when they were resent alone.

**Cause.** Only 8 records were searched for the `InstrId`. The payment then claimed the record at
its index.

**Fix.** Records are indexed by `InstrId`. A payment that fits both a paid and a rejected record,
because its `InstrId` is absent, renewed or not stored, is `PDNG` `NARR`.

**Test.** `resends::equal_payments_never_get_each_other_s_status` failed without the fix.

**Limit.** A resend may renew its `InstrId`. So a corrected payment that is sent alone, and has the
`MsgId`, real `EndToEndId` and content of a paid one, is that one's resend.
`a_corrected_payment_is_told_from_an_equal_one_by_its_instruction_id` is expected to fail.
