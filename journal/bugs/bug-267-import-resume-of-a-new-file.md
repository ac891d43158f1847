# Bug 267: `--resume` refused a new file with recurring accounts and amounts

**Found by.** The independent check of the promises, and an independent test of imports. A regression of the fix of bug 225.

**Symptom.** A program that always passes `--resume`, as 0.2.0 allowed, could import no further file. A monthly import that was
killed between the reservations of two regions was refused with `--resume`, and blocked by its own reservation without it.

**Cause.** Without a recorded row or its own reservation, each row matched every earlier debit with its accounts and amount.

**Fix.** Only a file with a recorded row is known to continue an import, and is compared whatever its references are. In any other
file, a row matches only if a spreadsheet can have converted the reference: both are numbers, dates or formulas, in different
notations, and are not two dates or two formulas.
That rule was later inverted: see bug 284.

**Test.** `new_files_with_recurring_amounts_are_paid_with_resume`.

**Cost.** A file in which every reference was rewritten as other text is now paid again with `--resume` too, as it is without.
With `--resume`, `4711/2` is still refused after `4711`.
