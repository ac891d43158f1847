# Bug 130: a page resolved and fired again at a leader change

**Found by** an independent test of the alert rules.

**Cause.** Rules read the leader's series. Scrapes are staggered, so an evaluation can see no leader.
During the election itself no replica is ready either, which a first fix overlooked.

**Fix.** All such rules use one recorded selector. While a region shows no leader, its ready followers
stand in, and without those the replicas that were ready in the last 70 s. Followers export the skew
between regions too: polled through four leader changes, they had it throughout, except just after their start.

**Tests.** "a page continues while the scrapes of a leader change show no leader" and "a page continues
while an election leaves no replica ready" in `alerts.test.yml`. Each failed before its part of the fix.

**A lasting loss of the quorum.** An independent test of that fix found the selector empty after the 70 s.
A backlog's page then resolved, and `ZledgerLinkAutonomous` paged about a link that was only blocked. Every
replica now stands in from then on, except in the rules about clocks. `ZledgerLedgerTimePaused` also needs a
replica that samples a majority, since one without a quorum reports a pause too. The test is "a lasting loss of
the quorum keeps a backlog's page, and adds none about links or clocks", which failed before.

**Cost.** An alert about clocks continues for up to 70 s after its region has lost its quorum.
