# Bug 327: details could be replaced by their digest, undetected

**Found by** a model tester of access rights.

**How it showed.** In a backup or an export, a transfer's details were replaced by their digest. Every check passed, and the restored region
had no details. For a cross-region transfer, the replay of an edited export convicted an honest region.

**Cause.** Both forms have the same hash, so that a receipt stays valid without the details. Nothing required the open form of a chain.

**Fix.**

- The replay reports the digest form as a `hash_mismatch`, at any version. It goes on after a local transfer. After a cross-region one it
  stops in that region, because the hashes of its channel batches cover the open form.
- In a block from version 5 on, `backup verify`, a restore, and a replica's execution, reads and scrub take it for a rewrite.
  A destination refuses such a hold, so that a faulty source cannot quarantine its replicas.

Refusing it in the decoder was rejected: a ledger that release 0.4 restored from such a backup would never start again, and nothing can
bring the text back. For the same reason a cancellation or an expiry may have the digest form, which only the replay reports.

**Tests.** `details_that_were_replaced_by_their_digest_are_a_hash_mismatch` and
`details_that_were_replaced_by_their_digest_are_a_rewrite_from_version_5_on`.

**Cost.** One comparison for each executed transfer.
