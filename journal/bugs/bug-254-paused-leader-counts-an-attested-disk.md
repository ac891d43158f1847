# Bug 254: a paused leader continues its term with a falsely attested disk

**Found by** an independent test of restores.

**How it showed.** A leader of three was paused. The others settled a payment to another region, and lost their disks.
One was formatted and falsely attested. The leader resumed, and paid the same balance again before the alarm.

**Cause.** A pause counts as no ticks, and only a candidate learns of an attestation. So no election happened, no entry
marked the resumption as unconfirmed, and writes did not wait for the other regions.

**Fix.** An attestation takes effect only through a marked election.

- An attested member reports its unattested trust to a leader that it has not voted for since the attestation. A
  leader with a quorum admits it with a rejoin entry. One without steps down, and the next election is marked. Stepping
  down at every attestation would have interrupted a healthy region. A mark in the middle of a term would have kept a
  term that the lost disks had superseded.
- That election commits the old leader's whole log, so the payment must not get there. A leader that has not run for an
  election timeout, by either clock, holds writes until a quorum has answered a new round of heartbeats.

**Siblings.** A candidate that was paused after its pre-vote won unmarked, and a handover has no pre-vote. A candidate or
leader of an unmarked term now campaigns again when it learns of an attested grant. An attestation between a vote request
and the output gave the grant its trust without the notice. Both are now added together.

**Tests.** The `attestation` module of the consensus group tests, and
`resumption::paused_leader_accepts_no_write_beside_an_attested_disk` in `replica`.

**Cost.** One round trip before the first write after a pause. One more election if an attested grant arrives late.
A replica that is attested under a running leader counts only after it has caught up.

**Regression.** An independent test of this fix stalled one follower's disk, rebooted the other and attested it truly.
Writes stayed stopped: the rejoin entry needed the stalled disk, whose heartbeat replies kept the leader in office.
An uncounted attested member now says so with each heartbeat reply. The leader steps down if, at two check-quorums with
the same commit index, the attested members would have advanced it. They then hold its whole committed log. Writes resume
after about 2 s, against 0.1 s before this bug's fix. A leader of release 0.2.0 does not receive the
message, and must be restarted. The test is `attestation::attestation_resumes_commits_beside_stalled_disks`.

**No fix exists** for two cases.

- A deposed leader appended a write before it could know: it was cut off, or its pause stopped both clocks. The entry equals
  one that the lost disks acknowledged and a successor confirmed to a client, so the election must keep it.
  `uncommitted_write_of_a_deposed_leader_waits_after_a_false_attestation` is expected to fail.
- An attested voter of release 0.2.0 sends the same messages as a proven one, so a later release cannot mark the election.
  `election_by_an_attested_empty_disk_of_an_earlier_release_is_marked` is expected to fail.
