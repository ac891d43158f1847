# Bug 201: recurring payrolls stopped settling after the upgrade

**Found by.** An independent test of the fix of [bug 17](bug-017-resend-without-rejected-payment.md).

**Symptom.** A payroll repeats each `EndToEndId` under a new `MsgId`, without UETR and `TxId`. After 27
periods on release 0.2.0, 16 of 5,000 payments settled, and the rest were `PDNG` `NARR`. A resend with renewed
`InstrId` made no progress. Queries for recorded payments were `NARR` too.

**Cause.** The search for earlier records tried all 8,192 indexes for some `EndToEndId`, and withheld the
payments of the others.

**Fix.** Nothing is withheld. The `EndToEndId` of a message share the budget, and each is searched from
index 0 to an equal depth. Those with a record at their own index come last. A query with a match is
answered whatever the depth is.

**Tests.** `versions::a_large_message_settles_beside_equal_version_2_payments`,
`payments_with_common_end_to_end_ids_share_the_search_and_settle` and
`queries::a_recorded_payment_is_reported_after_an_incomplete_search` failed without the fix.

**Cost.** Such a message takes up to 32,768 lookups and 2 million hashes, and reads up to 32,768 further records
twice. Each budget is a quarter of the earlier one, which came near a client's timeout.

**Limit.** This undoes a part of the fix of bug 17. A record beyond the depth is missed, and its resend
is paid again. With `n` searched `EndToEndId`, the depth is at least `32768 / n`, so the resend must
correct or move `n` payments and remove that many, over 350 in all. An exact search would take up to 67
million lookups for every ordinary payroll, because a record's only trace of its `MsgId` is a hash that
covers the index. `a_version_2_payment_is_found_beyond_the_depth_of_a_shared_search` is expected to fail.
