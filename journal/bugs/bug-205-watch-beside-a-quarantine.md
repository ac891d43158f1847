# Bug 205: `audit watch` dropped the proof of a rollback while a replica was quarantined

**Found by** an independent test of the auditor.

**How it showed.** With a follower of `va` quarantined, `watch --once` reported only that alarm, although it had proven a
rollback of `sg`. It wrote no evidence.

**Cause.** To avoid blaming others for the consequences of a fault, the round discarded every finding that was not
about the region of an alarm.

**Fix.** Only two kinds of finding can be such a consequence: differing checkpoints, and an uncertified head in a
checkpoint. Only they are omitted, and only if the region concerned has a finding with evidence.

**Test.** `watch::alarm_about_one_region_does_not_hide_the_rollback_of_another`.

**Cost.** None.
