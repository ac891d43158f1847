# Bug 469: `audit export` named only the first unreachable region

**Found by** a model tester, with two regions down.

**Cause.** Each step returned the first error of its regions.

**Fix.** It returns all of them.

**Test.** `export_names_each_region_that_does_not_answer`.

**Cost.** None.
