# Bug 266: a change of leader erased the banks' usage on the followers

**Found by** an independent check of recorded traffic. It was a regression from the last fix of
[bug 235](bug-235-limits-and-wall-clocks.md).

**Symptom.** With correct clocks, a bank that had used up its burst of 100 got another after two changes of leader.

**Cause.** An entry without a payload, such as a leader's first, has no time. Followers took it for a block from a period in which
ledger time stood still, and dropped all usage. So did a replay.

**Fix.** The limiter ignores a block that has neither a time nor a request.

**Test.** `bank_limit_holds_after_leader_changes` fails without the fix.

**Cost.** None.
