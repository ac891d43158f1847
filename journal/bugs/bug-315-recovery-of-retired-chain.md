# Bug 315: the retired chain was recovered after an approval

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** Hosts were restored from a copy of the backup without the rebuild. The region acknowledged holds that its peers ignored for good.

**Cause.** `region recover` did not read the peers' approvals.

**Fix.** That of [bug 314](bug-314-rebuild-of-superseded-request.md). See [log-proof.md](../log-proof.md).

**Test.** `log_of_a_retired_epoch_or_a_superseded_request_is_refused` and `recovered_log_must_have_the_rebuild_of_the_last_approved_request`.

**Cost.** One more read of each peer.
