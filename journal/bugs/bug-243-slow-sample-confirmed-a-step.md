# Bug 243: a slow link confirmed a wrong step of the clocks

**Found by** an independent test of the fix that lets WAN sessions begin at long round trips.

**Symptom.** At a round trip of 12 s, a step of 6 s was confirmed by two correct regions. Deadlines were misjudged.

**Cause.** A sample is as wide as its round trip, and any overlap counted as support.

**Fix.** A sample that is wider than the tolerance supports a step only if it rules out the previous time.

**Test.** `slow_sample_that_fits_the_previous_time_confirms_no_step` fails without the fix.

**Cost.** Above a round trip of 1 s, a valid correction that is smaller than the round trip can stay unconfirmed.
