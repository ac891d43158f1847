# Bug 235: a bank's limit and a drain limit depended on wall clocks

**Found by** an independent test of clocks.

**Symptom.** A follower that restarted with its clock behind answered 429 to a bank within its limit. A drain pause that was set while
the time was paused had no effect.

**Cause.** Every replayed block seemed new to that clock. A drain limit's end counts from its block's time.

**Fix.** While blocks are ahead of the estimate, usage ages by the difference of their times. A drain limit is refused while the time
is paused, because its end is part of the replicated state.

**Tests.** `replay_with_a_clock_that_is_behind_is_no_burst` and `drain_limit_is_refused_while_the_time_is_paused` fail without the fix.
The finder's script still exits with 1 for the drain pause, because it does not expect the refusal.

**Cost.** No drain limit can be set while no majority of the clocks agrees.
