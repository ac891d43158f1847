# Bug 195: remote reads between connected regions froze after leader changes

**Found by** an independent test of what crosses regions.

**How it showed.** All links failed, two regions changed their leaders, and then only the link between those
two returned. Checkpoints resumed, but each kept serving the other's balances from before the outage.

**Cause.** The third region's last head was in their logs, and entered the next checkpoint. The changes that
lead to it had been pushed, but only the old leaders' memory had them.

**Fix.** The leader shares unconfirmed pushes with the other voters, which confirm them by the same rule. It
repeats those that stay unconfirmed every 3 s, so they also outlast a rolling restart.

**Test.** `outages::connected_regions_advance_after_leader_changes_in_a_total_outage` timed out without the fix.

**Cost and limits.** Up to ten messages a second for each origin and voter, and followers now fill the 48 MiB of
change buffers as a leader does. The pushes are not stored, so a restart of all voters of both regions at once
still leaves the reads exact but stale, as in [bug 68](bug-068-refused-remote-reads.md).
