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

**Cost and limits.** Two hashes for each account that changes between two seals, and one for each
account at a start. That was not measured. The sum is no cryptographic commitment, and covers no
other state of the snapshot. A leader still sends its account changes to the mirrors while its own
check is pending.

A region of one voter has no peer to ask, and whoever can edit its directory can also compute any
local digest. Only executing the whole log at each start would show the edit.
`exchanged_balances_of_the_only_voter_are_detected` is expected to fail.
