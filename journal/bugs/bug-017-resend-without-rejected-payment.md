# Bug 17: a message resent without its rejected payment paid the next one again

**Found by.** An independent test of the ISO 20022 gateway.

**Symptom.** Of two payments without UETR and `TxId`, the first was `AM12`. Resent alone, the second
was paid again.

**Cause.** Such a transfer id counts the earlier payments with the same `EndToEndId`, so removing
one shifts the rest.

**Fix.** The derivation must stay, or old resends would be paid. A payment now claims a record under
any id of its `MsgId` and `EndToEndId` that has its content and `InstrId`. A corrected payment whose
id was claimed takes the id that became free. A record of version 3 is found by its fingerprint. An
earlier one is found by looking up further ids: 256, or at least 4 in a message with many different
`EndToEndId`. If a record has the content but another `InstrId`, nothing is paid, and the status is
`PDNG` `NARR`.

**Test.** `iso20022::resends::edited_message_pays_each_of_its_payments_once` fails on 0.2.0.

**Cost.** Up to 256 more lookups for a payment without UETR and `TxId`.

## Records from before version 3

The further ids missed a record if more payments before it were removed. A record's only trace of its
`MsgId` is a hash that covers the index, so excluding it takes the ids of all 8,192 indexes.

**Fix.** Such a record has a key of its type and `EndToEndId`, which the rebuild at the upgrade adds. The
search (`iso20022/src/search.rs`) is complete for every `EndToEndId` of a message.

| Records with the key | Search |
|---|---|
| None, or none with an amount of the message | Nothing more |
| Up to 512, in few blocks | Their ids are compared with the id of each index |
| Otherwise | The id of each index is looked up |

The submission is conditional on that key, or on all the ids, so a concurrent original is seen too. A
client accepts the receipt of a record at any index.

| Alternative | Why not |
|---|---|
| Withhold the payments that a budget does not cover | Ordinary payrolls stop settling ([bug 201](bug-201-payroll-after-upgrade.md)) |
| Share the budget, and pay what it does not cover | A record beyond the depth is paid again |
| Search only records with the payment's content | A resend with a renewed date would be paid again |
| Exclude a whole old message by one of its records | A block does not show where a message ends |

Three things make 67 million ids affordable. The history returns only ids and amounts, in one pass over the
blocks. Each id takes one SHA-256 compression of a prepared block, or two; cloning a hasher took about twice as long in the dev
profile. And the work runs as jobs of 8 `EndToEndId`, on the bank's two threads, and ends when the client leaves.

**Tests.** `versions::a_version_2_payment_is_found_after_any_number_of_removals` and
`a_version_2_payment_is_found_beyond_the_depth_of_a_shared_search` were expected to fail, and pass.
`compatibility::payments::version_2_payment_without_ids_is_found_at_the_last_index_of_its_message` and
`corrected_payroll_does_not_pay_the_version_2_payment_at_its_last_index_again` run on real processes.
Both fail if the comparison stops at index 256, because a payment is paid again. If the lookups stop there instead, the
payroll pays one again, and the first test's query is `AG09`.
`queries::a_payment_is_not_denied_after_an_incomplete_search` again requires all 8,192 indexes for `AG09`, not 256.

**Cost.** Two more index entries for each such record. A payment or query without UETR and `TxId` costs
8,192 hashes or lookups if the bank has such records with its `EndToEndId`.
 A query about received payments still has a budget, of 8 million lookups, and beyond it is `NARR` instead of `AG09`.
