# Bug 201: recurring payrolls stopped settling after the upgrade

**Found by.** An independent test of the fix of [bug 17](bug-017-resend-without-rejected-payment.md).

**Symptom.** A payroll repeats each `EndToEndId` under a new `MsgId`, without UETR and `TxId`. After 27
periods on release 0.2.0, 16 of 5,000 payments settled, and the rest were `PDNG` `NARR`. A resend with renewed
`InstrId` made no progress. Queries for recorded payments were `NARR` too.

**Cause.** The search for earlier records tried all 8,192 indexes for some `EndToEndId`, and withheld the
payments of the others.

**Fix.** Nothing is withheld, and a query with a match is answered. At first the `EndToEndId` of a message
shared the budget, which paid a record beyond the resulting depth again. Now the search is
[complete](bug-017-resend-without-rejected-payment.md#records-from-before-version-3).

**Tests.** `versions::a_large_message_settles_beside_equal_version_2_payments`,
`payments_with_common_end_to_end_ids_share_the_search_and_settle` and
`queries::a_recorded_payment_is_reported_after_an_incomplete_search` failed without the fix.
