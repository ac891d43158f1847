# The release of an archived hold stopped every feed

**Found by** a model tester.

**Symptom.** While the archive was down, one such release gave every bank 503 for feeds, statements and
listings.

**Cause.** The activity indexer took the hold's bank from its block, and used the outbox only for a large
backlog.

**Fix.** It uses the outbox whenever the block is archived. A replica with an archive keeps a resolved batch
in the outbox until the stored index has its release, unless disk space is short.

**Test.** `scripts::archived_holds::release_of_an_archived_hold_is_indexed_while_the_archive_is_down` in the
simulator.

A first version found the retained batches by a binary search. In 3 of 60 simulator seeds the scrub then
reported one after a restart, which had lost the mask of its cancelled hold. Each is now verified, and at
most 256 stay.

**Cost.** Resolved batches can stay on disk until a later snapshot. A page that lists such a release for a
bank with entries beside the hold needs the archive once the batch is freed.
