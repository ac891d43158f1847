# Bug 232: one wrong clock dated transfers before a region's pause

**Found by** an independent test of clocks.

**Symptom.** All replicas were paused for 8 s, and the leader's clock was wrong. The first transfers were booked 8 s before they were sent.

**Cause.** The leader took the time for paused as soon as a bare majority had replied without agreeing.

**Fix.** It waits for an agreement for 1 s, and repeats its request every 100 ms meanwhile.

**Tests.** `wrong_minority_moves_no_booking_time_after_a_pause` fails without the fix.

**Cost.** Writes wait for 1 s when the time pauses.
