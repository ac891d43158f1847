# `audit export` failed with many regions and currencies

**Found by** an independent test of the documented limits.

**Symptom.** With 8 regions and 170 currencies, the first page exceeded the client's limit of 64 MiB, on every
attempt.

**Cause.** A page ended at a weight in which a recorded head counts as 1, whatever its size. Pages of
checkpoints ended at a count.

**Fix.** Both kinds of page also end once they have 1 MiB.

**Tests.** `page_of_blocks_is_bounded_in_bytes` failed before.

**Cost.** A replica encodes each exported block twice. That was not measured.
