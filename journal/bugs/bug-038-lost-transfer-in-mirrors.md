# Other regions served a transfer that a restore had discarded

**Found by.** An independent test of cross-region faults.

**How it showed.** A region was restored from a follower's disk that lacked its last seal. No head of
that seal had left the region, so `backup check` passed. The other regions' remote reads included the
seal's transfer at every later checkpoint.

**Cause.** A seal's changes are pushed ahead of its head, and were identified by heights alone. The
restored chain reused those heights. Two siblings: a third region relayed such pushes, and a scan at
a seal that no other region knew became a durable layer.

**Fix.** A mirror stores and relays only what a checkpoint covers.

- A push carries the roots of the block tree at its seal and the previous one (`LinkedPush`, protocol
  version 3). It waits outside the change buffer until those roots link it to a checkpointed head.
- A pull needs no roots, because it ends at a checkpointed height.
- The origin withholds a scan's last chunk until a checkpoint covers the scan's seal.
- Before version 3 is active, pushes are ignored and only the origin is asked, because a third region
  of an earlier release may relay what it has not confirmed.

**Tests.** `restore::*` in the mirror's simulation. Each gave a wrong balance with the fix disabled.

**Cost.** 65 bytes per push. A scan ends up to a checkpoint later. Before the activation, every change
crosses the link twice.

## Mirrors that an earlier release had corrupted

**How it showed.** After the same restore under release 0.2.0, an upgrade and the activation of version 3, all six
replicas of the other regions still answered 300.00 for a balance of 1000.00. Copies and relayed scans could also
spread such a mirror, to a replaced disk or to another region.

**Fix.** Nothing identifies a wrong mirror, so every one with data from before version 3 is a *legacy* mirror, and
so is a copy of it. Its manifest keeps the ledger id as its owner. It is never relayed to another region. After the
activation its holder discards it, and gets the accounts from their origins. The member at position `n` does so after
`30 n` advances of the readable checkpoint with all links connected. An advance needs a majority, so on a slow link
the later holders wait for the earlier ones. Discarding all at the activation would have refused every remote read
for a whole scan, and for a whole outage if one began then.

**Tests.** `upgrade::*` in the mirror's simulation. The rebuild, the mark of a copy and the refusal to relay each fail
a test when disabled. On real processes, the last replica answered 1000.00 after 90 s, and no read was refused.

**Cost.** One full scan per replica and origin, and one more for a disk that is replaced later and executes the old
blocks. A wrong mirror answers until its turn. A region with one voter refuses remote reads during its scan.

## The rebuild discarded a majority's mirrors

**How it showed.** An independent test of the mirrors upgraded 3 replicas per region with 1.6 million accounts on a link
of 1 Mbit/s. Replica 1 discarded its mirrors while replica 0 was still fetching. After the crash of replica 2, every
remote read got 503 for about 100 s.

**Cause.** An advance proves that a majority has the checkpoint, but that majority includes the holder that discards.

**Fix.** In an upgraded ledger, a holder sends `Fetching` to the other members from its start or its discard until it
has the readable checkpoint. An advance does not count towards a turn while the voters that send it leave no majority
without the counting holder. A voter that is down defers nobody, because a wrong mirror must not wait for its return.

**Tests.** `upgrade::slow_rebuild_keeps_the_mirrors_of_a_majority` fails without the fix.
`upgrade::holder_that_crashes_in_its_rebuild_does_not_block_the_others` covers the voter that is down.

**Cost.** One new message of protocol version 3. A wrong mirror answers until the earlier scans end. With 3 voters, one
that runs but never reaches a readable checkpoint defers the others until it is repaired or stopped. Each holder counts
for itself and from 0 after a restart, so two turns can still fall on the same advance.
