# Bug 401: a recovery took a lost member set for a kept one

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** After a readmission, `region recover` listed no lost set, and started an epoch that elected no leader.

**Cause.** A set at the height of an unexecuted block was taken to be in that block, and a restored host had executed none of its rebuild.

**Fix.** The rebuild is now committed and executed ([bug 316](bug-316-host-with-superseded-rebuild.md)). The selected replica executes any other
uncommitted blocks up to each known set on a copy of its state, so the assumption is gone.

**Test.** `member_set_at_the_height_of_an_uncommitted_block_is_not_taken_for_kept`.

**Cost.** None beyond that of [bug 314](bug-314-rebuild-of-superseded-request.md).
