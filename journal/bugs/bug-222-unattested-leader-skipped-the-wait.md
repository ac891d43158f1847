# Bug 222: an unattested leader skipped the wait for the other regions

**Found by** an independent test of restores.

**How it showed.** Six of seven hosts were restored with `--accept-rollback`, and four were attested. One of the
other two won the election. It settled a transfer half a second before the alarm, from a balance that the lost blocks
had already paid to a reachable region.

**Cause.** An election counted as unproven only if the *candidate* was attested. The grants of attested voters
looked like any proven ones. The same held after a power cut with a false attestation. The flag was also lost by a
restart before the election, and by hearing of a first leader that then failed without replicating its mark.

**Fix.** An attested voter says so before it answers a vote request (protocol version 3). The flag lasts until a
leader has committed the second entry of its term. Only then does the marker keep the attested trust, so an earlier
restart withdraws the attestation. The same test had found that it did not, against the manual.
The first election after a restore is always marked, whatever the voters' release.

**Tests.** `voter_wait::election_by_attested_voters_is_marked_*` and
`restart_withdraws_an_attestation_until_a_leader_has_committed`, in `crates/consensus/tests/group`.

**Cost.** Every election with an attested voter now holds writes until the other regions answer, for at most 10 s,
and has the other effects of an unproven one. Before, only those that an attested replica won did.
A replica that restarts between its attestation and the election must be attested again.

**Second fix.** An independent test of the first found two gaps. An attested empty disk is in term 0, so its notice
was dropped as malformed, and money was spent twice again. The notice now has the term of the grant, and shares its
fate. And an attestation erased the stored fact that a disk is behind, so it outlasted a reboot. That is now erased
only with the lasting proof. The tests are `voter_wait::election_by_an_attested_empty_disk_is_marked`, and
`disk_that_was_attested_without_an_election_is_behind_again_after_a_reboot` in `replica`.

**Simulator.** Seed 28025375 then failed to elect a leader. An attested replica had led for an instant and restarted before
a commit, which withdraws its attestation. The simulated operator took it for proven, and did not repeat the attestation that
`waiting_for` asked for. It now does, only for a disk that it has attested and that has executed nothing since; a second reader asked for that condition. The seed failed before that change, and passes.
