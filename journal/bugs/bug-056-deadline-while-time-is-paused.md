# Transfers settled after their deadline while ledger time was paused

**Found by** a review of the documented exceptions.

**Symptom.** With one follower of three down and another 5 s ahead, a local and a cross-region transfer
settled 10 s after their deadline.

**Cause.** Execution judges a deadline by the block's time, and the leader ordered transfers although
that time stood still. A majority that was behind had the same effect. A ledger time in the future had
the opposite one, and refused valid deadlines.

**Fix.** Execution is unchanged. The leader computes the range of deadlines that a block could judge
wrongly (`find_undecidable_deadlines`). It refuses a local transfer in that range, which gets 503, and
defers a parcel with the later holds from its source. Other sources and all outcomes pass. The range
ends at the reference time and not at the latest sampled clock, so one clock that is far ahead blocks
no later deadline.

**Tests.** `deadline_that_passes_while_time_is_paused_settles_nothing`, which failed before, and
`undecidable_deadline_defers_only_the_holds_from_its_source`.

The simulator required every hold to be resolved while clocks stayed wrong, which is this bug. It now
excuses a channel only while its next parcel can have a deadline between the leader's bounds. After
the correction it requires every hold to be resolved and every time to be confirmed. Its required
local writes have no deadline in runs that step clocks.

Seed 5300039 showed that, among voters of release 0.1.0, a minority that was behind made ledger time
look ahead and stopped a channel. Only a majority can now do that. With those voters, which send no
samples, no bound exists, so such a minority can still make the time late.

**Cost.** One undecidable deadline delays its channel until the clocks are corrected.
