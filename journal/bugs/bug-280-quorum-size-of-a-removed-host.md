# The alerts used the quorum size of a removed host

**Found by** an independent test of monitoring, as a lead from reading the rules.

**How it showed.** In a test of the rules, a region had shrunk from 5 to 3 members, and a removed host was still scraped.
`ZledgerQuorumMarginZero` fired while all 3 were ready, and `ZledgerQuorumLost` instead of it while 2 were.

**Cause.** The rules took the highest `zledger_quorum_size` of any host. A removed or prepared host has that of an earlier member set.
Such a host is never ready, so the count of ready replicas was right.

**Fix.** The recording rule `region:zledger_quorum_size:max` takes the size from the ready replicas, if there is one.

**Test.** "the quorum size of a removed or prepared host does not count" in `checks/monitoring/alerts.test.yml` failed without the fix.
