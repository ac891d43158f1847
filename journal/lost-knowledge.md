# What a region must not assume after a loss

## Problem

A recovery that accepts a loss knew that blocks were missing, but the region then acted as if they had been empty. Testers showed three results:
a published checkpoint number got another root (bugs 319, 320), remote reads went backward (337), and a cancelled hold was credited (318).
All three now start from one fact, the base of the last epoch that accepted a loss. `find_last_loss` reads it from the epoch's record, or from the
chain if a lossless recovery has followed. An epoch whose first block is archived counts as a loss, so nothing waits for the archive.

## Checkpoint numbers

An entry is lost only if a majority of the regions has lost blocks or is declared lost. Its content is then gone, but its number need not be reused.

| Option | Verdict |
|---|---|
| Wait for good | The ledger would have no way back |
| A gap in the numbers | A number is the leaf's index in the global tree, in every verifier and in saved proofs |
| An operator names the last published number | Nobody need know it, and a wrong one is silent |
| Record the skipped range in each region's state | A readmitted region learns the chain from its peers, and would serve the range |
| Mark the filling entries in a new field | A new leader's first entry has no payload, and takes the first lost number |
| **Carry the last skipped number in the term** | Chosen. Terms only rise, every checkpoint has its term, and no format changes |

A checkpoint is a placeholder if `number <= term >> 24`. The bound is two entries for each second since the last surviving checkpoint, plus 64.
A leader proposes one entry a second, and an election, which adds two, takes two seconds.

My first design only raised the term. A survivor that was the leader when it was cut off has uncommitted entries, which the lost majority may have replaced, and it would have
committed those under their old term. So a candidate now drops its uncommitted entries first. That is safe because the quorum is unanimous: a region with more
committed entries refuses its vote. It gives up a checkpoint that survives only as such an entry.

Seed 41003063 (`--size 3x1 --lose-regions true --outage-hours 0`) showed a consequence. The order of two readmissions had counted the first backup's uncommitted entries as surviving, so the second
backup could have a checkpoint that was then skipped, and be refused only after the first readmission. The order now counts committed checkpoints. The simulator has none of these checks, so its operator
uses only backups that pass them.

A power cut also makes a region abstain, and must skip nothing. So a promise says from version 5 whether its sender has accepted a loss. Before version 5, a candidate
knows its own loss, readmissions and declared losses, but not that a peer was restored.

**Cost.** Each placeholder is stored as a whole checkpoint, so a skip takes up to twice the space that the same time of normal operation would. A leader commits
768 in each round trip; a day is 172,800. Meanwhile no new checkpoint or proof is served. The time is the median of the voting regions' heads: with the candidate's own,
a region whose clocks were 12 h ahead skipped 88,079 numbers (seed 44502002, at 256 in each round trip and 1,000 a second).

**Limit.** The bound rests on the ledger's time. If that was in the future at the last surviving checkpoint, only the margin of 64 is skipped. If only two regions vote,
the later of their times counts, so one wrong region still lengthens the skip. That seed does so, and now ends its 88,079 placeholders within 60 s.

## Holds that may have been cancelled

| Option | Verdict |
|---|---|
| Let banks repeat their cancellations for some time | A bank that does not pays twice, and a link that works leaves no time |
| Refund in the epoch's first block | The lost blocks may have sent the hold instead, if its destination was not checked |
| A new replicated mark, with a reason of its own | It needs version 5, and a rule in every verifier |
| **Keep them unsent, and cancel them once the destination has confirmed a head** | Chosen. It uses only commands of version 4, and is what a readmission does |

The first block sets the link's send limit to the holds in the tree. Each leader's gateway keeps it there while an unsent hold is [from a block up to the base](bugs/bug-411-time-reset-defeats-lost-cancellations.md), and cancels those.

**Cost.** Every hold that was unsent in the base is refunded, which after a backup from an outage is its whole backlog. `region recover` [lists them](bugs/bug-457-unlisted-refunds-of-a-restore.md).
Later holds wait for those refunds.
