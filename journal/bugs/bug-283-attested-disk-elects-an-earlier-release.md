# Bug 283: an upgraded, attested disk elected a replica of release 0.2.0

**Found by** an independent test of the fixes of bugs 222 and 254.

**How it showed.** A replica of 0.2.0 missed a payment, and the other two disks were lost. One was replaced, upgraded and
falsely attested. It elected the stale replica, which paid the same balance again before the alarm.

**Cause.** The notice of an attestation is a message of protocol version 3. The transport dropped it, and delivered the
grant, which claimed a proven disk. So no entry marked the election.

**Fix.** A grant to a replica that may run an earlier release has the trust without the attestation, and does not make that
leader count the attestation afterwards. A replica with which there has been no handshake is treated alike, because a
queued grant can reach any release. Electing the candidate but withholding acknowledgements would not do: it appends
writes meanwhile, which the next election commits.

**Test.** `attestation::attested_disk_elects_a_candidate_of_an_earlier_release_only_after_its_upgrade` in the consensus
group tests.

**Cost.** During a rolling upgrade, a true attestation cannot elect a replica that is not upgraded yet. If that one has the
newest log, the region waits for its upgrade or for the other voters, and `waiting_for` of the attested replica says so.
