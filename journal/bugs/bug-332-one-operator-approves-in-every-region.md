# Bug 332: one operator approved a readmission in every region

**Found by** a model tester of access rights. The manual offered it as a convenience.

**How it showed.** One credential requested a readmission from an earlier backup, and approved it in both other regions. A settled transfer
was gone, and `audit watch` excused that as approved by the other regions.

**Cause.** Every count of approvals counted regions, and an operator's credential is valid in all of them.

**Fix.** The approvals of one credential count once.

- `watch` does not excuse such an epoch, so its pins of the lost blocks give a finding. `replay` reports a `rule_violation`.
- `admin approve-readmission` refuses before it sends anything, and `backup readmit` refuses to plan. A new request then continues.
- `init` and `dev up` generate an operator's credential for each region, from three regions on.

Release 0.4 documented the opposite, so an approval from before version 5 is no finding. The replay names it, and the commands refuse it
unless the ledger never had a second operator. A rebuild's approvals only repeat others, and are exempt.

| Rejected | Because |
|---|---|
| A region asks the others before it records an approval | It must approve while another is unreachable, and an operator can make one so with a seal |
| Credentials that are bound to a region in the chain | An operator records them in each region separately |
| A role for each region in the certificate | Every existing operator's credential would lose the right, on the day that it is needed |
| The approver in the head | Every verifier of heads and proofs would change, for a check that only an auditor makes |

**Tests.** `approvals_of_one_credential_count_once` and `readmission_that_one_credential_approved_is_a_finding_from_version_5_on`.

**Cost.** A ledger of three regions or more needs two operators' credentials for a readmission.

**Limits.** The regions still record such approvals, which end the old chain. With two regions, the one approval can come from the
credential that made the request. A watcher with the treasury's credential cannot read the approvers.
