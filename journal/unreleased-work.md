# Unreleased work on speed and features

The range `0dfa02b..a872042` has work that was never released. 3cea187 is all of it in one commit: cancellations,
returns, detours, readmission, an archive and speed work. Its CI run failed, and a872042 restores the tree of
0dfa02b, release 0.2.0. `git diff 0dfa02b 3cea187 -- journal` has its designs and measurements.

Its journal, changelog and code were read for bugs that 0.2.0 has too. Release 0.3 took no feature or speed work from it; 0.4 [merges it](#the-merge).
Each bug's own file, `bug-NNN-*.md`, says how far it is fixed, and the [known issues](../README.md#known-issues) list those that are open.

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

## The merge

2a7a69af joins 3cea187 with 0.3 and the later fixes. Main's behaviour and tests won each conflict, and every new format belongs to version 4.
Each subsystem's file has its own conflicts. `git show 2a7a69af:journal/merge` has the notes, with every changed test. 3cea187's attempts,
range repair, connection scheduler and pacer loop were dropped with their tests.

Git showed none of these conflicts. Reading or a failing test found them:

| Conflict | Result |
|---|---|
| A closure read an outbox that was no longer in memory | It stopped the gateway at `WouldBlock`; it now waits |
| A compact append bypassed the check of the cluster's identity | It carries the creation time. The receiver's check has no test |
| A stopped region refused an operator's freeze, which now names its credential | `is_foreign_to` looks inside `Attributed` |
| A repair no longer asked connected replicas that it had not heard | Restored, without a test of its own |
| `CallResult::Payments` was readable by a relay | It is sent as confidential |
| The renaming changed words in three multi-line error messages | Restored after a comparison of all string literals |

The API's check of a default settlement account was kept, although 0.3 accepted any. The SDK now sends that command, and without the check a typing
error would reject every payment to that bank. Deleting it would have removed `skip_account_check` and an upgrade step.

A region that an alarm has stopped is not asked at an activation, so it can still run 0.3 beside version 4. With real replicas, the holds to it ended, but
its own stayed open for the 90 s of the test: 0.3 cannot read the destination's final head. They end once it is upgraded. Asking it at the activation
would let a dead region block every other one.

### Tests that the merge had weakened

No test of main was lost, but a comparison by reading found that several had become weaker without any note.

| Weakening | Now |
|---|---|
| A proof's credit was no longer fetched through a third region | That is the contract from version 4 (`detour.md`). Main's assertion runs at version 3, in the upgrade tests |
| A deadline of 1 h, beside a clock that is 20 h ahead, became 21 h | Restored. It had failed 1 of 26 runs, before d5603c8b ignored the clock of a voter without a reference |
| The index tests had a cache of 1 GiB, so no filter was evicted | They run with 12 KiB too |
| The consensus tests ran only with silence detection, which the global group lacks | They run in both modes |
| The bound on a paused receiver's bytes rose with `MIN_WINDOW_BYTES` | Both are restored (`replay-pacing.md`) |
| A stopping replica was isolated in one direction only | Both isolations run |
| Tests of tampering, checkpoints, key rotation and outbox shares turned detours off | Each property is also tested with the default |
| A clock test turned expiry off | Restored. Its replica reboots, after which nothing expires until the link returns |
| Every process test ran a binary with the feature `unfinished` | Only that feature's own tests do |
| The pinned simulator seeds 5400237 and 507414 passed without their fixes | A seed's schedule changes with any draw, so a pinned seed must assert that its situation occurs |

The lesson: a merged test that passes says little. Compare its constants and options with the earlier one's.
