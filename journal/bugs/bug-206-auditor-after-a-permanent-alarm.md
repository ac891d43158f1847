# Bug 206: a permanent alarm hid later faults from `audit watch` and `audit replay`

**Found by** an independent test of the auditor.

**How it showed.** After a rollback of `fra`, neither command reported a later rollback of `sg`, or said that it had skipped
any check.

**Cause.** Each step ran only if the earlier ones had found nothing, and nothing was pinned after a finding. `replay`
also read only the first alarm of a region. A head with retired keys (bug 187), two contradicting heads in
successive checkpoints, and a fork of member sets each ended the check of all regions in the same way.

**Fix.** A finding ends only the checks of its own region. Both commands go on through the checkpoints, and follow
diverged chains separately. `watch` advances the pins of the regions that passed. Both name what they skipped.

**Test.** In `crates/cli/tests/audit`, the tests with `does_not_hide_the_rollback_of_another` in their names,
`permanent_finding_does_not_stop_the_pins_of_other_regions` and
`alarm_about_one_region_does_not_hide_a_wrong_credit_between_the_others`.

**Cost.** A round with a finding now writes the state file. It pins no checkpoint, so after a permanent alarm each
run verifies all checkpoints since then.
