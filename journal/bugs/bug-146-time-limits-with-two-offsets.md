# Bug 146: a false `TM01` for times with two offsets

**Found by.** An independent test of the ISO 20022 fixes.

**Symptom.** `FrTm` 07:00+08:00 with `RjctTm` 17:00Z was `TM01` between the two.

**Cause.** Each time was placed within the day by itself, which put the end before the start.

**Fix.** An end in another zone that precedes `FrTm` is on the next day.

**Test.** `terms::a_limit_in_another_zone_follows_the_start_time` failed without the fix.
