# Bug 235: a bank's limit and a drain limit depended on wall clocks

**Found by** an independent test of clocks.

**Symptom.** A follower that restarted with its clock behind answered 429 to a bank within its limit. A drain pause that was set while
the time was paused had no effect.

**Cause.** Every replayed block seemed new to that clock. A drain limit's end counts from its block's time.

**Fix.** While blocks are ahead of the estimate, usage ages by the difference of their times. A drain limit is refused while the time
is paused, because its end is part of the replicated state.

**Tests.** `replay_with_a_clock_that_is_behind_is_no_burst` and `drain_limit_is_refused_while_the_time_is_paused` fail without the fix.
The finder's script still exits with 1 for the drain pause, because it does not expect the refusal.

**Second fix.** An independent test of the first found five more cases. Usage now also ages when samples correct the estimate
during a catch-up. While ledger time stands still, new blocks are charged at once and replayed ones not at all. A drain
limit that ledger time has passed stays ended. The tests are `catch_up_after_a_replay_…`,
`bank_limit_holds_while_the_time_is_paused_…` and `clocks_that_are_behind_do_not_revive_a_drain_pause`.
The last one was later run with the gateway ignoring ledger time, and failed: its transfer stayed held.

**Cost.** No drain limit can be set while no majority of the clocks agrees. While ledger time stands still, only the leader
enforces rates, so a new leader allows one more burst. A third test had shown followers that caught up with such a period to refuse a bank.

**Last fix.** While the clocks were behind ledger time, a drain limit lasted until they passed its end. Refusing it then was tried and
undone: an operator could not pause a drain between a correction of the clocks and the reset. Now each replica measures the duration by
its monotonic clock, and omits an ended limit from its view (`drain_expiry.rs`). `drain_limit_ends_while_the_clocks_are_behind_ledger_time`
was expected to fail before.

**Open.** A replica that restarts in that state measures the duration again, and as the leader applies the limit that long. A command that
records the end would prevent that, but changes the chain's format, and was not tried.
`restart_revives_no_drain_limit_while_the_clocks_are_behind_ledger_time` is expected to fail.

**Later.** At protocol version 4, limits [count down in the log](../ledger-time.md#drain-limits), and that test passes.
