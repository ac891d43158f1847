# Bug 270: the backlog chart drew a lagging replica's count as current

**Found by** an independent test of the console, by reading the code. It was not shown in a browser.

**How it showed.** If only a replica without a leader answered, the table of links marked its backlog as stale. The chart
drew the same count, which could be 0, at the present time.

**Cause.** The sampler only checked that some replica had answered.

**Fix.** It uses the links' own `is_stale`, and leaves a gap.

**Test.** `links_of_a_replica_that_does_not_commit_have_the_age_of_its_head` in `console`. It failed with the old condition.
