# Bug 202: valid queries and repetitions of earlier releases became `PDNG` `NARR`

**Found by.** An independent test of the fixes of bugs 47, 178 and 180.

**Symptom.** Release 0.2.0 answered each of these, and the fixes made it `PDNG` `NARR` for good.

| Symptom | Cause | Fix |
|---|---|---|
| A query with the payment's own date | A record from before version 3 has no date, so every date was refused | Only a date that had not begun when the record was paid contradicts it |
| A query for a corrected payment of version 1 | A rejected summary with its `EndToEndId` counted, whatever its `MsgId` was | A summary without a UETR does not count against a paid match |
| A query by `MsgId` and a placeholder, for an unknown or rejected payment | A payment with its own id could not be ruled out | Those have a key |
| A rejected, flagged payment that is repeated with new ids | Its content and `EndToEndId` sufficed | With a replaced id, only an equal `MsgId` or `TxId` counts |

**Tests.** These failed without the fix: `queries::a_query_is_compared_with_the_date_of_a_version_2_payment`,
`a_rejected_summary_of_another_message_does_not_hide_its_correction`,
`a_placeholder_query_is_answered_if_no_payment_with_its_own_id_fits` and
`resends::a_rejected_flagged_payment_settles_when_it_is_repeated_with_new_ids`.
`compatibility::payments::query_with_the_date_of_a_version_2_payment_is_answered` covers the block's time.

An independent test of the third fix got `AG09` for a settled version 1 payment with a `TxId`, which a summary
does not show. Every summary with a placeholder now has that key.
`a_placeholder_query_does_not_deny_a_version_1_payment_with_a_transaction_id` failed without it.

**Cost.** Release 0.1 paid future dates, so a query that quotes one stays `NARR`. So does a query by `MsgId` and a
placeholder for an unknown or rejected payment, if a version 1 payment with a placeholder may fit.

**Limit.** A delayed original is paid after its flagged resend was rejected, if that resend replaced the
`MsgId` and every own id. The original is then byte for byte the documented repetition.
`an_original_is_not_paid_after_a_rejected_resend_that_replaced_its_uetr_and_message_id` is expected to fail.
