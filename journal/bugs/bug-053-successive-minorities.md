# Two successive minorities moved ledger time

**Found by** the independent checker, whose schedule was then changed to avoid it (11adcb9).

**Symptom.** Three followers of seven were an hour ahead, and were corrected. The leader's clock then
jumped by an hour, and ledger time followed it, although at most three clocks were ever wrong.

**Cause.** The median combined the leader's current clock with samples that were up to 5 s old.

**Fix.** Only the replies to one request are combined, with the replica's own reading at that request
(`node/clock/rounds.rs`). The newest round that agrees counts for 5 s, so lost replies pause nothing.
Minorities that alternate within one round produce a step, which needs
[confirmation](bug-055-majority-of-clocks-ahead.md).

**Tests.** `successive_minorities_with_one_offset_move_no_time`, which failed before, and
`successive_minorities_are_no_majority`. The checker draws its offsets as before 11adcb9, and has a
stage that gives two successive minorities one offset.
