# Bug 263: the console showed conservation as green over a stale head

**Found by** an independent test of the console in a browser.

**How it showed.** The console's cluster file lacked a region, which was cut off. The totals had its old head, but were green.

**Cause.** The page checked the ages of the cluster file's regions only.

**Fix.** It also checks every head of the checkpoint.

**Test.** "conservation has the age of a region that the cluster file lacks" in `checks/monitoring`.
