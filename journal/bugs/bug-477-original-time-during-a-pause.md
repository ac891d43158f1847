# Bug 477: `original_time` is early while the destination's time is paused (open)

**Found by** a model tester of the record.

**How it showed.** The clocks of `fra` were behind, so its time paused. A credit had the time of the pause as its `original_time`, 9 s before its hold.

**Cause.** `original_time` is capped at the credit's time, so that a source that is ahead puts no future time into another region's statements.

**Why it is open.** The two promises, that it is the time of the hold and that no credit precedes it, cannot both hold for a credit that is booked
before its hold's time.

| Option | Verdict |
|---|---|
| Remove the cap | Breaks the second promise, which `clocks.rs` and the promise checker test |
| Cap at the time of the latest checkpoint too | Right in this case, but the credit still precedes it |
| Decide no hold that is ahead of the destination's time | Keeps both. But a source that was ahead blocks its channel until that time, even after a reset |
| The same, only while the destination's own time is paused | Not built. It stops incoming transfers in a fault that they now survive, and needs the leader's clocks in the gateway |

**Test,** expected to fail: `credit_during_a_pause_of_the_time_has_the_original_time_of_its_hold`.
