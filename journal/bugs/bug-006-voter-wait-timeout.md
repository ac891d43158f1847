# Bug 6: old disks won an election once the wait for voters expired

**Found by** independent tests of restored and reformatted disks.

**How it showed.** Four of seven replicas commit. The region reboots, two of the four get old or newly
formatted disks, and the other two start late. After 10 s, the five without the transfers elected a
leader, and the transfers were lost although two current disks existed.

**Cause.** The wait for all voters had a timeout, after which five unverified disks were a quorum.
A longer timeout only moves the loss.

**Fix.** The timeout is gone. An election needs a proven majority, or every voter that is not known to
be behind. Each entry is on four disks, so with up to three old ones a current disk must consent.
`waiting_for` names the missing voters, the number of attestations that replace them, and the guide.

Two things depended on the timeout:

- A replica whose log repair needs a leader sent no consensus message, so each would now have waited
  for the other. It answers a vote request as behind, but only if the candidate's log reaches its own
  commit index, and the candidate has failed to fill the gap. The first version lacked the second
  condition: an independent test then lost the last block of the only current disk during a brief repair
  (`election_after_a_power_cut_waits_for_a_repair_that_peers_can_complete`).
- Attestation is now the way past a dead host, and it skipped the wait for the other regions. In a test,
  four false attestations paid a balance again although a reachable region knew the lost head. An
  attested candidate now marks its election as unconfirmed, and skips terms so that a late disk sees
  the conflict. A candidate that was not attested cannot tell attested voters from proven ones.

**Tests.** `double_rollback::region_waits_for_the_current_disks_and_loses_nothing` and
`region_that_resumed_on_false_attestations_…`, on real processes; `voter_wait::*` in the consensus
group tests; `resumption::election_after_a_power_cut_does_not_wait_for_a_repair_that_needs_a_leader`.
The tests that required five of seven to resume now require six to wait. Those of a late disk's
quarantine reach the loss through false attestations. The simulator's two restored disks now start up
to twice the former timeout apart, instead of half. Its operator attests intact disks exactly when a voter
is dead for good and no proven majority is left; its faults and seeds are otherwise unchanged.

**Cost.** After a power cut, at creation and after a region's restore, one missing host stops the
region until it starts or a majority's disks are attested. Before, two of seven could be missing. A
one-way partition of the voter with the longest log has the same effect. An attested region that is
cut off waits 10 s before its first write.
