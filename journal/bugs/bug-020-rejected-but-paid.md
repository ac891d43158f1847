# Bug 20: `RJCT` for a payment that was paid

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** A placeholder payment that one release had rejected was paid by the other, during or
after an upgrade. A paid message that was resent in another schema version was `AM05`.

**Cause.** 0.2.0 recorded its rejection under an id that 0.1.0 does not derive, and 0.1.0 recorded
none. The digest covers element names, and the schemas renamed `BIC`.

**Fix.** At version 1, the rejection takes the placeholder's id. If a bank has a record under that
id, a later placeholder payment settles only if its `CreDtTm` follows the end of version 1, whose
block a secondary key finds. A digest is compared in the message's own names, the old ones and the
new ones, for `BIC`, `BICOrBEI` and `ChrgsInf/Pty`.

**Tests.** `versions::version_1_rejects_a_placeholder_under_the_id_that_release_0_1_would_pay`,
`a_placeholder_payment_settles_only_if_release_0_1_cannot_have_rejected_it`, and
`iso20022::resends::resend_may_have_another_schema_version_but_no_other_transaction_id`.

**Cost.** If `CreDtTm` has no offset, such a bank's placeholder payments stay `AM05` for 14 hours
after the activation, as they were under 0.1.0.

**Seen failing.** Each part of the fix was reverted in turn. Without the placeholder's id at version 1,
the first test fails. Without the `CreDtTm` check, the first two do. With only the message's own
element names, the third does, and so does `resends::a_resend_may_have_the_elements_of_any_schema_version`.
