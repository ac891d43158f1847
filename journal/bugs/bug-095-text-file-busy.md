# Bug 95: the upgrade test failed with "Text file busy"

**Found by** a CI run, in `upgrade::previous_release_is_upgraded_under_load`.

**Cause.** The test copied the old binary with `fs::copy` and then executed the copy. A child that
another thread forks during the copy inherits the descriptor until its own `exec`, and Linux refuses
to execute a file that is open for writing. The failing run had two upgrade tests in one process,
each of which copied a binary and started children.

**Fix.** `cp` writes the copy, so the test process never holds such a descriptor. A link would not do:
the supervisor restarts replicas from its own resolved path, and a hard link needs one file system.
No other Rust test executes a file that it wrote; `cc` writes the preloaded libraries. The independent
checker copies a binary on the only thread that starts children.

**Test.** The upgrade test itself. The race has no deterministic test, and it was not reproduced
here; the fix removes the descriptor that it needs.
