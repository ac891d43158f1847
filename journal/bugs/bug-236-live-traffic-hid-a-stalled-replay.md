# Bug 236: live traffic hid a stalled replay

**Found by** an independent test of remote reads.

**Symptom.** Behind a paused drain, remote reads froze for 125 s if the opposite direction had two transfers a second.

**Cause.** The fix of [bug 215](bug-215-mirror-deferred-to-stalled-replay.md) took the sum of both directions' cursors for progress.

**Fix.** Mirrors and maintenance use the cursor of the direction with the larger backlog.

**Tests.** `scan_is_not_deferred_to_a_replay_that_does_not_advance` now has such traffic, and fails without the fix.

**Cost.** None.
