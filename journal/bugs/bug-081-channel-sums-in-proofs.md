# A bank's own proofs reveal other banks' amounts

**Found by** an independent test of the promises.

**Symptom.** A bank fetches one of its proofs before and after a transfer between two other banks. The sums of
that channel differ by exactly its amount.

**Cause.** A proof contains its whole checkpoint, because the leaf is a hash of all of it. Each head has the
count and sum of every channel and currency, and its region's totals.

**Fix.** At protocol version 4 a head has a salt, and is hashed and signed in a concealed form, which has the hash of the
whole open form instead of the sums. A checkpoint is hashed with its heads in that form, so the server conceals a bank's
proof without changing its root. Signed heads, pages of checkpoints and the evidence of alarms stay closed to banks,
since those of earlier versions have sums.

The salt must be secret, since an amount has few enough values to try them all, and equal on all replicas, since they
sign one hash. The leader records a secret in an event that no bank can read, and each salt is its hash with the height.
The secret is the hash of a signature that is never published, so the simulator needs no other source of randomness.

| Question | Options | Chosen |
|---|---|---|
| Who checks conservation | Additive commitments with range proofs, which every verifier would need; the auditor | The auditor. `verify-proof` lists `conservation` as unchecked |
| Where the commitment goes | A new field behind a marker, which breaks every decoder of proofs; the unused tree in the head's own channel | That tree. The version byte still tells an earlier verifier to upgrade |
| What starts it | The activation, which has no secret yet; a command | The command. Heads without it keep their bytes, and so do all earlier vectors |

A concealed head has valid signatures, and its absent sums read as zeros. Next to the open form it would have "proved"
a fork of an honest region. So `CertifiedHead::verify` and `Cut::reconcile` refuse it, and only a proof's verifier
accepts it. A stored checkpoint's leaf is no longer the hash of its bytes, which the verified reads had assumed.

The simulator failed 5 of 200 seeds at first: a new leader can propose a second secret before it has executed the first,
and the model expected an event for that ignored command.

**What remains visible.** The counters of each channel, the number of cancelled holds by currency, and the sums of heads
before the secret. That is recorded in a new ledger's first blocks, or in those that follow an activation. A proof of
`held` on a stopped channel reports `may_omit_ending` more often, because the count of endings is concealed too.

Serving fewer checkpoints to a bank is no fix: a quiet channel has one transfer in any interval.
