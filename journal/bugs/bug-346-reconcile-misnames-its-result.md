# Bug 346: `reconcile` misnamed an outage, and a ledger without holds

**Found by** a model tester in the role of a bank.

**How it showed.** The integration guide's command for an outage failed with "the ledger does not reconcile" if the bank could not reach the other
regions. On a healthy ledger without any hold, a plain run often ended with "Not final: a transfer ... may be open".

**Cause.** A region that was not checked was worded like a violation, also under `--allow-provisional`. The period ends with a whole second, and only
`--require-final` waited for the regions to sign that second.

**Fix.** With `--allow-provisional` and no `--region`, an unreachable region makes the result provisional, and is named. Otherwise it gives "the check is incomplete".
A run that finds no open hold and no unwitnessed region waits up to 4 s for the period's end.

**Test.** `unreachable_region_is_no_violation_and_only_allow_provisional_accepts_it`,
`ledger_without_holds_is_final_in_whichever_part_of_a_second_the_report_ends`.

**Cost.** A plain run takes up to about a second longer.
