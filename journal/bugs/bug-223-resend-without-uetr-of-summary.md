# Bug 223: a payment of release 0.1 was paid again by a resend without its UETR

**Found by.** An independent test of payments after an upgrade.

**Symptom.** Release 0.1.0 paid a payment with a UETR and a `TxId`. After the upgrade, an unflagged resend
that kept only the `TxId` was paid again.

**Cause.** Such a resend was searched only by its `TxId`, which a summary of protocol version 1 does not keep.

**Fix.** A summary with a UETR has a key of its `EndToEndId` and amount. An unflagged payment with only a `TxId`
is `PDNG` `DUPL` if it has the content of a paid one. It is not `AM05`, because it can be the next of a series.
The existing key of `EndToEndId` was not used, because later records would hide the summaries.

At first, more than 8 summaries withheld every payment without a later date, and an independent test showed that
for ordinary ones. A second lookup now reads up to 65,536 for them. The same test resent a payroll with a later date,
so this covers every date up to a week after the newest summary.

A later independent test found two faults in that lookup. It limited records but not blocks, so that 10,000 summaries
among 1 million payments cost 850 ms for each new payment, and 64 of 65 concurrent calls timed out. It also divided its
budgets evenly, so that 99 amounts with 9 summaries withheld one with 700. The first lookup now returns the positions
that it left unread. A key gets all of its summaries or none, smallest first, while records, comparisons and blocks fit.
A position gives only a lower bound of its block's size, so the reader has a limit of its own.

A payment dated more than a week after the newest summary was then still compared only with the last 9, so a resend of
an older one was paid again. No key can find a summary by its content, because the digest covers the transfer id, and a
date proves nothing, because a resend may renew it. The exemption is removed: every date is compared with all summaries.

**Test.** `versions::a_summary_is_not_paid_again_by_a_resend_that_keeps_only_its_transaction_id`,
`an_old_summary_is_not_paid_again_by_a_resend_without_its_uetr_and_with_a_later_date`,
`a_resend_with_a_later_date_is_withheld_if_its_summary_exceeds_the_budget`, and the tests from
`amounts_with_few_summaries_leave_the_budget_to_an_amount_with_many` on.

**Cost.** One more index entry for each such summary. A new payment with only a `TxId` needs a UETR if it equals
one of them. It reads all that have its `EndToEndId` and amount, and needs a UETR if they exceed the budget. That cost
used to end a week after the upgrade for dated payments, and is now permanent. It affects only a bank that sent
UETRs under version 1. With 1,000 such summaries among 100,000 payments of 30 days before, a payment took 19 to 28 ms
of CPU instead of 4 to 5 (one run each, dev profile, load average 60).

**Open.** Three tests are expected to fail. `a_new_payment_settles_beside_summaries_in_many_full_blocks` and
`a_new_payroll_settles_beside_as_many_summaries_of_its_amount` show new payments that are withheld.
`a_new_payment_reads_few_of_the_summaries_of_its_amount` shows the work by which many concurrent senders can time out.
One digest for each pair of a payment and a summary is unavoidable. A cache of each key's ids and digests would avoid the
block reads, but needs a memory limit and the current status of each held payment; that was not attempted.
