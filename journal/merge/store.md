# m-store

## Conflicts
| # | State | Tests (each failed with its fix removed, unless marked *) | Journal |
|---|---|---|---|
| 6 | Fixed. `history/record_hashes.rs`; `HistoryLoader` verifies what it loads; the state keeps a mask until its whole batch is resolved | `history::tests::unsent_and_masked_hold_batches_are_verified`, state `cancellation::mask_stays_until_*`, `foreign_files::unsent_and_cancelled_holds_are_no_damage`* | storage-faults.md |
| 7, summary | Fixed. Bound to run fingerprints; the scrub looks each key up in it | storage `index_summary::{valid_summary_files_of_another_history_*, scan_finds_a_summary_page_*, old_run_of_another_history_*`*`}`, `age::summary_of_a_peer_hides_no_transfer`, `index_upgrade::crash_leaves_*` (seeds 40-79)* | id-index.md |
| 7, search and flows | Fixed. Owner tags, fingerprints in the length files, header hashes, scrub stages Search and Flows | `activity::tests::foreign_files`, `verification_finds_edits_with_valid_checksums_in_every_file` | search-index.md |
| 7, compact records, sections | In the snapshot's fingerprint; sections are read verified, but not derived by the scrub (unselectable) | Existing tests only | |
| 5, 14 | Open; unselectable: `Settings::are_state_roots_enabled`; the server refuses `[archive]` | `state_roots::region_has_no_roots_by_default`* | verified-snapshots.md, archive.md ("Why users cannot select it") |

## Tests of main that changed
- `foreign_files::create_region_with_holds` (2 tests) starts at protocol version 3: at 4 its holds have no leaves, because the link is down. Assertions unchanged.
- `activity::tests::verification_finds_edits_*` also covers the new files; length files are edited in their header. `verification_finds_corruption_*` counts 24 files. The model appends real header hashes.
- `index_upgrade`: `filter_cache_bytes` is large instead of 0, because 0 now makes a summary, which the simulated earlier release lacks. 40 more seeds use 0.

## Tests of 3cea187 that changed
- Deleted: `range_repair`; its copy of `sequential_read_of_evicted_records_*` (main's stays); `state_roots::balances_that_differ_*` (main's state digest finds and rebuilds that edit first; replaced by the unit test `root_with_other_accounts_is_a_divergence`, so no test reaches that quarantine through a replica).
- `released_index_gets_a_summary_*` lost its hash of 0.1.0's files: main builds such an index again. `new_key_costs_one_read_*` binds its pages.
- `scrub_yields_to_each_drain_*`: the scrub follows main's `DrainTimer` (600 s, ends on a stall), not a 60 s limit.
- `age::consensus_actor_never_waits_*` ignores the first poll, in which main reads the cluster's creation time from the log.
- `installation::rewritten_log_of_the_only_other_follower_*` rewrites the running follower: a restarted one quarantines itself.

## Changelog and manual
- Listings, searches and flow reports cover all history after an upgrade; their indexes are built in the background, and queries wait or get 503 until then.
- New files, all derived and safe to rebuild: `derived-activity-search-*`, `derived-activity-flows*`, `derived-ids.summary*`, `derived-blocks.tree.start`, `derived-sections*` (empty). Earlier releases ignore them.
- A wrong checksum in the id summary counts as damage, and is repaired without a restart.
- A scrub pass reads each block four times instead of twice, and speeds up to end within five days.
- No archive, installation, state roots or range repair.
- Seen, and main's design (`IndexRecovery::compute_fingerprint`): after a return to 0.3.0, that release reports `derived-ids` as damaged once and rebuilds. 0.1.0 and 0.2.0 report nothing.

## Left to do
1. Conflict 5: payment keys in sections and the id digest; a trailer for an installed snapshot (`installation/state_copy.rs`); derivation of sections in the scrub.
2. Conflict 14: the list in journal/archive.md. With archived blocks the scrub skips all derivations (`scrub::has_all_blocks`).
3. No replica-level test fails if the scrub's Search or Flows stage is left out of `scrub.rs`; the verifiers are tested directly.
4. Unmeasured: `Files::append_channel_batch` hashes each batch a second time, and the scrub's summary check with thousands of runs.
5. Simulator seeds and checks/promises were not run by m-store.
