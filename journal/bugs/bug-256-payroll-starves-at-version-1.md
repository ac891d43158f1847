# Bug 256: at version 1, a payroll with only TxIds starves behind single payments (partly fixed)

**Found by.** An independent test of payments during an upgrade.

**Symptom.** On upgraded replicas at version 1, a bank had 500 payments of 100.00 with a UETR and
`NOTPROVIDED`, and sent up to 5 more a second. Its payroll of 500 times 100.00 with `TxId` and no UETR
settled after 12 s, or got 503 after 14 s. Nothing was paid wrongly.

**Cause.** Each attempt compares 250,000 pairs, which takes about 1 s. Its precondition has the key
`SummaryWithUetr`, to which each single payment adds a record, and each retry starts again.

**Fix.** A payment that an attempt found to be new keeps the height of that lookup, and a retry compares it only
with later summaries. The earlier ones stay distinct, because their content is fixed and an unpaid one never becomes
paid. In one run of the same case, two payrolls settled after 1.1 and 1.2 s.

**What stays open.** The key is needed, because a summary does not show its `TxId`. A retry still reads the summaries
again, so single payments that arrive faster than one retry takes can fail all 16 attempts. The lock of bug 239
would have to cover the single payments too, and it covers only one replica. From version 2, new attempts record no summaries.

**Tests.** `a_retry_compares_a_new_payment_only_with_later_summaries`.
`a_payroll_with_transaction_ids_does_not_contend_with_single_payments_at_version_1` is an expected failure.
