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
crosses the link twice. A mirror that an earlier release has already corrupted is not detected: its
`mirror-*` files must be deleted.
