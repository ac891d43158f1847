# Bugs 319 and 320: checkpoint numbers got two roots

**Found by** a model tester of recoveries. The simulator had found the case too, and b7e7c9df took the fault out of it.

**How it showed.** Two regions published checkpoints without the third, and were lost. After their readmission, all regions served those numbers
with other roots (320). If one was declared lost, and later readmitted from a backup that had the old checkpoints, two regions served different
roots, and checkpoints stopped (319).

**Cause.** The unanimous quorum continued after the longest surviving log. The readmission compared checkpoints only if the peer had at least as many as the backup.

**Fix.** When a majority has lost blocks or is declared lost, the log [skips](../lost-knowledge.md#checkpoint-numbers) every number that it can have reached, and no
region serves those. A readmission compares the trees at the lower of the two sizes, so it refuses a backup with checkpoints that were given up.

**Tests.** `losses` in `crates/geo/tests/cluster`, the simulator's script `double_loss`, and
`backup::declared_loss::checkpoint_numbers_that_a_declared_loss_gives_up_are_never_served_again`. The simulator loses the only copy of a checkpoint again, and remembers the roots of lost checkpoints.

**Cost.** See the design.
