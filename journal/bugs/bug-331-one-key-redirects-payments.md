# Bug 331: one treasury key redirected another bank's payments

**Found by** a model tester of access rights. The manual admitted it, without the effect.

**How it showed.** With a threshold of 0, one key moved bank 2's BIC to bank 3, and a pacs.008 for bank 2 credited bank 3.

**Cause.** An approval had no subject for a change of the directory.

**Fix.** Version 5 has that subject. While a region has any threshold, every change that needs the treasury also needs an approval: a
BIC is not tied to a currency, and a new bank's branch BIC takes payments from its head office. Version 4 cannot record the approval, so
it refuses the change.

**Tests.** `change_of_routing_needs_an_approval_while_any_threshold_is_set`,
`commands_that_version_4_would_execute_around_the_approval_are_refused` and `supply_above_the_threshold_needs_a_second_credential`.

**Cost.** A second command for each change. The Python SDK of release 0.4 cannot read a list of approvals that has the new subject.
