# Bug 339: a query denied a settled payment, and an unpaid one was confirmed

**Found by** a model tester, on real processes.

**How it showed.** After a sender had reused a `TxId` 16 times, the receiver's query was `AG09`. A second `TxId` under the UETR of a version 1 payment was `ACSC`.

**Cause.** Truncation was judged after the unreadable records were removed. A record without `TxId` counted as having any.

**Fix.** Truncation is judged on each sender's whole result. A payment or query with a `TxId` that a paid record cannot confirm is `PDNG` `NARR`.

**Test.** `receiver_is_told_that_its_search_by_transaction_id_was_truncated`, `an_earlier_summary_tells_payments_apart_by_their_second_id`.

**Cost.** A true resend of a version 1 payment gets its status only without its `TxId`, because the two cases left the same record.
