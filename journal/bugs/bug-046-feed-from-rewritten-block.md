# Feeds and statements served a rewritten block

**Found by.** An independent test of the safeguards against tampering.

**How it showed.** A follower answered with a changed amount until its scrub reached the block.

**Cause.** Sequential reads did not hash the blocks. The activity index stored sums from the same
reads, and the audit export served them.

**Fix.** [Every read verifies its blocks](bug-010-batch-resend-after-rewritten-block.md).

**Tests.** `no_kind_of_read_uses_a_rewritten_block`. Two tests of lookups now stall all maintenance
instead of the scrub alone, because the activity index would find their block first. The cluster
test of a rewrite without a scrub required a replica to export the block; it now requires the
quarantine and the auditor's finding, and `audit::replay` still replays such an export.

**Cost and limits.** Feeds, statements, exports and the activity index hash each block that is not
cached. The slowdown was not measured.
