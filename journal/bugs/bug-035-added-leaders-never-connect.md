# Bug 35: regions did not reconnect under leaders that were added during an outage

**Found by** an independent test of the channels, after it removed the spares' addresses that `dev up`
configures.

**How it showed.** After the heal no session formed, and holds stayed held.

**Cause.** Only leaders accepted connections, and member sets travelled only in sessions. Each leader
knew only the other region's followers.

**Fix.** Followers answer the handshakes of [bug 33](bug-033-leader-cannot-serve.md) with their proof,
whose endorsed member sets hold the new addresses. The directory of addresses follows those sets. The
chain still records a set only through the gateway. No leadership moves.

**Test.** `deployment_guide::procedures::regions_reconnect_through_leaders_that_were_added_during_an_outage`,
on a ledger that the guide created.

**Limit.** If both regions replace every host in one outage, no host has a working address of the other,
so no protocol can connect them. `wan_addresses` then needs one.
