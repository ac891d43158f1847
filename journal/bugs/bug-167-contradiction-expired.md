# Bug 167: a region adopted contradicted clocks during a later outage

**Found by** an independent test of the fix of [bug 54](bug-054-restart-with-clocks-ahead.md).

**How it showed.** A region restarted with clocks that were wrong by an hour, and other regions
contradicted them. 60 s into a later outage, it judged deadlines by those clocks.

**Cause.** The bounds of a contradicted time came from the regions' samples. Once those expired, both
bounds were the wrong clocks.

**Fix.** A replica with neither a reference nor a current sample uses the expired ones for the
contradiction and its bounds, and relays them to a voter that restarts. They confirm no time. Clocks that
are corrected during the outage agree with them, and are accepted.

**Test.** `contradiction_outlasts_an_outage_and_the_restart_of_a_replica`, which failed before.
