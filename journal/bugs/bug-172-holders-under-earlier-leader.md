# A leader of 0.2.0 could not replace crashed mirror holders

**Found by** an independent test of [the fix to remote reads](bug-068-refused-remote-reads.md).

**Symptom.** In a rolling upgrade, replicas 3 to 6 were upgraded and the leader was not. After replicas
1 and 2 crashed, the readable checkpoint stopped until the leader changed.

**Cause.** That leader removes all holders but three, and takes a replacement only from the replicas
that report `Standby`. An upgraded replica ignored its removal, and never did.

**Fix.** A removed replica reports `Standby` until it is assigned again or the term ends. It keeps its
files.

**Test.** `outages::replica_that_an_earlier_leader_removes_can_replace_a_holder` failed before. No cost.
