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

## The second pass

| Page | Words before | After | What moved, and where |
|---|---|---|---|
| `auditors/auditing.md`, `proofs.md` | 3,610 | 2,260 | The cases of each command, to the rustdoc of `audit` and `cli` |
| `contributors/benchmarking.md` | 2,510 | 900 | The scenario keys, to `scenarios/README.md`, beside the files that use them |
| `banks/` | 13,200 | 11,700 | Comparison rules to the rustdoc of `iso20022` and the import; the server's bounds to [back-pressure.md](back-pressure.md) |
| `ARCHITECTURE.md` | 1,800 | 1,290 | Twenty decisions, to this journal's index |
| The changelog's 0.4.0 | 2,070 | 1,460 | Internal changes, and steps that the manual repeats, are deleted |

The columns omit what new features added meanwhile, about 2,000 words. The first pass had left the scenario keys in place; they moved
because a reader of the guide needs none of them. "From protocol version N" left most pages for one table in `upgrading.md`.

**The target of 35,000 words is missed.** `wc -w` counts about 51,000 in `docs/`, of which 3,500 are the bars of tables, and 8,700 the two
specifications for verifiers, `formats.md` and `command-rules.md`. What remains is mostly steps, limits and error codes. Moving the
specifications and the contributors' pages out of `docs/` would nearly meet the figure and help no reader, so it was not done.
The release archive still contains the journal, because the manual links to it.

The README's walk-through and the examples of the command line, the Python SDK, imports, ISO 20022, audits and backups were run from the
release archive. The other shortened pages were only compared with their earlier text.
