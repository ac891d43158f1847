# m-review: is any test of main weaker?

Compared `main-renamed` e3289ad2 with `integration` fc8fbf6d, by reading. Nothing was built or run.
**No test function is lost, and none left `.ci/run`. Some tests are weaker: fix 1 to 5 before landing.**
"Unlisted" means that no merge-m-{core,http,net,replica,store,tools}.md names it as a change to main's test. Paths are under crates/.

## Weaker: fix
1. **An assertion is inverted (unlisted).** cli/tests/cluster/proofs.rs, `only_an_outcome_that_has_not_arrived_needs_the_destination`.
   Main: with sg-fra cut, sg's proof is `[Hold, Credit]`, fetched through va. Now detours are off, and it requires `[Hold]`
   with fra unavailable. No process test now fetches a credit through a third region, which is still the default behaviour.
   The simulator and geo's `detours_replace_the_routing_*` cover it without the real transport.
   Fix: keep this test, and add main's assertion with detours on.
2. **A deadline went from 1 h to 21 h (unlisted).** cli/tests/cluster/clocks.rs, `time_pauses_without_agreement_while_writes_and_elections_continue`.
   One clock is 20 h ahead. Main requires that a deadline in 1 h still settles; 21 h is beyond every clock, so the test
   no longer detects that one wrong clock blocks such transfers. The line is 3cea187's. `find_undecidable_deadlines` is
   unchanged, so main's should pass. Fix: restore both `settle_before_deadline` calls.
3. **A case is removed (unlisted).** cli/tests/cluster/activity.rs, `no_bank_reads_the_feed_or_statements_of_another`, lost
   `("treasury", "/v1/accounts/sg:1:1/statement", 403)`, although m-http says that main's rule and test win.
   http/tests/api/roles.rs still checks it, with a mock backend. Fix: restore the line.
4. **Index tests lost their small cache (unlisted for this file).** storage/tests/storage/index.rs: `OPTIONS.filter_cache_bytes`
   went from 12 KiB to 1 GiB, so no filter is evicted in `corrupted_page_gives_an_error_and_no_false_negative`,
   `identical_keys_span_many_pages`, `runs_stay_bounded_*` or `scan_reports_each_pair_once_while_runs_are_merged`.
   The crash test keeps 12 KiB, the concurrent lookup has both, and index_summary.rs covers part of the rest.
   Fix: run those four with `ONE_LAYER_OPTIONS` too.
5. **The consensus tests changed mode (unlisted).** consensus/tests/group/cluster.rs defaults to `detects_silence: true`.
   The global group (geo/src/global.rs) runs without it. That mode keeps only half of the seeds of randomized.rs and
   `measure_failover`; rejoin, voter_wait, reads and membership no longer run in it. Fix: run them in both modes.

## Weaker or changed: needs a decision or a journal line
6. **The simulator's operator attests in a new case** (listed by m-tools). sim/src/attestation.rs, `has_missed_creation`: main required
   recovery without an operator there. The rule is narrow (height 0, one lost disk, a voter without a term), but it is also
   outside the `omits_small_region_attestation` guard, so `small_regions_recover_*_without_an_attestation` can now get one.
   It has no counter, and no fixed seed is known to reach it. I did not establish that main's product stalls there too.
   Put it behind that option, count it, and document the operator's step.
7. **The pinned simulator seeds have other schedules** (unlisted): 5400237 (bug 161), 7079 (older release after a restore) and 507414
   (event budget). `generate_settings`, the fault weights and the workload draw differently, and none of these tests asserts
   that its situation occurs. They probably pass without their fixes. Revert each fix once, and select a new seed if needed.
8. **A limit is raised (unlisted).** geo/tests/cluster/channels.rs, `paused_receiver_bounds_its_proposals_and_the_sender`: `7..14` MiB
   became `9..16`, because `MIN_WINDOW_BYTES` (geo/src/stream/credit.rs) went from 2 to 4 MiB. 3cea187's value won over main's test.
9. **A fault is milder (unlisted).** cli/tests/cluster/rolling_restart.rs, `check_reply_during_shutdown` (2 tests): `Isolation::Full`
   became `Outbound`. Plausibly needed, because a replica without a majority now refuses after 200 ms.
10. **Main's tests now avoid the default configuration.** Detours are off in checkpoints.rs (`start_funded_cluster`), proofs.rs,
    tampering.rs (`Fixture`), membership.rs (`keys_rotate_while_*`), overload.rs (`full_outbox_share_*`), one link of
    bench_command/actions.rs, and the scenarios drain-{20-mbit,100-mbit,slow-link}. That preserves their situations, but
    tampering.rs's `Fixture` then detects no fork with the default setting.
    clocks.rs `isolated_wrong_majority_*` sets a silence timeout of 600 s, to avoid that a wrong clock expires the hold.
    foreign_files.rs (2 tests) and `snapshot_of_release_0_2_*` run at version 3 (listed).
11. **Most process tests use a binary with the feature `unfinished`** (readmission enabled): the cluster target, checks/upgrade and the SDK.
    Only the checks after `cargo run` in `.ci/run`, other than the SDK, use the release's features.

## Relaxed for a new feature; I found them justified
- sim/src/upgrade.rs `check_new_entry`: a region may record version 4 heads of an activated region before its own activation.
- sim/src/workload.rs `can_supply_event`: a partial proof is final if the link is down and an end disabled detours.
- sim/src/world.rs: warnings are exempt after an archive outage (for the rest of the run) and before a readmission's approval.
  machine.rs allows three restarts of an installation. check/chain.rs exempts a rebuild from freezes and `check_attempted`.
- Simulator workload: a quarter of the follow-up `ReadTransfer`s became cancellations. Seeds 300..380 also count toward
  "every counter is reached". Only about 43% of the seeds run without state roots.
- checks/promises: sums are compared only in unconcealed heads, and the proofs at every checkpoint are read as the auditor;
  `_verify_refund` skips its count for a concealed head of a stopped channel; cancellations may end a hold in an outage;
  `--losses` selects fewer checks, but CI does not pass it. checks/go `verifyBalance` drops the sums if any head is concealed.
- sdk/python/tests/openapi_hooks.py: 6 more patterns in `LEDGER_RULES` and 4 in `_breaks_field_rule`. `^reference: expected 1 to 140 bytes`
  is unconditional, and applies to every route.
- console/tests/conditions: the backup's metric and alert are exempt. geo/tests/models/closure.rs: `SKIP_IS_NEEDED` exempts cancelled holds.
- iso20022 forms.rs uses camt.087 as its unsupported message. scenarios/drain-corridor.toml stops the load while it builds the backlog.
- checks/upgrade/run requires "at least one test matches `upgrade::`", instead of "this exact test passed". Both tests match today.

## Checked, with no loss
- Of main's 1,809 test names, 38 are absent. All are renames (damage to corruption, parcel to channel batch, and so on) or extensions.
  Two debit-scope tests moved to state/tests/ledger/administration.rs, and walk_through.rs to its own target.
- No test gained `#[ignore]` or `should_panic`. Every test file has its `mod`. `.ci/run` runs every earlier step, and the `cluster` target.
- `FIXED_SEEDS`, the injected bugs and the liveness timeout are intact. No released fixture changed.
- `main` and `main-renamed` have equal counts of tests and assertions in each crate.

## Not covered
- Whether anything passes, fits its timeout, or fails without its fix. The findings on seeds are inferences.
- New files and 3cea187's own tests, including sim/src/check/{cancellations,readmission}.rs and m-replica's change of `add_signing_point`.
- Added blocks beyond their first 16 lines; the contents of the replaced passing_record.json.xz and of test-vectors/.
- Product constants that tests import, and the auditor's rules. The rename commits, beyond the counts above.
- Commits after fc8fbf6d, including 707982a1, which changes the simulator's operator.

# m-tools: what was restored (landed up to b55b33b4)
1. **Main's assertion is NOT restored; the contract changed.** At version 4, `Gateway::send_confidential` never routes the event
   (journal/detour.md, "The relay could already read a payment"), and a detour's session also delivers the outcome. With detours allowed and a
   silence timeout of 600 s, main's test had not ended after 75 s. Done: the other three tests of proofs.rs use the default again, and the new
   `both_regions_prove_every_step_while_their_link_is_cut_if_detours_are_allowed` proves all steps through va (20 of 20 runs each).
   Left: accept the contract; add main's `[Hold, Credit]` at version 3 to upgrade.rs, which has the only three-region cluster of that version.
2. **FAILED in 1 of 26 runs, so it is left out (b55b33b4 reverts it). Open product bug, availability.** With the deadline of 1 h, sg-0 (-20 h) was killed and
   sg-1 (+20 h) became the leader. `send_transfer` (support/ledger.rs:153) then failed until its timeout, about 90 s, with 3 of 3 replicas ready,
   source `none`, and "34 of 34 writes failed". I did not capture the error text. The same change of leader passed in 4 other runs.
   clock/ and block_time.rs differ from main only in imports and accessors, so main may have it too; I did not run main.
   Unverified guess: a voter had no reference, so `find_paused_bounds` used its wall clock or `TimeBounds::UNKNOWN`. In the second case the 21 h version can fail too.
   Left: `git revert b55b33b4`, repeat under load, fix the cause; a line in known issues until then.
3. Restored; 20 of 20 runs.
4. Restored with main's exact 12 KiB (`SMALL_CACHE_OPTIONS`) beside `OPTIONS`, in the four tests, the lookup with a limit and the concurrent lookup. They pass.
   `create_filled_index` still builds its disk with the large cache.
5. Restored. The new target `group_without_silence_detection` runs all 105 tests of `group`, with every randomized seed, in main's mode; they pass.
   Three failover tests of 3cea187 and `measure_failover` set their mode explicitly. `group` now runs every seed with detection (randomized and failover pass).
6. The attestation is now behind `omits_small_region_attestation`, and `small_regions_recover_*` passes. Left: its counter, with a seed that reaches it, and the operator's step in the manual.
7. **Confirmed, not fixed.** 5400237 passes without the wait in service/proofs.rs, and 507414 passes without the quota of `add_message_slack`.
   I did not check whether they fail that way on main. 7079: its fix (`is_exempt` in sim/src/lan.rs) is no longer in main-renamed either, so there was nothing to revert. Left: select new seeds.
8. Not done. Main's limit needs `MIN_WINDOW_BYTES` of 2 MiB, a change of flow control that I could not verify in time. I found no reason for 4 MiB in the journal.
9. Not done. journal/failover.md, "An isolated replica", documents the refusal after 200 ms.
10. Only proofs.rs is done (see 1). The other files are unchanged.
11. Not done.
