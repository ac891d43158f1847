# Bug 285: new files with consecutive references of 16 digits were refused

**Found by.** An independent test of imports. A regression of the fix of bug 225.

**Symptom.** 19 of 20 daily files with equal accounts and amount were refused as "would be paid again".

**Cause.** Each tenth reference ends in 0, and was taken for the rounded form of its neighbours in the adjacent file.

**Fix.** A spreadsheet rounds every number of a file. So a row is exact if another unpaid row would be rounded to it, and a debit is
exact if another debit of its block would.

**Test.** `files_with_consecutive_references_of_16_digits_are_paid`.

**Cost.** A number that ends in 0 without such a neighbour, as in a file of one row, is still ambiguous and refused. So is a debit whose
neighbours are on another page of the search. A rounded copy is not recognized if it has no unchanged row, and an unrounded neighbour of
each of its numbers was added to it.
