# A second rollback did not stop writes

**Found by** an independent test of the operator's procedures.

**Symptom.** A region that had once resumed local writes was restored again, and at once paid a balance
a second time.

**Cause.** The resumption was a permanent flag, which the newer backup contained. The other regions no
longer compare a stopped region's heads, so no new alarm can follow.

**Fix.** The executor clears the flag at a restore's entry, and at the entry of an election without a
proven quorum. The second covers disks that were rolled back by other means.

A new command in the restore's block was rejected: it would leave ledgers of protocol version 2
unprotected, and miss the second case. The flag is in no hash and decides only admission, so no format
changes.

**Test.** `backup::accepted_rollback::resumed_writes_stop_after_each_possible_loss`.

**Cost.** A region with such an alarm needs `resume-local-writes` again after a power cut.
