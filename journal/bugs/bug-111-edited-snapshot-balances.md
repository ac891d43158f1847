# A replica served balances from an edited snapshot

**Found by.** An independent test of storage.

**How it showed.** Two balances were exchanged in a snapshot, with a new checksum. The replica
served them, and passed them to the other regions when it led.

**Cause.** A certified head has only the sums of the balances.

**Fix.** The state machine keeps a sum of 128-bit SipHash values over all accounts. A replica that
starts from a snapshot answers no client until its peers have the same sum at a seal. If they
differ, it reports damage and executes its log again.

A digest in the head would change every verifier. One in the snapshot could be computed again like
the checksum.

**Tests.** `snapshot_with_exchanged_balances_is_rebuilt_before_any_answer`.

**Second fix.** The digest also covers the state that no head has: the operators' settings, the members, the
recorded heads, the global log and the banks' counters. The only voter of a region has no peer to ask, so after
a start from a snapshot its scrub executes the log again into a second ledger, and compares the digests. Another
digest is damage. Another header means that the edit has already changed a result, and quarantines the replica,
because a rebuild would replace what clients were told. The tests are
`exchanged_balances_of_the_only_voter_are_detected`, which is no longer expected to fail, and
`snapshot_with_an_edited_counter_of_a_bank_is_rebuilt`.

**Cost and limits.** Two hashes for each account that changes between two seals, one for each account at a
start, and one encoding of the other state at each seal. The only voter holds its accounts and its largest
backlog in memory a second time until that execution ends, and answers meanwhile. None of this was measured.
The sum is no cryptographic commitment. It leaves out the spans that locate a bank's oldest open hold, which can
have 512 items for each bank. Several voters compare nothing before protocol version 3. A leader still sends its
account changes to the mirrors while its own check is pending.

**Regression of the second fix.** An independent test of upgrades found false damage, and replicas that
disagreed about accepting writes. Release 0.2 keeps `has_resumed_local_writes` after a restore or a power cut,
whereas this release clears it when it executes the same log. A start from a snapshot of release 0.2 with that
flag now reads the log back to the last resumption, and clears the flag if a possible loss follows it. The test is
`snapshot_of_release_0_2_has_resumed_writes_only_if_the_log_has`. Each start of such a region reads that part of
the log, until its next snapshot. A review of the changes to execution since 0.1 found no other such state.
