# A host that a restore left out voted for the loss of its blocks

**Found by** a review of the restore's steps for further ways to lose a surviving block.

**Symptom.** Two of three hosts were restored, and all three were started. The third had the only copy
of a settled transfer, and helped to elect a leader without it.

**Cause.** Only `restore` compared a host's log with the backup. To an election, the restore's term made
the restored log the newest.

**Fix.** A member ignores a candidate if its own entry at the candidate's last index is from before that
candidate's restore, and names this in `waiting_for`. An election without a proven quorum needs every
voter, so the region waits.

**Test.** `backup::surviving_disks::host_that_the_restore_left_out_prevents_the_loss_of_its_blocks`.

**Second fix.** That guard was only a refused vote. A group test showed five ways past it: an attested
majority; a left-out host that is behind, and so is not waited for; a backup from a deposed leader, beside a
shorter log of a newer term; a second restore, whose term is in the same range as the first's; and hosts
restored from backups of different lengths. A vote request shows too little for the last three, so the
restored member decides. Peers answer its request with the end of their logs (`LogEnd`, protocol version 3),
and it campaigns only once every reachable voter's end is in its backup, or superseded there. A conflict stays
recorded after that peer stops. A host that returns after an attested restore now also keeps the blocks whose
commit it had not stored, and is quarantined. The tests are `restore` in `crates/consensus/tests/group`, and
`attested_majority_does_not_override_a_host_that_the_restore_left_out`. An independent test of the operator's
procedures showed the third and fourth way on real processes, and their reverse: a host that was restored
late, after a repeated check, took the leadership of its running region and stopped it.

**Cost and limits.** With a voter down, an attested restore elects no leader for three election timeouts after
the start. A left-out voter that is under repair, or is behind and runs release 0.2, cannot report its log, so
the region waits until it is restored or stopped. A candidate of release 0.2 makes no comparison. An
attestation while the host is unreachable is the operator's statement that its blocks are gone.

**Third fix.** An independent test of the second found two more ways. A learner gets no vote request, so it
reported no log. A voter under repair sends no consensus message, so it counted as down, and the operator was
told to attest. The comparison now covers every member and every connected replica, and an announcement is
answered with the log's end too. The first leader's own new entries no longer count as a conflict for a member
that had compared its log before: if it failed without replicating them, no election followed. A member with a
shorter backup no longer takes itself to be behind one that was restored later, which had blocked their
election at some seeds. The tests are the last three of `restore` in `crates/consensus/tests/group`, and
`attested_majority_does_not_override_a_host_whose_log_is_under_repair`.

**Cost and limits of the third fix.** A left-out learner of release 0.2 or a quarantined replica blocks the
election until it is stopped or restored. A restored learner of that release is recognized by its term; the
simulator showed the need. A replica that joined
after the backup counts only once it is connected. A member that first hears of the first leader by its log's
end still records a conflict, until it sees a leader or restarts.

**Fourth fix.** Two ways were left. If a learner with the only copy of some blocks was down, the restored voters
elected a leader, and asked for nothing. An election without a proven quorum now also needs the log's end of each
learner, but only while the candidate's log ends with a restore. `waiting_for` names the learner. A restored voter
is proven only by an attestation, so attesting a majority is the way on without it, as without a voter.

And a replica opened its `peer_address` only after its data directory, so a slow start counted as down, and an
attestation gave up its blocks. The port is now bound first. A peer counts as running from the TCP connection on,
for as long as the handshake is pending, times out or refuses its key. Any other failure counts as down, because a
proxy accepts connections for a dead replica too.

The tests are `restored_voters_wait_for_a_learner_that_is_down` and the three after it, and
`attested_majority_does_not_override_a_host_that_is_starting` on real processes.

**Cost of the fourth fix.** A restore from a backup that lists a learner needs that learner, or attestations. Power
cuts and failovers do not. A paused replica, or one with a refused key, now blocks an attested restore until it is
stopped.

**Checks of the tests.** `attested_majority_does_not_override_a_host_whose_log_is_under_repair` fails if the transport
reports no connection: no restored replica names the one under repair. The test of a starting host fails in the same
way on the previous binary, and both tests of a stopped learner fail without its rule. On real processes, the previous
binary elected a leader without a stopped learner. This one waited, and both ways on worked.

**A failure of the simulator.** At seed 7079 with two regions of five, a restored region that ran the older release
waited for good for a voter that was behind. The simulator's older release is the current code without its later
messages, so it compared logs and got no answer. A real one compares none. Machines of one release now exchange the
ends of their logs there. Between releases the message is still dropped, and the wait is the cost named above.
