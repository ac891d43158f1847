# Bug 184: a restored region accused an honest peer, and split the checkpoints

**Found by** an independent test of link faults during a restore.

**How it showed.** A rolled-back region reused a sequence number for a smaller amount. It got the peer's head, and
the link failed before the peer's alarm arrived. After 3 s it recorded `invalid_head` about the peer. It then stopped
abstaining, and committed other checkpoints with the third region than it had with the peer.

**Cause.** The region took its own totals as the reference, and only a timer allowed for its own rollback.

**Fix.** It raises that alarm only if the head's sender has accepted its chain, no peer has shown it a lost head, and
a checkpoint covers its last restore. Its other alarms rest on the accused region's heads and parcels alone, or need
a session that the peer has verified.

**Test.** `restore::rolled_back_region_accuses_no_peer_of_a_wrong_total`, with a known and with a hidden restore.

**Cost.** The alarm about a wrong total can come later. The head is not recorded meanwhile.
