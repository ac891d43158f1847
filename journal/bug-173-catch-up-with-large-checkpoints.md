# A region did not catch up with large checkpoints

**Found by** an independent test of [the fix for slow links](bug-079-checkpoints-on-slow-links.md).

**Symptom.** With 170 currencies, a region that had been cut off for 60 s received checkpoints barely
faster than they were made, if its links were lossy or narrow. Its remote reads were that much older.

**Cause.** While heads are delayed, the catch-up falls to its minimum rate. That was 32 kB/s, or about
one such checkpoint a second.

**Fix.** The minimum is also two checkpoints a second. Single runs, from the heal to a lag below 10:

| Links | Before | After |
|---|---|---|
| 1,000 Mbit/s with 20% loss | 90 s | 30 s |
| 1 Mbit/s | Still 58 behind after 90 s | 70 s |

**Test.** `region_catches_up_with_large_checkpoints_while_heads_are_delayed`. With the earlier minimum,
its scenario ended 21 checkpoints behind.

**Cost.** Checkpoints above 16 kB take more of a narrow link during a catch-up, and fill one that cannot
carry two a second.

**Open.** The pacer still takes retransmissions for a queue, so a lossy link is not used fully: 0.2.0
needed 10 s in the first case. `random_delays_do_not_limit_the_catch_up` is expected to fail.
