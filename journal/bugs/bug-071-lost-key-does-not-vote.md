# Bug 71: a replica with a replaced signing key did not vote

**Found by** an independent test of the operator's procedures.

**How it showed.** With one such replica and one crashed one of three, the region refused writes.

**Cause.** Since 0.2.0, peers require a listed key's signature of the TLS certificate, and the replica
made it anew for each connection.

**Fix.** The replica stores that signature in `listing-REGION-INDEX.json`. It is public, and useless
without the TLS key. Accepting the certificate alone would have let the authority's custodian vote. A
rotation retires the stored signature with its key. Such a replica hands over the leadership, and does not
count toward the majority of a member change.

**Test.** `deployment_guide::procedures::replica_with_a_lost_signing_key_votes_until_its_key_is_rotated`.

**Limit.** A host that also lacks that file or its certificate cannot be told from an impostor, and is
refused until `rotate-key`.
