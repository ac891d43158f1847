# Checkpoints stopped on slow links

**Found by.** An independent test of cross-region faults.

**How it showed.** Checkpoints stopped while the regions could reach each other:

1. At 1 Mbit/s, once 170 currencies had been used. The backlog of 5 transfers/s grew without bound.
2. After a global election at a round trip of 2.2 s.
3. When links dropped from 1,000 to 1 Mbit/s under load. This had been seen once. With batches of 300
   local transfers it repeated: no checkpoint in the 60 s after the drop.

**Cause.** Timers and rates assumed a fast link. Heads, which grow with the currencies, entered the
control lane at a fixed rate (1), and so did the mirror's pushes (3). The election timeout was a
constant 2 s (2). A sibling: a region that returned from an outage was sent 512 KiB of checkpoints at
a time. In the simulation of 1 Mbit/s, that stopped the checkpoints of all regions for 20 s.

**Fix.** Each large user of the control lane has flow control.

- Unacknowledged heads are limited by a window of at least 32 KiB, which follows the delay of their
  acknowledgements. A head that has to wait is superseded, not queued.
- Pushes have [a window too](bug-078-mirror-floods-narrow-link.md).
- Missed checkpoints are sent at a rate that starts at 32 kB/s and grows while heads meet no queue.
- The tick of global consensus lengthens with the measured round trip and queue, up to tenfold.

A first version took the longest queue of any link for the tick. A region that had stopped itself
acknowledged no head, and so delayed the others' election past 20 s. A queue now counts only if a
majority cannot avoid it.

**Tests.** `slow_links::*` in the gateway's cluster suite, all four of which failed before, and
`pushes_do_not_accumulate_on_the_control_lane` in the mirror's simulation.

**Cost.** While the window of heads is full, a transfer waits up to one more round trip at each step.
That includes the first round trips of a session with large heads. With any link above 700 ms, a global
failover takes longer. A long catch-up needs about 3 s to reach its full rate.
