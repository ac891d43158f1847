# Bug 369: a restored region needed a replica that it had removed

**Found by** the regression scripts of bug 73, whose fix dca8893c had dropped.

**How it showed.** A region removed a replica during an outage, and was restored from a copy of a disk. `region recover` demanded the removed replica, or a majority of the former voters too.

**Cause.** A restore took only signed blocks as committed, and in an outage no checkpoint in the log signs any.

**Fix.** It also commits the last change of voters that the disk knew to be committed.

**Test.** `backup::members::region_that_is_restored_from_a_disk_needs_no_replica_that_it_removed_during_an_outage`. The earlier test used an online backup, whose manifest has a signed head.

**Cost.** None.
