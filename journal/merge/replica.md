# m-replica: the rest of crates/replica, and crates/server

## Semantic conflicts
| Conflict | State |
|---|---|
| 4, readmission | NOT fixed; off. `Settings::is_readmission_enabled` (false); the server sets it only with the cargo feature `unfinished`. Test: `storage_faults::members::approval_of_a_readmission_is_refused_by_default`. Reason: journal/readmission.md, "Why it is off" |
| State changed outside blocks | Fixed at version 4: `Control::StopLocalWrites`, consensus_actor/local_writes.rs. Tests: `storage_faults::local_writes::*`, state's `only_blocks_end_resumed_local_writes_from_version_4_on`. journal/backup.md |
| New: a stopped region refused an operator's attributed freeze | Fixed; `local_writes::stopped_region_takes_an_attributed_freeze_only_from_an_operator` |
| New: the rebuild gave all holds of a parcel one time | Fixed; `readmission::tests::rebuilt_holds_keep_their_times_within_one_channel_batch` |
| New: `ProveSteps` of a cancellation had version 1 | Fixed; `message::tests::released_variants_are_unchanged` |
| New: a repair no longer asked connected replicas that it had not heard | Restored in `Context::list_known_peers`; no test of its own |

## Tests of main that changed (no assertion did)
- `snapshots::snapshot_of_release_0_2_has_resumed_writes_only_if_the_log_has` runs on a version 3 ledger instead of `LATEST`: a 0.2 snapshot cannot have version 4.
- `Region::check_history` also checks the balances through `check_responses` (3cea187's form).
- Deleted, as the plan says: 3cea187's `storage_faults/range_repair.rs`.

## For the changelog and the manual
- Upgrading: "A region that accepts local writes despite an alarm about its own history stops them when version 4 is activated. Run `zledger admin resume-local-writes --region NAME` again."
- recovery.md: a restore, or a power cut of the region, ends resumed local writes (as in 0.3).
- command-rules.md: `ActivateProtocolVersion` from below 4 to 4 or above clears `has_resumed_local_writes`. The control `StopLocalWrites` needs version 4, and clears it.
- The manual must not offer readmission. An approval gets "this release cannot readmit a region".

## Left to do
1. Conflict 4: join `models/closure.rs` and `models/readmission.rs`, make final outcomes evidence, let the rebuild end skipped holds, then remove `is_readmission_enabled`. The rebuild also cannot repeat a hold time that decreased within a channel.
2. Check that the 0.4.0 upgrade steps have the `resume-local-writes` step above.
3. The simulator never sends `ResumeLocalWrites`, so no seed records `StopLocalWrites`; there is no vector of it in values.json either, so the Go decoder's variant 16 is untested.
4. `shared-copy/bugs/operator/freeze_after_accepted_rollback.py` needs `--stopped-replica` in its `backup check` (set-up error). `backup::accepted_rollback::operator_freezes_an_account_before_local_writes_resume` covers it and passes.
5. Review section 2, not done: splitting `ConsensusActor`, one `check_admission`, executor observers. `head_verdict` and `drain_demand` are published statuses, not inputs.

For the tests review: I changed the simulator's checker (sim/src/check/cancellations.rs, `add_signing_point`: the send limit applies from version 2, as in the released ledger, not from 4). Seed 770057 at 327087d7 fails without it and passes with it.
