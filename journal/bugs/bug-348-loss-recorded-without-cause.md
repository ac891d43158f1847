# Bug 348: a recovery demanded and recorded a loss that had not happened

**Found by** the simulator, whose operator was then taught to accept it, and again by a model tester of recoveries.

**How it showed.** A host that had missed a recovery joined its epoch, and the power failed again before it had caught up. The next recovery demanded
`--accept-loss-above`, although a majority of the disks was intact.

**Cause.** A join stored the disk as rolled back, which erased the fact that it was intact.

**Fix.** An intact disk is stored as `DiskOrigin::Joined`. It is behind in elections, as before, but a recovery counts it. A watermark, a commit record or a
repair that shows a later loss turns it into `RolledBack`. The flag is a byte after the identity's encoding, so release 0.4 still reads the directory, as rolled back.

**Tests.** `epochs::disk_that_was_intact_when_it_joined_an_epoch_excludes_a_loss` and `old_disk_that_has_joined_an_epoch_excludes_no_loss`. The model has the new state, and
the simulated operator no longer accepts a loss because of a join.

**Cost.** A joining replica without a snapshot executes its own log instead of installing one.

**What still needs consent.** A region that never had a leader, a base that only a destroyed disk had, and an accepted loss whose epoch has committed nothing. No disk can show there that nothing was committed.
