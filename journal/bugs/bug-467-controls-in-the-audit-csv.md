# Bug 467: control characters reached the auditor's CSV

**Found by** a model tester, in the code. A bank's text could carry terminal escapes and direction marks into `--transfers`.

**Cause.** Only formulas were escaped.

**Fix.** Each control but a tab or a line end is written as a JSON escape, with the same list as on the terminal.

**Test.** `controls_are_escaped`.

**Cost.** The cell does not distinguish such a character from the six that spell its escape.
