# A bank's own proofs reveal other banks' amounts

**Found by** an independent test of the promises.

**Symptom.** A bank fetches one of its proofs before and after a transfer between two other banks. The sums of
that channel differ by exactly its amount. **This bug is open.**

**Cause.** A proof contains its whole checkpoint, because the leaf is a hash of all of it. Each head has the
count and sum of every channel and currency, and its region's totals.

**Tests.** `proof_hides_the_amount_of_a_transfer_of_another_bank` is expected to fail.

**What a fix needs.** A new head format, in a new protocol version. The signed head replaces `totals` and each
channel's `flows` with a commitment, `hash(salt, figures)`, and keeps the trees and the three counters, which
the steps of a proof need. Regions, auditors and operators get the figures and the salt beside the head. A
bank gets only the commitment, in proofs, `/v1/audit/head`, `/v1/audit/checkpoints` and the evidence of
alarms.

The salt must be secret, since an amount has few enough values to try them all, and equal on all replicas,
since they sign one hash. It can be derived from the height and a random value that the leader records in an
event which no bank can read. Replay then recomputes it.

`verify-proof` could then no longer check that the checkpoint conserves money, which is a promise today.
Either that check moves to the auditor, who supplies the root, or the commitments are additive, such as
Pedersen's, with range proofs. Checkpoints from before the change keep their hashes and so their sums. The
counters would still reveal how many transfers there were.

Serving fewer checkpoints to a bank is no fix: a quiet channel has one transfer in any interval. The change
touches heads, alarms, channels, replay and the Go verifier, and was not attempted.
