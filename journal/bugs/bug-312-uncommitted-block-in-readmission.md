# Bug 312: a readmission gave a settled transfer's outcome to a hold that was never committed

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** The backup was extended from a deposed leader's disk, as the manual says. Its last block had a hold X, and the committed chain had a
hold Y of the same amount under that sequence number. X was released, Y's resend was paid again, and `reconcile` passed.

**Cause.** `create --from-disk` did not mark uncommitted blocks. The plan compared holds in the channel's tree only by counts and sums, and compared
no outcome if the backup had decided more holds than the peer had outcomes of.

**Fix.** The manifest records the last block that a disk knew to be committed. If a peer has seen a later head than the backup's end, the
request starts from that block. The plan compares each unresolved hold, and each outcome that the peer has applied, by content. See [log-proof.md](../log-proof.md).

**Test.** `backup_with_another_hold_than_the_peer_has_decided_is_refused`, `backup_with_another_outcome_than_the_peer_has_applied_is_refused`,
`manifest_marks_the_blocks_that_no_disk_knows_to_be_committed` and `readmission_omits_uncommitted_blocks_if_the_chain_has_gone_on`.

**Cost.** A lagging disk's last block can be committed without its knowing. It is then lost with the later ones, and resent like them. Release 0.4
cannot read a manifest with `committed_height`.
