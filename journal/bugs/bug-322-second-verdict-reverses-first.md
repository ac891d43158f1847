# Bug 322: a second verdict reversed the exceptions of the first

**Found by** a model tester. An operator ran `decide-holds --verdict refund --except A`, and within 10 s the same with `--except B`. Both succeeded, and A was refunded although its payee was paid.

**Cause.** A verdict was accepted while another was in force, and only the last was applied.

**Fix.** From version 5 on, execution rejects a verdict whose ending or exceptions differ from those of the verdict in force. The auditor and the simulator's model have their own copies of that rule. At any
version, the route first refuses such a command with 400 and the height of the first verdict. An equal verdict is accepted, so a repetition after a lost reply succeeds. A readmission still voids a verdict.
Merging the two commands was not built: `--except B` states that A is refunded, so no merge follows both.

**Tests.** `second_verdict_cannot_change_the_endings_of_the_first`, and `verdict_ends_the_skipped_holds_and_binds_a_later_readmission` for the route.

**Cost.** A verdict that still waits for the other regions' alarms cannot be corrected. At version 4, two concurrent commands can both pass the route's check.
