# Bug 376: an oversized payment's `FF01` used up its id

**Found by** a model tester, on real processes.

**How it showed.** The shortened payment was `AM05`.

**Cause.** The size was checked during routing, whose failures are recorded.

**Fix.** It is checked with the identity of the payment, and leaves the id unused like any other `FF01`.

**Test.** `payment_above_the_limit_is_rejected_and_not_truncated`.

**Cost.** None.
