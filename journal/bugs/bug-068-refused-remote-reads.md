# Remote reads were refused for a whole outage

**Found by.** Independent tests of cross-region faults and of crashes.

**How it showed.** Remote reads got 503 until the outage ended: in a cut-off region whose replicas 0
to 2 crashed, and in the other regions if the cut followed a batch of 4,000 transfers.

**Cause.** Only three of seven replicas held mirrors, and a replacement needed the origin. In the
second case the batch's changes were too large to push. After 10 checkpoints the holders advanced
without that origin, and discarded the checkpoint that could answer for it.

**Fix.** Every replica is a holder, and a checkpoint is readable once a majority of the current voters
has it. The assignment and replacement of holders are gone; a leader only tells replicas of earlier
releases to hold a mirror too. Five holders would have survived three crashes, but not advanced after
them. A holder now omits a cut-off origin only if it cannot serve that origin anyway.

A sibling: each disk that was replaced during an outage left one copy fewer. A holder that has lacked
an origin for 3 s without progress now copies it from another holder.

**Tests.** `outages::*` in the mirror's simulation. Each saw a refusal with the fix disabled. They
replace the test of the holders' replacement.

**Cost.** Seven copies of the mirror instead of three, with their writes and two syncs a second each;
nothing more crosses the links. If a cut-off origin's last checkpointed changes reached no other
region, reads of every origin stay at an older checkpoint until it returns. One number covers all
origins, so an older answer for one and progress for the others exclude each other.
