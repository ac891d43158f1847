# A host that a restore left out voted for the loss of its blocks

**Found by** a review of the restore's steps for further ways to lose a surviving block.

**Symptom.** Two of three hosts were restored, and all three were started. The third had the only copy
of a settled transfer, and helped to elect a leader without it.

**Cause.** Only `restore` compared a host's log with the backup. To an election, the restore's term made
the restored log the newest.

**Fix.** A member ignores a candidate if its own entry at the candidate's last index is from before that
candidate's restore, and names this in `waiting_for`. An election without a proven quorum needs every
voter, so the region waits.

**Test.** `backup::surviving_disks::host_that_the_restore_left_out_prevents_the_loss_of_its_blocks`.

**Limit.** An operator who attests a majority of the restored disks overrides that replica. So does an
election that need not wait for it, because it is known to be behind.
