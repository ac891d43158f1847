# An edited derived file turned a refund into a settlement

**Found by.** An independent test of storage.

**How it showed.** With the refund flag of one resolution cleared, and a new checksum, a replica
reported a refunded transfer as settled.

**Cause.** The status came from that flag.

**Fix.** The file supplies only a position. The status comes from the verified event there, which
must resolve that hold.

**Tests.** `refund_that_is_edited_into_a_release_is_not_reported_as_settled`.

**Cost and limits.** Reading a released transfer also loads the block of its release.
