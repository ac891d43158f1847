# Reads of the archive stalled other requests

**Found by** a model tester.

**Symptom.** With a slow bucket, large lookups delayed another bank's new transfers by 3 to 7 s, and peers'
proofs delayed local ones by 3 to 5 s.

**Cause.** Both waited for the store on threads that other requests need: those of the API, and the only
history thread.

**Fix.** Both run without the archive first, and move to its threads if they need it. Feeds and statements
still wait on the API's blocking threads, but at most 32 of those 64 at once.

The scrub had the same fault on the thread of snapshots and the id index. It now has each block loaded by
another thread.

**Test.** `archive_destinations::scrub_reads_the_archive_only_through_its_threads`,
`archive_destinations::large_lookup_waits_for_the_archive_only_on_its_threads` and
`archive::access::tests::only_shared_threads_are_limited`.

**Cost.** Such a read repeats its local part. A further feed or statement that needs the archive gets 503.
