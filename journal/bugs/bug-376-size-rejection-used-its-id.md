# Bug 376: an oversized payment's `FF01` used up its id

**Found by** a model tester, on real processes.

**How it showed.** The shortened payment was `AM05`.

**Cause.** The size check made it a failure of routing, and those are recorded.

**Fix.** It leaves the id unused, like any other `FF01`. It stays the last check: a first version came before routing, and replaced the `TM01` of a third-party sample.

**Test.** `payment_above_the_limit_is_rejected_and_not_truncated`.

**Cost.** None.
