# Bug 241: a return to release 0.1 or 0.2 reported disk damage

**Found by** an independent test that checks clients' records under faults.

**How it showed.** A replica was upgraded under load, and returned to 0.2.0 before its next snapshot. It reported
"the snapshot at height 33 and term 1 does not match the index (height 0)", raised `ZledgerStorageDamage`, and
executed its whole log again. No data was lost.

**Cause.** An id index without fingerprints is built again. The first start replaced its manifest with an empty one
and removed its runs, and the new entries stayed in memory until a memtable was full or a snapshot was due. Both
earlier releases need an index that reaches their snapshot.

**Fix.** The earlier manifest and its runs stay untouched until the new index is durable up to the same height. Until
then the new manifest is `derived-ids.run-manifest`. The earlier releases remove that file together with the new
runs, because of its prefix. A flush at the end of the rebuild would have left the fault for a return during the
rebuild, or after a failed start, which is when an operator is most likely to return.

**Tests.** `index_upgrade::*` in the storage crate. `crash_leaves_the_earlier_index_or_one_that_is_as_high` failed
without the fix. On real processes, a return to either release reported damage before, and now starts from its snapshot.

**Cost.** The disk holds both indexes during the rebuild, at about 13 bytes per key each.

**Changed test.** `index_of_an_earlier_release_is_rebuilt_across_restarts_without_a_finding` now syncs the manifest
that it prepares, as those releases do. It had relied on the first start to replace that file before a power cut.
`release_0_*_is_opened_verified_and_continued` required that the start removes the earlier index. They now require
that its files stay unchanged, like every other file of the set.
