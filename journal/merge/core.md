# m-core

## Conflicts
| # | Result | Test or reason |
|---|---|---|
| 1 | Final outcomes give a cancelled hold a `Skip`, never release one, and end only holds in the tree. The auditor has the same rule | state `cancellation::final_outcomes_*` (3, with double_refund_test); cli audit `cancelled_holds_of_a_stopped_channel_end_once` |
| 2 | No batch closes by the second. Leaves are deferred from version 4. Periods use `time_changes`, or the batch's time at versions 1 and 2 | `released_versions_add_a_full_channel_batch_*`; replica `flows::tests::both_sides_*` at all four versions |
| 3 | New `Administration` fields only in the version 4 layout. The digest covers unsent holds (count, both ends, cancellation counts; not each hash or mask) and closure from version 4 | `administration_has_the_layout_of_versions_2_and_3`, `version_4_stores_its_fields`, `state_digest_covers_the_unsent_holds_only_from_version_4` |
| 4 (part) | State and auditor refuse approval and adoption once a final head of the region is recorded | `readmission_is_refused_once_a_final_head_has_ended_a_hold` (state only) |
| 17 | `is_foreign_to` sees through `Attributed`; `audit/rules` has debit scopes and countdowns; a start state is in the authenticated replay state | `attributed_request_is_foreign_*`; `auditor_rules` at versions 1 to 4. The start state's authentication has no test |

## Changed tests
- Main's: `proof_hides_the_amount_of_a_transfer_of_another_bank` lost `should_panic`, and also verifies both forms. `version_4_stores_debit_scopes` is now `version_4_stores_its_fields`. The sampler skips variants named `Excluded*`, which have no encoding. No released file changed; values.json only gained entries.
- 3cea187's: deleted the assertion "no channel batch spans two seconds", the tests and the vector of attempts, and `leaf_hasher_matches_*`. `heal_adds_a_long_backlog_*` fills its 5,000 batches by size instead of by time.
- The simulator's model ignores a second `SetHeadSecret`.

## Changelog and manual
- Fixed: from protocol version 4, a bank's proofs no longer have the regions' sums. Counts stay visible, and so do the sums of heads from before the activation and of its first blocks.
- Upgrading (banks, auditors): verifiers of proofs must read version 4 heads (formats.md, "Concealed sums") before the activation. A bank's `verify-proof` then lists `conservation` as unchecked.
- An interrupted `audit replay` of 0.3 starts again instead of resuming.
- The known-issues row on sums is removed. `audit export --from-state` is hidden while state roots are off.

## Left to do
1. checks/promises must read concealed heads (m-docs; notes/m-core-promises-concealment.patch). Its `installed_snapshots` check fails on a plain binary, whose state roots are off.
2. Simulator, "entry N is only in the archive" (archive is off for users): see the seeds at the end of this file.
3. Before state roots are turned on: `audit replay` refuses a start state with a stopped channel; `AuditState` lacks the global base; no test compares the auditor's `closure` with the replica's in a state root, or edits `REGION.state` between two runs.
4. Bug 118's incoming holds in `--require-final` (conflict 17) are in cli/src/client/reconcile, which I did not review.
5. A stopped region that still runs 0.3 does not block the activation of version 4, and cannot read version 4 heads, so by reading its closure waits for its upgrade. Not tested.

Seeds: on 020a4706, `zledger-sim --seeds 7100003` fails with "replica 2/4 stopped: entry 24 is only in the archive" (1 of 7100000..7100200). 7100133 failed the same way before main's sync was merged. Not investigated, and not run without concealed heads.
