# Bug 471: `audit watch` reports a readmission as a fork while an approver is unreachable (open)

**Found by** a model tester of the audit. Release 0.4.0 has it too.

**How it showed.** A watcher had pins from before the approved readmission of `sg`, and its first round after the rebuild ran while `va` was down.
It exited with 3, `fork in region sg`, and named no incident. The finding clears once `va` answers.

**Cause.** `Cluster::read_incidents` reads each head only from its own region, and counts a region that does not answer as one that has not approved.
It also returns no incident if a read of the readmission records fails (read in the code).

**Why it is open.** No fix was attempted, for lack of time.

| Option | Verdict |
|---|---|
| Call the check incomplete whenever a region does not answer | Any outage would hide a real fork |
| The same, only if a region that answers has approved an epoch that explains the pins | Not built. One faulty approver could then delay a finding during an outage |
| Take the missing head from the latest checkpoint | Not built. It proves the approval, but not that the approvers were distinct |

**Test,** expected to fail: `readmission_is_no_fork_while_an_approver_is_unreachable`.
