# An alarm about a peer stopped the scrub

**Found by.** An independent test of the links between regions.

**How it showed.** After an alarm about another region, an honest region never found damage on its
disks.

**Cause.** The stopped link stays in `Reconciling`, and the scrub, merges, the activity index,
outbox discards and snapshots all yielded to that mode.

**Fix.** A stopped link does not count as reconciling. Maintenance also resumes when a replay has
not advanced for 10 s, as when it is paused, or has lasted 10 minutes.

**Tests.** `scrub_continues_after_an_alarm_about_another_region` and
`maintenance_yields_only_to_a_recent_replay_that_advances`.

**Cost and limits.** A replay of over 10 minutes shares the disk with maintenance.
