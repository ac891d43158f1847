# Bug 313: a second readmission accepted blocks that the first had given up

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** A later backup of the retired epoch had an unsent hold. It took the outcome of a transfer of the new epoch, whose payer got its money back.

**Cause.** The request read the peers' records only for the next epoch's number. The heads at the backup's heights were all of the retired epoch, and matched.

**Fix.** A head lists the readmissions of its chain. The backup's last readmission must be among those of each peer's highest head, and the
backup must end at or below the base of the next one. See [log-proof.md](../log-proof.md).

**Test.** `log_of_a_retired_epoch_or_a_superseded_request_is_refused` and `backup_must_be_a_prefix_of_the_chain_that_the_peer_has_followed`.

**Cost.** None.
