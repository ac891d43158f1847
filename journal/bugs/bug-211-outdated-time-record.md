# Bug 211: a returning replica's old time record made a correct region late

**Found by** an independent test of the fix of [bug 194](bug-194-contradiction-forgotten.md), whose regression it was.

**How it showed.** A replica went down while its region's clocks were wrong. After their correction the
region rebooted in an outage, and that replica became the leader. Transfers were booked 20 s before they
were sent, or got 503 for their deadlines, until a link returned.

**Cause.** The leader took its own `region-time` file as current.

**Fix.** Each record has the executed height. Voters without a reference send their newest record with each
clock reply, and the leader uses the newest of a majority, by height and then by time.

**Tests.** `outdated_contradiction_of_the_leader_delays_no_deadline`, which fails if the relayed records are
ignored. It could not fail on the earlier code, which derived the uptime from a monotonic clock that the test
harness does not reset. `leader_that_missed_a_contradiction_decides_no_deadline` checks the opposite error.

**Cost.** A new version 3 message between voters, and one synced write of the file every 10 s.
