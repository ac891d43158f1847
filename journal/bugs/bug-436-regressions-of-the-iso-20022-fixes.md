# Bug 436: three fixes of the ISO 20022 gateway caused new bugs

**Found by** a model tester of those fixes, on real processes. Release 0.4.0 answers their scripts correctly.

| Fix | How it showed | Cause | Correction |
|---|---|---|---|
| [433](bug-433-group-agents-in-queries.md) | A pacs.028 about an incoming payment got the status of the bank's own payment with that `TxId` | The header names the asking bank, so it confirmed the sides of that bank's payments against the quoted agents | The header counts only if the quoted agent is not the record's other bank, and never prevents the search among received payments. A second tester showed the same with a third bank, so in a query it also needs a UETR or `ClrSysRef` |
| 306 | The resend of a settled pacs.004 got "nothing was returned" once another payment had its `TxId` | The unique match was required before the return itself was looked for | A return without a unique original is looked up among the returns of each payment with its ids, for up to 256 payments in a message |
| 308 | After 400 `wrong_region`, the right region refused the message for 30 s | Its ids were claimed before its region was checked | A message for another region claims nothing |

**Test.** `the_header_of_a_query_by_transaction_id_confirms_no_other_debtor_agent`, `the_header_of_a_query_does_not_reverse_its_quoted_agents`, `resend_of_a_return_keeps_its_status_once_another_payment_has_its_transaction_id`,
`message_that_was_sent_to_the_wrong_region_is_paid_at_once_in_the_right_one`.

**Cost.** Up to 64 index lookups for each candidate of an ambiguous return.
