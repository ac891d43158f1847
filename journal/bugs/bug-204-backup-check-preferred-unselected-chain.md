# Bug 204: `backup check` preferred a chain that no operator had selected

**Found by** an independent test of the fixes of bugs 175 and 197, which caused it together.

**How it showed.** A region was restored with `--accept-rollback`, and nobody resumed its local writes. Its peers had
once refused a transfer of it. A complete backup then turned up. The check refused that one, and cleared a backup of the
rolled-back chain, which lacked a checkpointed credit.

**Cause.** Any chain of a source answers whether it has refunded the destination's refusals. The destination stored
that answer's head as the final head, which replaces the highest recorded one in the check.

**Fix.** Only a head by which a region has ended holds is stored, and only the surviving chain sends one. The other
head moves no money: a chain that lacks the refund repeats it, because the refusal is final. Withholding the answer
until the selection would instead have brought back bug 175 for as long as the operator waits.

The rules for holds are unchanged, and so is their model.

**Test.** `accepted_rollback::answer_about_refunds_does_not_select_a_chain_for_the_backup_check`.

**Cost.** None.
