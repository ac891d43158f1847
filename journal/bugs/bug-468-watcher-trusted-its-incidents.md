# Bug 468: a watcher trusted the incidents in its state file

**Found by** a model tester, in the code. An edited entry was printed as an incident, and exempted the heads above its base from the checks.

**Cause.** The entries were stored without their approvals.

**Fix.** The file has the approving heads, and is invalid if they do not approve an entry. In an older file, an entry that its pinned heads do not approve is read from the regions again.

**Test.** `incident_that_the_state_file_does_not_prove_is_refused`.

**Cost.** One head for each region and incident.
