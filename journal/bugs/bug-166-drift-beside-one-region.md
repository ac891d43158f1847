# Bug 166: a connected region followed its drifting clocks

**Found by** an independent test of the fix of [bug 55](bug-055-majority-of-clocks-ahead.md).

**How it showed.** With `fra` cut off, the clocks of `sg` moved by 20 s in steps of 0.5 s. Its time stayed
confirmed although `va` contradicted it. Ahead, a valid transfer was refunded. Behind, an expired one settled.

**Cause.** The reference followed any time within 1 s of it, whatever the other regions said.

**Fix.** The reference never moves away from all sampled regions, so such a drift becomes a step.

**Tests.** `drift_away_from_the_only_sampled_region_is_a_step`, which failed before, and
`time_stays_confirmed_while_the_only_sampled_region_or_both_drift`.

**Limit.** If the monotonic clocks drift too, as under an NTP slew on Linux, the wrong region sees exactly
what the correct one sees. Only a third region can decide. Pausing both would let one region's clocks
stop another's time.
Expected failure: `drift_that_the_monotonic_clocks_share_is_not_confirmed`.
