# Bug 288: one unrounded row made a rounded copy pay a whole file again

**Found by** an independent test of imports. The rule that consecutive 16-digit references are exact caused it.

**How it showed.** A copy of 200 paid rows had its 18-digit references rounded, and one further, unrounded row. All were paid again.

**Cause.** One unrounded neighbour made a number count as exact, however many rows had it.

**Fix.** A number that occurs twice in a file, or in a block of debits, is never exact.

**Test.** `rounded_copy_with_an_unrounded_row_is_not_paid_again`.

**Open.** A rounded number that occurs once is still missed: `only_rounded_row_beside_an_unrounded_one_is_not_paid_again`.
