# Bug 234: two regions that were wrong in turn confirmed a step

**Found by** an independent test of clocks.

**Symptom.** One region's clocks were corrected, and 0.4 s later another's stepped ahead by the same hour. Its ledger time followed.

**Cause.** A region answered from its last round of samples without that round's age, so the answer seemed younger than the step.

**Fix.** The reply has the age, in a list that release 0.2 ignores there. A reply of that release still counts as new.

**Tests.** `successive_wrong_regions_are_no_majority` fails without the fix.

**Cost.** A step is confirmed up to 1 s later.
