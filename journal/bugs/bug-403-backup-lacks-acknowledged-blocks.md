# Bug 403: `backup create` lacked what was acknowledged before it started

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** A backup right after `activate-version` ended below the activation in 6 of 7 attempts, so no readmission could use it.

**Cause.** It ended at whichever head was certified already. The tests' helper repeated the command until it was current, which hid that.

**Fix.** It reads a linearizable height, and waits for a head at or above it. Without one, it fails at its timeout.

**Test.** `backup_has_every_block_that_was_acknowledged_before_it_started`.

**Cost.** A run waits up to about a second.
