# Bug 130: a page resolved and fired again at a leader change

**Found by** an independent test of the alert rules.

**Cause.** Rules read the leader's series. Scrapes are staggered, so an evaluation can see no leader.

**Fix.** All such rules use one recorded selector, in which ready followers stand in while a region
shows no leader. A series that only the leader exports, such as the skew between regions, still has the gap.

**Test.** "a page continues while the scrapes of a leader change show no leader" in `alerts.test.yml`. No cost.
