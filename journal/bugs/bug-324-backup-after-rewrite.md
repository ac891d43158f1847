# Bug 324: a backup was extended with a rewritten chain

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** After `dev tamper --rehash`, `follow` and `create` appended the new chain's blocks and head to the true ones. The backup then failed `verify`.

**Cause.** They compared only the last log entry, which has no hash of the earlier ones.

**Fix.** Each page is followed by a comparison of the replica's tree of headers with the one verified so far, at first that of the manifest's head.
The blocks above that head are compared once, entry by entry. A head is stored only if it is of that tree. See [log-proof.md](../log-proof.md).

**Test.** `backup_is_not_extended_after_a_rewrite_of_an_earlier_block`.

**Cost.** One small request for each page. The first online run on a copy of a disk reads all its blocks again, because it has no head.
