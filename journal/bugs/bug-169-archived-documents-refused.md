# The verifiers refused documents of release 0.2.0

**Found by** an independent test of the fixes to the auditor.

**Symptom.** Two kinds of document that 0.2.0 wrote and verified gave status 1:

1. The reply or proof of a transfer whose deadline is within the last representable second.
2. A pacs.002 with `ACSC` for a resend that has the same UETR and another `TxId`.

**Cause.** [Bug 125](bug-125-last-deadline.md) changed how that deadline is rendered, and the verifiers
expected only the new form (1). Since [bug 43](bug-043-edited-input-verified.md), they compare `TxId` (2).

**Fix.** For such a signed deadline, both verifiers also accept the earlier form.

**Tests.** `reply_with_the_saturated_deadline_of_release_0_2_verifies` and
`proof_with_the_saturated_deadline_of_release_0_2_verifies` failed before.

**Limit.** The second kind stays refused, like any answer of 0.2.0 to a query whose ids contradict the
record. It is the wrong answer of [bug 19](bug-019-settled-but-unpaid.md), and has the same bytes as a
report with an edited `TxId`. To accept one is to accept the other. The receipt itself is valid, and
the report verifies without the contradicting element.
`status::a_report_of_release_0_2_about_another_transaction_id_verifies` is expected to fail.
