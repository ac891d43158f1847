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

## Retransmissions were taken for a queue

That minimum left a lossy link far from full: 0.2.0 needed 10 s in the first case. At 20% loss, the
acknowledgement of a head took 0.5 to 2 s, and behind the queue of a link of 1 Mbit/s it took 0.7 to 2.4 s.
So no filter of that delay alone separates them, and one that was tried still needed 32 to 58 s. The
transport's rate estimate does not either, because it ignores a link that is slower than configured while
the load is far below the configured rate.

**Fix.** The lost probes measure the loss, and the pacer deducts one round trip for each 6% of them, up
to 1.5 s. It also treats only a lasting delay as a queue: the rate stops growing after 0.7 s, and falls
after 2 s. Meanwhile the bytes sent per delay stay constant.

Separate processes, 170 currencies and an outage of 60 s, from the heal to a lag below 10:

| Links | Before | After |
|---|---|---|
| 1,000 Mbit/s with 20% loss, three runs | 14, 23 and 36 s | 8, 9 and 9 s |
| 1 Mbit/s | 61 s | 65 s |
| 1 Mbit/s, configured as 1,000 | 82 s | 75 s |

No run after the fix had more than 1.6 s between two checkpoints.

**Tests.** `retransmissions_on_a_lossy_link_do_not_limit_the_catch_up` and
`random_delays_do_not_limit_the_catch_up`. Both failed before.

**Cost.** In the gateway's harness, the mean queue during a catch-up at 1 Mbit/s grew from 1.1 to 1.4 s. Its
maximum stayed at 2.9 s. A link that is both narrow and lossy can have up to 1.5 s more.
