# Bug 254: a paused leader continues its term with a falsely attested disk

**Found by** an independent test of restores.

**How it showed.** A leader of three was paused. The others settled a payment to another region, and lost their disks.
One was formatted and falsely attested. The leader resumed, and paid the same balance again before the alarm.

**Cause.** A pause counts as no ticks, and only a candidate learns of an attestation. So no election happened, no entry
marked the resumption as unconfirmed, and writes did not wait for the other regions.

**Still open.** No fix was tried, for lack of time. A leader could step down when its quorum first depends on an
attested member. Stepping down at every attestation would interrupt a healthy region.
`voter_wait::paused_leader_marks_its_resumption_with_an_attested_disk` is expected to fail.

An attested voter of release 0.2.0 has the same effect without a pause. It sends the same messages as a proven one, so a
later release cannot mark the election. `election_by_an_attested_empty_disk_of_an_earlier_release_is_marked` is
expected to fail.
