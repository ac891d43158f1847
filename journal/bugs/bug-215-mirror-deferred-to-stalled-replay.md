# Bug 215: remote reads froze behind a backlog that was not moving

**Found by** an independent test of the fix of [bug 67](bug-067-drain-latency.md), which had made it five times longer.

**How it showed.** With a paused drain of 60,000 holds, reads of a healthy third region stayed old for 304 s.

**Cause.** The mirror deferred its scans to any large backlog, whether or not the replay advanced.

**Fix.** It uses the timer of the other background work, which stops yielding after 10 s without progress.

**Test.** `scan_is_not_deferred_to_a_replay_that_does_not_advance` failed without the fix. The existing test of
the deferral now has an advancing replay, and both require the scan within 5 s of its due time. No cost.
