# Bug 337: a readmitted region's remote reads went backward

**Found by** a model tester of the operator's tools.

**How it showed.** For about a second after its recovery, a region answered remote reads at the checkpoint of its backup, below one that it had served before.

**Cause.** The restore rolled the readable checkpoint back. The simulator reset its own bound at each restore, and so accepted that.

**Fix.** After a recovery that accepts a loss, a remote read gets 503 until the readable checkpoint has a head from after it. Such a checkpoint was committed later than any that the lost blocks had.

**Test.** The simulator keeps its bound across restores and readmissions, and the script `double_loss::remote_reads_do_not_go_backward_after_a_readmission` reads through that moment. Random seeds rarely do.

**Cost.** A region that is restored during an outage serves no remote read until checkpoints resume.
