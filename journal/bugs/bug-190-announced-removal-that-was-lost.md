# Bug 190: a removal that a restore had given up stopped the channels

**Found by** an independent test of restores.

**How it showed.** A cut-off region removed replica 2, and was restored to before that with
`--accept-rollback`. A host that missed the restore returned with an empty disk. From then on, transfers
stayed held whenever replica 2 led, with every link up and no alarm.

**Cause.** That host still had the set next to its key, and showed it in its handshakes. Since
[bug 35](bug-035-added-leaders-never-connect.md), other regions followed such sets, and took replica 2 for retired.

**Fix.** A set that the chain has not recorded only adds addresses. It retires replicas only if they are a
majority of an earlier set, as in [bug 69](bug-069-removed-hosts-start-again.md), because those could run
a second copy of the region. The late host [drops the set](bug-238-late-host-kept-lost-member-sets.md) once it has rejoined.

**Test.** `members::tests::removal_of_a_minority_retires_it_only_once_it_is_executed` in `server`. It fails if
every announced removal retires its replica again.

**Cost.** Another region refuses a removed minority once it has recorded the removal, as in release 0.2,
and no longer from the first handshake that shows it.
