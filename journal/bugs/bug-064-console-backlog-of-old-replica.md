# Bug 64: the console showed an old backlog as current

**Found by** an independent test of the console.

**How it showed.** With only a lagging replica of a region running, the console showed a backlog of 0,
read "0 s ago", while money was held. A lone replica could also show a count without its value.

**Causes.** A row's age was that of the poll, not of the replica's state. The value came from the last
executed seal, and a replica that restarts at its snapshot without a quorum executes none.

**Fix.** A region's links are stale unless the reporting replica is ready and has a recent head. They
then have the age of that head, or an unknown one; `zledger status` adds `(stale)`. The value comes from
the same state as the count.

**Tests.** `overview::links_of_a_replica_that_does_not_commit_have_the_age_of_its_head`,
`failover::replica_that_restarts_without_a_quorum_reports_the_value_of_its_backlog`, and "a region
without a quorum blocks its links" in Chromium.

**Cost.** A link's `observed_at` in `status --json` can be null.
