# The length of the manual

**Problem.** `docs/` had 63,800 words against a target of 35,000. Many pages transcribed the code's branches, so an operator had to
read a decision table to find the one step that applied.

**Rule.** A page keeps what a user does, sees or must not do. Thresholds that only the code acts on, byte layouts and decision tables
moved, word for word, to the end of their subsystem's file in this journal. Every heading that a link or an error message names stays.

| Page | Words before | After |
|---|---|---|
| `contributors/storage.md` | 4,880 | 1,220 |
| `operators/disk-faults.md` | 3,080 | 1,830 |
| `contributors/benchmarking.md` | 3,180 | 2,510 |
| `operators/membership.md` | 1,830 | 1,120 |
| `operators/alarms.md` | 1,650 | 1,070 |
| `operators/time.md` | 1,530 | 960 |
| `contributors/simulation.md` | 1,290 | 770 |
| `contributors/back-pressure.md` | 1,280 | 730 |
| All of `docs/` | 63,800 | 54,900 |

**What did not shrink.** The runbook, the procedures of recovery, readmission and deployment, the tables of settings, and the command
rules consist of facts that their readers look up. Cutting them would lose those. Moving the scenario keys to `scenarios/` would
lower the count by about 1,300 words, and shorten nobody's reading, so they stay.

**Left.** `docs/banks` (13,000 words), `formats.md` (7,400) and `auditing.md` (2,700) were not edited. Even halving the first and last
gives about 47,000, so the target needs a decision on whether the specifications count as part of the manual. `ARCHITECTURE.md` has 1,800
words against a target of 1,300. The release archive still contains the journal, because the manual links to it.

The shorter pages were compared with the earlier text, not tried against a running cluster.
