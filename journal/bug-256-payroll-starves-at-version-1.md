# Bug 256: at version 1, a payroll with only TxIds starves behind single payments (open)

**Found by.** An independent test of payments during an upgrade.

**Symptom.** On upgraded replicas at version 1, a bank had 500 payments of 100.00 with a UETR and
`NOTPROVIDED`, and sent up to 5 more a second. Its payroll of 500 times 100.00 with `TxId` and no UETR
settled after 12 s, or got 503 after 14 s. Nothing was paid wrongly.

**Cause.** Each attempt compares 250,000 pairs, which takes about 1 s. Its precondition has the key
`SummaryWithUetr`, to which each single payment adds a record, and each retry starts again.

**Why it is open.** The key is needed, because a summary does not show its `TxId`. The lock of bug 239
would have to cover the single payments too, which would then wait for each retry, and it covers only one
replica. A retry should compare only the new records; that was not attempted. From version 2, new attempts
record no summaries.

**Test.** `a_payroll_with_transaction_ids_does_not_contend_with_single_payments_at_version_1`, an expected
failure.
