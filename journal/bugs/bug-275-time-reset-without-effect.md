# Bug 275: a time reset was acknowledged without effect

**Found by** a review of the clock code.

**Symptom.** While a region's time was behind that of the other regions, `admin time reset` reported success and moved no time. The reset
then took effect whenever the time was no longer behind.

**Cause.** No block starts a new epoch with a time that may be in the past, but the command was ordered all the same.

**Fix.** The leader refuses the command in that state, and the error names the cause.

**Tests.** `time_reset_that_would_have_no_effect_is_refused` and `reset_is_refused_while_the_other_regions_are_ahead` fail without the fix.

**Cost.** The operator repeats the command once the clocks are correct. A time that falls behind between the command's block and the next still delays the reset.
