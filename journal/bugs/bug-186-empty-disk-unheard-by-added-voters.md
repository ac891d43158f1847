# Added voters waited for ever for a running voter with an empty disk

**Found by** an independent test of the operator's procedures.

**Symptom.** After a power cut, one voter was started after `--format replacement`. If the newest log was on
an added replica, the region elected no leader, and reported that it waited for that voter to start.

**Cause.** An election without a proven quorum skips a voter only if it is known to be behind. An empty log
has the trust root's configuration, so the replica announced itself to the initial voters alone, and it
ignores vote requests.

**Fix.** A member that is behind answers every vote request with its announcement.

**Test.** `membership::added_voters_do_not_wait_for_a_running_one_with_an_empty_disk` in
`crates/consensus/tests/group`.
