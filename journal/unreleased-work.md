# Unreleased work on speed and features

The range `0dfa02b..a872042` has work that was never released. 3cea187 is all of it in one commit: cancellations,
returns, detours, readmission, an archive and speed work. Its CI run failed, and a872042 restores the tree of
0dfa02b, release 0.2.0. `git diff 0dfa02b 3cea187 -- journal` has its designs and measurements.

Its journal, changelog and code were read for bugs that 0.2.0 has too. No feature or speed work was taken over.
Each bug's own file, `bug-NNN-*.md`, says how far it is fixed, and the README lists those that are open.

| Bug | In 3cea187 | What became of it |
|---|---|---|
| `iso20022 submit` ignored a `--bank` that differed from the credential's | Fixed | New: 100 |
| Today's local date without an offset got a final `DT04` east of UTC | Fixed | New: 101 |
| `status` with a revoked credential reported a lost quorum | Only noted | New: 102, fixed |
| An unusable default account was accepted, and `--check` passed an expired authority | Fixed | 92, fixed without the new options |
| A flagged duplicate without a UETR paid twice | Partly fixed | Also found as 15 |
| No replica could be added after `init --requests` | Fixed | Also found as 28 |
| One parcel could span an outage, with one time for all its holds | Changed, with other hashes at version 2 | Also found as 37 |
| A majority of wrong clocks, or two minorities, misjudged deadlines | Only documented | Also found as 53 to 55 |
| Transfers settled after their deadline while ledger time was paused | Fixed | Also found as 56 |
| Local p99 more than doubled in a drain | Lowered, with speed work; one valid run of four still missed | Also found as 67 |
| Remote reads ended when the mirror's holders crashed in an outage | Fixed, with a fourth holder | Also found as 68 |
| A bank could decode sums from the heads in its proofs | Only noted | Also found as 81 |
| `--dry-run` passed an expired deadline | Fixed | Also found as 84 |
| A killed `backup create` blocked its directory, and left temporary files | Fixed | Also found as 90 |
| Checks passed without their samples, without a matching test, or after `cargo tree` failed | Fixed | Part of 98 |
| `dev up` once timed out at a load average of 167 | Not reproduced | Not reproduced |

These changes were judged to be features or speed work:

- Commands choose the only installed credential. The manual says that `--credential` selects it.
- A camt.053 has dates instead of times, which some importers need. Both are valid.
- The OpenAPI description has names that suit client generators.
- The scrub and a follower's catch-up get larger budgets. Three followers starve only above 33 MiB/s of log.
- A proof's event no longer passes through a third region. No page promises that.

Its other faults were in features that 0.2.0 lacks.
