# Bug 410: one host of a forgotten epoch stopped the running region

**Found by** a model tester of recoveries.

**How it showed.** A region was recovered from a client whose clock was 8 h ahead, and later restored on hosts with no trace of that epoch. When a host of the
first epoch started, both running replicas joined it, and the region stopped.

**Cause.** Two epochs that know nothing of each other are ordered by their records' times, which came from the operator's client.

**Fix.** The time is the median of the replicas' clocks. A replica that has a leader in a recovered epoch also leaves it only for one that has a leader too.

**Test.** `epochs::host_of_a_forgotten_epoch_with_a_later_time_does_not_stop_the_region`.

**Cost.** One more request to each replica. If most of the region's own clocks were ahead, such a host still pulls in replicas that have no leader at that moment.
