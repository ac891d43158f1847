# Bug 470: a bank's upgraded watcher dropped its pins silently

**Found by** a model tester of the fix of bug 338, which caused it.

**How it showed.** A region had once been readmitted, and was later rolled back. A bank's first round with a state file of release 0.4 exited with 0, and named only the old incident.

**Cause.** Such a file does not say of which epoch its statements are. They were taken for those of the lost epoch, and removed.

**Fix.** The round reports those pins as `not checked`, in `uncompared`. A statement does not name its epoch, so the watcher cannot tell this rollback from the honest loss, which
release 0.4 reported as a fork too. A watcher that has made one round without a finding has the epochs, and detects it.

**Test.** `pins_of_an_unknown_epoch_are_named_when_an_incident_removes_them`.

**Cost.** None.
