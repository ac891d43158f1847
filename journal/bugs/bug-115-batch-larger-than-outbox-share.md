# An import never completed under a small outbox

**Found by** an independent test of the clients.

**Symptom.** With `max_buffered_count` at 16,000 and an empty outbox, every run of an import of 9,000
cross-region transfers got 429, "bank 1 has used its share".

**Cause.** A bank's share is at most half of the outbox, and the import always sent batches of 8,192.

**Fix.** The import reads the limit, and puts at most a quarter of it into one batch. The refusal of a batch that
can never fit now says to split it.

Admitting any batch of an idle bank was rejected: one batch could then exceed the whole outbox, and lock out the
other banks.

**Tests.** `limits::import_larger_than_the_outbox_completes` failed before.

**Cost.** One status read for each bank and region that has several cross-region rows.
