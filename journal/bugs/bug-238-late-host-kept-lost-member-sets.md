# Bug 238: a host that missed a restore kept the lost member sets

**Found by** an independent test of restores.

**How it showed.** A region was restored to before a change of members while one host was down, which then returned.
After a lost addition, the next power cut elected no leader: that host waited for a voter that was no member. After
the lost replacement of a majority, its start alone made the restored replicas stop as removed.

**Cause.** Only `restore --whole-region` dropped sets from the record next to the key. The late host used them in
elections, and showed them in its handshakes.

**Fix.** A replica drops recorded sets that a linearizable read still lacks, if its log has a restore after the last
set that it has executed. It keeps them while they list its only key. And `restore --accept-rollback` records the
hashes of the sets that it gives up, so that its host ignores a handshake that shows one.

**Tests.** In `backup::members`: `host_that_missed_a_restore_drops_the_member_sets_that_it_gave_up` and
`removals_that_a_restore_gave_up_do_not_stop_the_restored_replicas`.

**Still open.** A host whose lost sets removed a majority refuses those replicas, so it cannot rejoin until its record
is deleted. Restored hosts that never recorded the sets still stop when it shows them, and other regions can retire
them. They see what [removed hosts on old disks](bug-069-removed-hosts-start-again.md) would, which must stop: a set
does not say whether it precedes or follows a restore. `lost_removals_that_the_restored_hosts_never_recorded_do_not_stop_them`
is expected to fail.

That test has no safe fix. Compare it with a run in which the added replicas still serve the region, and cannot reach
the late host or the restored ones. No restored host had a record of them, so nothing has checked that they stopped. The
restored hosts have the same files and messages in both runs, and in the second they must stop, or a balance is paid
twice. If another restored host has recorded the sets as discarded, it could tell the others. That needs a new field in
the handshake, and was not tried.

**Cost.** The record has one more field, which earlier releases ignore.

**Second fix.** An independent test of the first found that the running process kept the lost voters for its own
campaigns. If it had the longest log, no leader was elected. A member that is proven without a pending attestation now
ignores the recorded voters, as it already did when it voted. The test is
`voter_wait::member_that_has_rejoined_waits_for_no_voter_of_a_lost_configuration`.

The same test found that a set which was kept for the host's key still made it refuse every shorter candidate after
a power cut. Such a set is now marked as discarded, and only proves the key. The test is
`host_whose_key_rotation_a_restore_gave_up_votes_after_a_power_cut`.

**A regression.** An independent test repeated a restore from a newer disk, which recovered the sets that the first had
given up. Their hashes stayed in the record, and hid every later set, so three old disks of seven elected a leader and
paid a balance twice. A replica now removes the hash of each set that it executes. The test is
`member_sets_that_a_second_restore_recovers_are_recorded_again`.

**Third fix.** The same test changed another member before such a host had rotated its key again. The region then has
its own set of the lost one's number, and refuses the host, so an election after a power cut waits for it. The record
now keeps each key's signature of the certificate, and a proof adds that of the key which the executed member set lists.
The host then votes like any replica that has lost its key. Verifiers are unchanged, so no set of a fork counts.
`host_whose_key_rotation_a_restore_gave_up_votes_after_another_member_change` fails without it. The record has one more
field, which earlier releases ignore.

**Fourth fix.** An independent test of the third rotated the key once before the backup, and started the host on an
empty disk. Its executed set was the trust root's, so it offered the wrong signature, and could execute nothing while it
was refused. A host with two keys had no room for any. A proof now has up to 8 signatures: after those above, the other
recorded ones, newest first. The encoding is unchanged, and 0.2.0 checks the first two. A refused proof costs up to four
times the verifications. `host_with_an_empty_disk_votes_after_a_restore_lost_its_second_rotation` and
`host_with_two_keys_catches_up_after_a_restore_lost_its_rotation` fail without it.

**Still open after it.** The listed key is erased, so it cannot sign a renewed certificate. The host's present key is
endorsed only by a set that the region gave up. Accepting that would admit every host of a fork, and keeping erased keys
would defeat the rotation. The host needs `rotate-key`, as one whose key and record are lost does.
`host_with_a_renewed_certificate_catches_up_after_a_restore_lost_its_rotation` is expected to fail. By the bound of 8, the
same holds for an empty disk after more than five lost rotations of one host; that was not run.
