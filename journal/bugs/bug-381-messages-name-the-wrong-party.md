# Bug 381: messages named the wrong replica, bank or regions

**Found by** model testers of the operator's and the banks' commands.

| It showed | Cause | Now |
|---|---|---|
| A refused activation named an upgraded replica | An old leader reports each member at no more than its own version | If all are equal, the message names the leader |
| `--bank` did not default to the only credential | Only an explicit `--credential` was read | The bank whose keys are the only ones installed |
| A read named only the first unreachable region | It returned at the first failure | It names each |
| A 403 said that repeating the command is safe (row 382) | Every failure counted as unconfirmed | "was refused" |

**Tests.** `refusal_names_only_a_member_that_is_known_to_be_old`, `sole_bank_is_the_one_that_has_every_installed_key`,
`administrative_errors_name_every_region_and_advise_no_repetition_of_a_refusal`.

**Cost.** None.
