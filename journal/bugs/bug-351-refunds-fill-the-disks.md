# Bug 351: the refunds of holds with details filled every disk

**Found by** a model tester of the limits.

**How it showed.** Two banks sent holds with 4 KiB of details during an outage, until their limits refused them with 86% of each disk free.
The destination refused all of them, and the refunds filled every disk. The region then served no bank.

**Cause.** A hold is stored compressed. Its refund stores it twice more, uncompressed, and so does a cancellation. Admission offered
the banks all the space that was free at that moment, although it cannot refuse an ending.

**Fix.** Each replica counts three times the uncompressed size of the unresolved channel batches as used. That reserve lowers every
bank's `disk_space`, and new holds are refused once it and `min_available_bytes` exceed the free space.

| Option | Verdict |
|---|---|
| Compress the refunds | Details that do not compress need the same space |
| A counter in the replicated state | Exact, but it protects nothing before the activation, and needs a migration that reads the backlog |
| **Measure each channel batch as it enters the outbox** | No format changes. A start measures up to 128 evenly spaced batches of a stored backlog, so the reserve for a longer one is an estimate |

A model tester broke the first version. A cancelled hold keeps its whole reserve until the link returns, although it has written one of its copies. After a mass
expiry the reserve exceeded the free space, and every bank's allowance was 0. The allowance now has the same floor as within `min_available_bytes`
(`light_writer_continues_while_the_endings_may_need_all_of_the_free_space`).

The destination reserves nothing for a backlog that it has not seen yet.

**Test.** `holds_are_refused_once_their_endings_need_the_free_space`, which also restarts the replica.

**Cost.** A disk holds a smaller backlog: about 130 bytes more for each plain hold, and 12 KiB more for one with the longest details.
