# m-tools

## For the manual and the changelog
- **`reconcile`** keeps main's exit codes and `--allow-provisional`. `--require-final` now first waits up to `--timeout` for the transfers held before the command. Without `--from` or `--to` it still fails while any transfer is held, as in 0.3, so under traffic pass `--to`. Beside a 0.3 replica the flows are omitted, unless a period is given.
- **`backup follow` and `status`** are new. The follower skips a URL of another region with a warning, verifies 256 MiB at its start and one file every 5 s, exits at a damaged file, and rewrites a damaged tail. A followed backup has manifest version 2, which 0.3 cannot read.
- **`account statement`:** a camt.053 has the business-day form only with `--date` or `--time-zone` (or `ZLEDGER_TIME_ZONE`).
- **`admin bank`:** `suspend`, `resume`, and a column STATUS after DEBIT SCOPE. `set` keeps main's check of settlement accounts; there is no `--skip-account-check`.
- **Upgrade step, or a decision for the lead:** the API (3cea187's `http/settlement_accounts.rs`) refuses `set_settlement_account` for an account that does not exist yet unless the change has `skip_account_check`, and needs the account's region or a mirror. 0.3 accepted both. The 0.4 CLI sets the flag after its own check; a 0.3 CLI or a direct API caller is refused. Deleting the server's check would restore 0.3's behaviour and remove the CLI's fallback in `admin/bank.rs`.
- `iso20022 submit` has no `--attempt`. It also fails for a return that is undecided or a camt.056 that is refused.
- Hidden, and refused without the feature `unfinished`: `backup request-readmission`, `backup readmit` (which needs `--stopped-replica`), `backup create --last-height`, `admin approve-readmission`, `readmissions`, `clear-shortfalls`.
- The simulator's `--plant` is now `--inject`.

## Conflict 15 (journal/backup.md)
`cluster/backup/follow.rs`: `follower_copies_nothing_from_a_url_of_another_region`, `follower_fails_for_an_earlier_file_that_is_damaged`; `archive/tests.rs`: `scrub_covers_the_files_before_a_tail`, `scrub_replaces_a_damaged_or_missing_tail`. `readmit` shares `check`'s comparison and `restore`'s host checks (103, 237, 238); it has no test of its own for them.

## Tests changed (for review)
- Main, no assertion changed: `procedures.rs` uses `localhost` in fra's URLs, as the merged example does; `writer.rs` (ignored; not run) revokes bank-4 after its cancellation.
- **Main's simulator, to be checked by someone else:** `attestation.rs` now attests when, before a region's first commit, one disk is lost and another voter had stored no term when the others left term 0. The product counts that voter as behind by design (`DiskOrigin::Reformatted`), and the model did not. Seed 273 at 0a2c921b timed out without this and passes with it; after the merge of c1dd4d42 that seed takes another path, so no fixed seed is known to reach it.
- The simulator drops 3cea187's `correct_clocks_for_deadline`, `restart_job` and `RangeRepaired`. State roots are on in about 57% of the seeds, and readmission only in those that lose a region; the rest run as a release does.
- 3cea187, changed to main's behaviour: `deadline_that_passes_while_time_is_paused_is_never_credited` (an outcome does not wait behind the hold, so its proof check is gone), `operator_that_the_trust_root_does_not_list_adds_a_replica` (a bank gets 503), `unusable_default_account_is_refused` (no flag), `rebuilt_returns_and_payments_*` (no attempts), `archived_log_extends_*` (moved to surviving_log/tests.rs), `previous_release_settles_beside_detours_*` (activates; no downgrade afterwards). Its 0.2.0 fixture test, its three imports.rs tests or edits and its wait for a state root in main's tampering tests are dropped. The upgrade test installs a snapshot only with `ZLEDGER_STATE_ROOTS` set.
- The renaming had changed words in three multi-line messages of main (`rejoin.rs`, `feed.rs`, `surviving_log.rs`). They are restored; a comparison of all string literals found no other.

## Left to do
1. **A needless handover on slow disks (release code).** On `wip/m-tools` (707982a1), fixed seed 84 fails: all seven disks take 3.5 s a sync, the followers' from about 0.6 s after the leader's, and the leader hands over with `cause=SlowDisk`; the region has no leader for 5 s. That commit changes only the seed's path. Cause not found; not known whether main has it. Start at `consensus_actor/leadership_transfer`.
2. **Then land 707982a1.** Seed 9200067 fails on `integration`: in `RegionRollback`, the simulator delivered an append from before the reboot, which completed an old copy, so the region rightly resumed; its operator then remounted the older directories. With the commit that seed passes. It is held back only because of seed 84.
3. **Archive (off by default): seed 9200193** at d7d4a1c3. A replica that is killed after a snapshot at height 485 stops at its start with `entry 485 is only in the archive` (`storage/src/log/reader.rs`). Not investigated.
4. Run the whole cluster suite again: it ran once, before the merge of c1dd4d42, and afterwards only its failures and the tests changed here.
5. Not run: any benchmark scenario (`rejoin.toml` and `aged.toml` were written for a build with snapshot installation), the upgrade test with `ZLEDGER_STATE_ROOTS`, `checks/promises`, the `audit` and `vectors` targets.
