# Reviews of relaxed checks

Each was reviewed by a model that had written neither the check nor its change.
[promise-check.md](promise-check.md#the-changes-to-fault-checks) has earlier ones, among them `outage_holds` and the
benchmark's checker for cancellations.

## The simulator's readmissions

[readmission-checks.md](readmission-checks.md#the-simulator) names three relaxations by their seeds. To test the first two,
both were removed, and seeds from 44000000 on ran with `--lose-regions true --size 3x3 --outage-hours 0`.

| Seed | Relaxation | Verdict | Now |
|---|---|---|---|
| 106 | A lost region stays down for 2 s | The simulator was wrong, and the guessed cause is right. Without the wait, 44000061 and 44000219 quarantined a replica. Both pass once the lost replicas' messages to each other are dropped, as their connections would be | Those messages are dropped, and the wait is gone, so messages between regions race with the rebuild again |
| 114 | The operator repeats lost time resets | It hid a fault of the product. A checkpoint's epoch was the sum of its heads', so a lost reset stopped the checkpoints' time, and nothing named the cause. 44000115 and 44000172 showed it | The epoch is the previous checkpoint's plus each head's rise, and the operator repeats nothing |
| 204 | Rebuild blocks are exempt from the bound on times | The bound was wrong for them, but no other replaced it | They may not pass both the operator's time and the lost chain's highest |

Without the wait, and with credits derived from lost heads, seeds 0 to 299 had no indeterminate hold left, which the
test of the fixed seeds requires. Four losses in ten now follow a cut of the region's outgoing links for 0.7 s. That was not
enough for the 25 readmissions of those seeds, so the test also runs 80 small seeds that all lose a region.

Repeating the lost resets in the rebuild would also have fixed 114. It was not built: it would record
commands in an operator's name, and the time should not depend on the evidence having the last lost head.

## Other changes to the simulator

| Change | Verdict |
|---|---|
| 4db0c87: a lost decision may recur without a verdict | Stricter. It must then be the same decision, and an undecided hold needs a verdict |
| 5e39596: after a timeout, the operator corrects the clocks if a deadline is undecided | Broader than needed. Any undecided deadline, even behind a dead link, and a lack of time in any region excused any wait, and so did a refusal in an earlier wait. The region that must decide now has to be the one without time |
| 5e39596: an event need not be fetched if the link is down and either end has its detour off | It follows the product, which has no path then |

## Other tests

| Change | Verdict |
|---|---|
| 8c5c59d: with the detour off, a proof names the destination as unavailable | It follows the product, and asserts that no credit is shown. The positive case moved to a test with a working link, and still verifies the credit's event |
| c939735: across an upgrade, a closed camt.053 is compared by its balances and entries | Needed, because the layout changed on purpose. An entry's references and text are no longer compared if the first pull preceded the activation. Other statements are compared as before |

## The OpenAPI test

Commit 78c8b73 allowed three refusals of requests that match the schema. Commit 5995647 claims another, but changes only a
line of the README. No parameter's schema can express any of the three, so the test was wrong. The exemption matched only the
message, however, so a server that refused every date, time zone or return id would have passed.

| Refusal | Now allowed only if |
|---|---|
| `date: it excludes from and to` | The query has `date`, and `from` or `to` |
| `time_zone: expected an IANA time zone` | The name is not the description's example |
| `return_id: expected 1 to 64 bytes` | Its UTF-8 has more than 64 bytes |

The older exemptions still match only the message.

## The test of connection placement

`connection_follows_its_placement_and_ends_with_its_owner` failed once. A connection moves between two polls, and the test's
connection answered a request that arrived before its previous poll had ended. A sleep of 5 ms after each reply made
it fail on that line. The connection now yields before it answers, and passes with that sleep. The assertions are the same.

## The test of idle checkpoints

Commit f5db3bc replaced the clock steps in `idle_ledger_stops_its_checkpoints_until_a_reconciliation_needs_one` with 60 s
of real idle time. The old test was wrong: since 4dc3d53, a step deliberately counts as activity.

**The replacement was weaker,** although its assertions were the same. Its heads are 4 s apart instead of 16 s, so they
arrive within the 10 s timeout of `reconcile` without being requested. In a build whose `RequestHeads` did nothing, both
assertions passed. The test now also requires two heads of each region under 1.5 s apart after the reconciliation, which
fails in that build. Only a unit test covers the interval of 16 s.

## The test of detours beside the previous release

Commit 7f29716 settles a transfer before `previous_release_settles_beside_detours_and_relays_none` cuts the link. It is as
strict: the faults, timeouts and assertions are the same. In the failed run's logs, the two regions never had a session,
and both became autonomous after 3 s with `autonomous_entries` at 0. Release 0.1.0 also does not count an entry before the
first contact, so the test was wrong.

## A lost return in the promise check

With seed 9108, `readmitted_replies` required a resend to recreate a lost return. The lost
region had credited a hold, and its payee had returned part of it and cancelled that return. The verdict `refund` then refunded
the original, which was listed as indeterminate, so the resend correctly got 400. The check already exempted lost returns, but
recognized them by the route, and so missed the cancellation's reply. It now recognizes their ids, which exempts 2 more of that
record's 839 replies. A new planted violation shows that any other lost transfer still needs its resend.

The review found 11382cc as strict: it exempts the same returns as before, and only where their outcome may be lost.
`readmitted_links` still bounds their total.

## The drill's refunds

026816a2 lets the drill's resends end as `cancelled`. The review, by reading, found it as strict. The expected ids come from the backup's state and the
destinations' records before the restore, and not from the rebuild. Every resend must have exactly the expected reason, and all six balances are exact.

## Epochs, two lost regions, old reads and the pacer

This review read the code of 5c44d971..88be06d1, and ran no test and no mutation. Commit dca8893c removes 73 test names and adds 36.
The deleted tests in `crates/consensus`, `rejoin.rs` and `resumption.rs` were judged by their names only.

| Deleted tests | Verdict |
|---|---|
| Elections with attested or restored logs, port probes, and the expiry of a restore's clearance | The mechanisms are gone. `epoch_model.rs` and the two `epochs.rs` cover their replacement |
| A surviving disk is preferred, a loss needs consent to one height, and a host that was given up keeps its log | As strict |
| A host that is starting, paused, full, under repair or has an expired certificate is not overridden | **A weaker contract.** The product waited even after an attestation, and `--without` now overrides such a host. Only a stopped host tests the refusal without that option |
| `backup_must_have_the_recorded_entry_of_the_same_cluster` | **Weaker.** `compare_log` has no unit test. No test asserts its finding for another term at the same height, or for another cluster |
| A restore beside a log with other committed entries | **Weaker.** No test asserts the refusals `has committed blocks that the selected log ... lacks` and `logs of different clusters` |
| `commit_index_of_a_directory_without_a_log_prevents_an_unaccepted_loss` | No replacement. If the disk counts as behind, consent is still needed, but nothing tests that the lost heights are named |
| `running_replica_of_which_no_record_is_left_prevents_a_second_copy_of_its_region` | **An expected failure was deleted without a fix.** `docs/guarantees.md` states the second copy as a limit, but no test shows it, and two journal entries still name this one |

| Change | Verdict |
|---|---|
| 1d4f1bf8, 93dc6edd: a checkpoint may have an epoch that only the survivors approved | Looser, as a readmission of two regions needs. Excusing the fork still takes a majority, which `declared_loss.rs` asserts. The unit test covers the predicate, but no test asserts that `CheckpointChain` rejects an unapproved epoch by its message |
| 573bce26: `cancelled_resend_stops_reading_blocks` | Stricter for blocks: 0 bytes instead of under half. Reads of the id index are no longer bounded. As before, the cancellation precedes the request |
| 573bce26: `read_floods_get_429_while_writes_and_other_banks_are_admitted` | As strict. Both pools are still filled, and a proof is still refused. One credential may now have 4,096 proofs in flight instead of 64 |
| abbe6a78: further rounds of seeds | As strict for violations, because the same seeds run first. Weaker for coverage: a counter that becomes six times rarer can pass, and only captured output shows it |
| 66d4b2c8: reads with `min_checkpoint` are no refusals | **Broader than needed.** It also exempts their 429 and any other 503, on one remote read in ten. No test covers the clients' count, which replaces the replicas' for all account reads |
| 6d7d6c99: the pacer's tests | As strict. The bound of 4,000,000 is the old value, and the exact values follow the new constants. The plant model alternates as the batcher does, with the same limits |
| 7e2570a1: a fast drain | It only adds a test, which covers the smaller decrease. That test does not cover the higher threshold or the reset of `fast_us` |

`storage_faults/epochs.rs` has since gained a test for each of the two refusals, for a commit index of another term and of another cluster, and for a
directory without a log. The expected failure about a second copy is back. A read with `min_checkpoint` is exempt only if that is the cause of its 503.

011881d8 is as strict: it only adds a wait. That wait suffices, because the consensus actor stores the rejoin before it publishes its status.

Three changes were reviewed by reading, and the first one's process test was not run.

| Change | Verdict |
|---|---|
| f0ffea6a: no payment is relayed in readable form | Stricter. Both tests asserted the leak, and now assert its absence. The proof must still complete after the heal |
| b7e7c9df: the simulator loses no region that has the only copy of a checkpoint | Fewer faults, by the checker's own chains and not by the product's word. That loss is a stated exception, and `restore.rs` has a directed test of the alarm |
| d7671765: the simulator requires no expiry of an undecidable hold | Weaker only with stepped clocks, where it trusts the leader's lower bound, so a bound that is too low would pass. `scripts/expiry.rs` asserts both cases without that bound |

4d9d89a2 funds the payer of that script, which had been drawn at random. It is as strict: the seed and the assertions are the same, and they need the hold to exist.

## The changes after 0.4.0

A model read the code of 5a5cf326..23c004cf, and ran no test and no mutation. 190 test names are new, and none is gone or renamed.
`later_upload_does_not_replace_an_object` moved to another file, with the same assertions. No changed test has another seed, or a looser limit or timeout.

| Change | Verdict |
|---|---|
| `unflagged_resend_in_another_region_is_not_paid_before_version_4` is no expected failure | **The trigger was removed.** Its set starts with the link cut, and the test now repairs the link first. With the link cut, both regions still pay, and no expected failure shows that |
| `unflagged_copies_in_two_regions_are_paid_once_under_the_scope_any` is no expected failure | **Weaker.** Its copies were concurrent, and are now sequential. `connected_regions_pay_one_unflagged_uetr_once` has the race at version 5. Before that version, or under different ids, both regions still pay, and no test shows it |
| `docs/known-issues.md` is unchanged | **Incomplete at this commit.** It names those two tests as expected failures. It has no row for six new ones: the reason of a readmission's refund, the age of a cancelled hold, a flagged payment in an outage, the UETR of a return, an omitted cancellation and `original_time`. Nor has the only peer with slow clocks |
| d7ea28f8: the simulated operator repeats no successful recovery until the late timers end | It avoided a failure, and is reverted. In a 24 h outage, timers are up to 864 s late, while the operator starts a new epoch every 40 s, so a region elects no leader until the outage ends. Seed 41001119 then hit the limit of 256 seals, which 55f5fd1e has removed, so the restart for that refusal stays out. Seed 4000136 (`--lose-regions true --size 3x3`) has the same loop, and its failure was not reproduced. Both pass, after about 2,700 epochs in one region |
| A run may store a version that region 0 lacks, if that region or the storing one has had an alarm | It was broader than needed. A region may now store an activation only if its channel to region 0 was stopped, or it ran rolled back, while that request was pending. It may store other entries of that version only after such an activation in some region |
| `region_behind_by_less_than_the_downtime_moves_no_booking_time` passes | **It accepts `is_disputed`, for a list of cut-off peers that the test supplies.** Another unit test sets that flag by hand, and asserts the refusal. No test covers `choose_round_time`, which joins the two. The form with one peer is still an expected failure |
| `heads_above_the_export_of_their_region_are_reported_as_not_verified` | Stricter for its trigger: status 1, and no CSV. `honest_export_reports_the_height_of_a_head_that_was_recorded_after_its_start` has its former assertions on `unverified_head_height` |
| 4defbf19: the Go verifier accepts a `channel_stopped` refund after any refusal | Looser, as a verdict needs. `readmissions.json` has that refund after a refusal (valid) and after a credit (invalid), each with an event and with a parcel. The promise checker agrees on all four, and also requires a stopped channel or a readmitted destination |
| New: `ledger_without_holds_is_final_in_whichever_part_of_a_second_the_report_ends` | **It does not assert finality.** It passes for any output that lacks "All equations hold." |
| New: `wrong_backups.rs` accepts six refusals of a valid prefix | "disagree on the outcome of its hold" now passes only if the model has a verdict on that channel, and has ended that hold without its outcome. **The other five still pass by their text alone.** Plans that are accepted are compared with the model, but never run |
| P1 in `guarantees.md`: "after the request's base height" instead of "after the backup" | **A weaker promise, as the cost of a fix.** Once a peer has seen a later head, a readmission omits a disk's uncommitted blocks, which may have been acknowledged. `log-proof.md` has the options and the cost |
| The other changes to `guarantees.md` | The refunds after a restore are the cost of fixing bug 318. "The whole unsent backlog", an id per region and the 429 state what 0.4.0 did. The exception for a second copy is narrower, and P5 is stronger |
| `restored_region_cancels_nothing_until_the_destination_accepts_its_head` | The same trigger under a new contract. It asserts the refund, and that nothing was paid |
| `region_starts_if_readmit_is_repeated_between_the_restores` | As strict. It asserts the refusal, no new epoch and no payment, and then the start with equal rebuilds |
| `plan_refuses_each_missing_or_outdated_input` has no key rotation | Version 5 accepts it, which a process test covers. `backup_without_the_last_member_set_is_refused_before_the_approval_at_version_4` has its trigger and both refusals, and asserts that nothing is recorded before the approval |
| `verdict_refunds_a_hold_between_two_rolled_back_regions`; `audit/readmission.rs` | As strict, with one more refusal each. The mock's chains have no transfers, which the comparison of checkpoints does not need |
| A future camt.053, a contradicting id, an oversized payment, a version 1 resend, an old `EndToEndId`, and the table of debit scopes | As strict. Each keeps its input, and asserts the refusal or the withheld status |
| A placeholder as `EndToEndId`, the settlement time, and two compatibility tests that now use a flag or `home_checked` | They asserted bugs 343 and 363. The old unflagged input is now asserted to settle, and a resend is still withheld |
| `both_sides_report_any_period_exactly` | Stricter finality, with the same seeds. The model copies the new bound, and a directed test has fixed values and the time before the checkpoint |
| The epoch model counts a disk that joined intact; the simulator's model of approvals and verdicts | They follow the new rules, and the safety properties are unchanged. The simulated operator no longer accepts a loss because of a join |
| The simulator's checkpoints, remote reads, verdicts and archive faults | Stricter. It again loses the only copy of a checkpoint, remembers lost roots, and no longer avoids a verdict on a refused hold. It still avoids backups with checkpoints that no survivor has, when a declaration or a second loss follows; a process test asserts that refusal |
| The replicas of `storage_faults` run the epoch probe | As the server does. The three tests of bug 253 are back. The simulator runs no probe |
| Upgrades: the simulator starts a third of them at version 4, and `checks/upgrade/run` adds 0.4.0 | More coverage. The five tests of `mixed_releases.rs` still run only beside 0.3.0 |
| The other changed tests, the console's checks and the state machine's comparisons | Additions, or changed signatures |
