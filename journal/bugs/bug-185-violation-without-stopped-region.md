# Bug 185: `reconcile` reported a violation once checkpoints omitted a stopped region

**Found by** an independent test of a restore, and by the test of bug 66's remainder.

**How it showed.** With a hold to the stopped region still open, every later checkpoint violated
`in_flight = the sum of open`.

**Cause.** `Cut::reconcile` counted such holds as in flight, but listed no channel for them.

**Fix.** It lists the channels to an omitted region with the source's figures.

**Test.** `accepted_rollback::holds_behind_lost_credits_are_refunded`.

**Cost.** None.
