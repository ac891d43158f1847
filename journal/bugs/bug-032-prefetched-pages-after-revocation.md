# An isolated replica gave prefetched pages to a revoked credential

**Found by** an independent test of the API's guards.

**Symptom.** A follower was cut off while a bank paged through its feed. After the region had confirmed the
revocation, the follower served 4,000 more events.

**Cause.** A replica learns of a revocation through the ReadIndex of each read. A page that was read ahead had
made its ReadIndex before its request arrived. Statements and the later pages of streams had the same gap.

**Fix.** Each such page waits for a new ReadIndex before it is sent. The credential is also checked once more
after a handler's last poll, in which a ReadIndex can both start and end.

**Tests.** `credentials::replica_that_may_have_missed_a_revocation_serves_no_page_that_it_read_ahead` covers
pages of feeds and statements, and failed before. No test isolates a replica in the middle of a stream.

**Cost.** One more ReadIndex for each page.
