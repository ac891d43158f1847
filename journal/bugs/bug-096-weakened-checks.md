# Bug 96: checks were weakened after failing runs

**Found by** a reading of the tests' history; see [promise-check.md](../promise-check.md).

**How it showed.** Six checks passed only with another workload, comparison or setting than they began with.

**Cause.** The test was changed when it failed, and nothing took over what it no longer covered.

**Fix.** An independent review of the tests judged those six, and every changed or removed line of a test
since 0dfa02b. "Intended" means that the test follows a documented change of behaviour. The review
wrote the tests marked "added", and nobody else has checked those.

## Before 0.2.0

| Change | Verdict |
|---|---|
| Clock offsets kept a distance from each other | Restored. The schedule also repeats one offset on purpose |
| Statements were compared without `iso20022` | Restored: whole replies |
| Drains under leader faults moved to 4 Mbit/s | Restored beside them: 40,000 transfers at 1 Mbit/s |
| `tampering` did not compare the accused region | Restored |
| `leader_limits_each_bank_…` lifts the peak rate | Needed to fill the queue, but it left the defaults untested. Added `default_limits_bound_each_bank_and_alternate_between_them`. It uses a virtual clock, because on real processes the admitted count depends on their speed |
| The simulator attests disks in small regions | It does so only after combined faults that 4ccdb6d never injected, but fewer seeds recovered unaided. Added `small_regions_recover_from_damage_or_power_loss_without_an_attestation`: 48 runs under the earlier fault limit. Only a voter that is dead for good leads to an attestation there (bug 6) |

## Since 0.2.0

| Change | Verdict |
|---|---|
| A power cut needs every voter; a late disk's conflict needs false attestations; the simulator attests beside a dead voter; `init` warns every region | Intended (6). Stricter about loss |
| The simulator waives checkpoints that depend on an abstaining region; its planted vote hides the election's mark | Intended (39). Its own model decides the waiver |
| The simulator excuses a channel with an undecidable deadline | Intended (56), but weaker: it trusts the leader's bounds. Added `wrong_minority_makes_no_deadline_undecidable` |
| Its required local writes have no deadline after a clock step | Weaker, since that outlasted the correction. Added `require_local_deadlines` |
| Its client prefers a voter to a removed machine | The test was wrong in seed 9101906. The timeout and the required replies are the same |
| The mirror test of a cut-off region wipes every disk, and lost an assertion | Weaker. Added `surviving_minority_serves_a_cut_off_region_while_the_others_stay_current` |
| Seven mirror holders; the test of their replacement is deleted | Intended (68). Its successor requires reads at every tick |
| The promise checker ignored receipt versions in a run without an activation | Weaker. Added the subject `late receipt`, and its planted record |
| A release's id index need not be kept | Intended (9), but later fixtures were exempt too. Added an assertion that an exempt file is really replaced |
| A release's mirror layer may be merged, and a derived file's header may change | As strict: saved remote reads are compared over a cut link. The header is intended (160) |
| A rewrite without a scrub ends in quarantine, not in a failed replay | Intended. It has one more alteration, and `audit/replay.rs` keeps the replay |
| Two tests of rewritten blocks stall all maintenance | As strict: only the request can find the damage |
| The time reset corrects the clocks after the early closing | Intended (57). The assertions are the same |
| A failed extension leaves an export usable | Intended (117). An unfinished first export is still refused |
| ISO 20022: `AG03` for a copy, `PDNG NARR` for a placeholder, a distinct payment's own `EndToEndId` | Intended (85, 19, 15). `TM01` is checked on the original |
| `3,12 High Street` is ambiguous; an unfreeze needs an id; the backlog alert fires at a quarter | Intended (152, 61, 128) |
| The Go verifier accepts retired keys in evidence | Intended (42). Receipts still need a key of their height. No released vector changed |
| The case of a retired key beside an isolated follower expected status 1 | Rightly replaced (42, 44). Its receipt is real and its block was rolled back. On real processes, with and without the isolation, it gives status 3 and valid evidence, and no panic. The three replacements use mock servers |
| Moved tests, new signatures, clock sampling rounds, upgrades from both releases, skips reported by CI | As strict, or stricter |

## Second review

Another reviewer read the same changes again, and those of each later commit. The rows above stand. "Restored" means
that the product passes the stricter test, which the reviewer wrote and nobody else has checked.

| Change | Verdict |
|---|---|
| The pacer's test of an unused rate ran on a leader without a normal latency | Could not fail, since such a leader stays at the floor. Restored: it now fails without the rule, and passed before |
| The checker of `geo`'s cluster tests accepts refunds on a stopped channel | Its "refunded a decided hold" was waived whenever an end was rewritten. Added a comparison of credits and refunds by id on the present chains. A source that refunds credited holds fails 8 tests, and failed 5 |
| Damage to the log may be found by the scrub alone; the active file is no longer cut at its end | Weaker. Restored: only in a sealed segment's last 4 KiB, where the padding is. A read that silently corrects a bit now fails, and passed before. Added the cut inside the slots |
| The simulator counted a destroyed sector as a flipped bit | Weaker: that ended a region's double rollbacks. Restored: 112 instead of 79 in seeds 7000 to 7499 at `2x5`. Such a machine may still log damage, for the rest of the run |
| The query for a placeholder payment of 0.1 lost its real `EndToEndId` | Weaker. Restored beside the other case: a lookup that omits the placeholder's id there now fails, and passed before |
| The test of a lost member set dropped another region's rollback | Weaker. Restored. Dropping that finding fails it, and one other test |
| Three pacer tests of throughput under noise or after an election are gone, and a replay gets 40 s to converge, not 10 s; a mirror's scan may wait 300 s, not 60 s | Weaker about speed and freshness, and intended (67). A stalled replay defers a scan for only 10 s |
| A query's date is compared only if it had not begun; more queries are `NARR`; `PDNG DUPL`; 503 for a flagged payment before version 3 | Intended (47, 179, 180, 202). The rest of bug 47 is an expected failure. At version 1 with a history, `a_version_2_payment_is_found_after_any_number_of_unrecorded_ones` expects `NARR` with and without the payment, so only its other five cases test the search |
| A search was complete at 256 ids, and a corrected payroll was expected to be paid twice | Both were weaker, and are exact again |
| `region_whose_channels_are_stopped_…` has a downtime of 120 s | Intended: the last block now contradicts the clocks of the original case, which `region_without_peers_…` keeps |
| Clock tests read the replica's own offset; `successive_minorities_…` has another sequence; the simulator's lower bound in a pause is 0 | As strict. Combining two rounds still fails that test, and the bound was 0 before |
| Tests of an attestation that outlasts a restart are removed | Intended (222). `restart_withdraws_an_attestation_…` requires the opposite |
| The simulator delivers `LogEnd` between two machines of the older release | The simulator was wrong in seed 7079 at `2x5` (103), which is now a test. Timeouts are the same |
| A stopped source refunds undecided holds, in `tampering` and `closure`; the closure's model has a witness | Intended. The endings are exact, and every guard has a counterexample |
| Go's `may_omit_ending`; the promise checker's refunds; the watcher's pins | Stricter (218) |
| Tests erase the slots before they damage a log's end; a batch costs two writes | Intended (198). The damaged byte is the same, a sector's checksum |
| The SDK's test of an undecided payment has unique ids, and its resend another `MsgId`; the test of lossy saves folds the references itself | The same assertions. The first shared its ids with other tests' payments, and the folding has moved to the caller |
| `is_unchecked` hides a given-up member from the group's checker | As strict: only the new tests of bug 219 set it |

## Expected failures

Each `#[should_panic]` test names the message of its bug. Those on real processes wait for a condition,
and the others have no real clock. Four were corrected:

| Test | Defect |
|---|---|
| `statement_that_closed_after_an_unwitnessed_restart_never_changes` | It compared ids that differ by design. It now compares the entries |
| `concurrent_unflagged_copies_are_paid_once_under_a_leader_of_an_earlier_release` | It also failed for equal transfer ids, which any leader pays once |
| `label_without_a_marker_is_found_in_any_spelling` | It also failed if nothing was paid |
| `running_replica_of_which_no_record_is_left_…` | It ignored a failed `backup check`, which then looked like a fix |

`replay_keeps_the_p99_below_twice_normal` runs the pacer against assumed latencies. It shows the control
rule's miss, and measures no process.

A third reader, who wrote none of them, compared three later changes with their earlier versions. The mirror's
`cut_off_region_that_needs_a_scan_does_not_freeze_the_others` keeps its assertions and empties one more region. The
compatibility tests lose an exemption. `power_cut_beside_a_member_that_a_second_restore_gave_up_needs_attestations`
replaces a test that required the unsafe election of bug 219.

## Third review

A reviewer who wrote none of these read each change against its predecessor, the second review's tests among them. It planted no faults.
No strictness was lost.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| A leader fault gets a new backlog once 60% of the drain is final (7305c7f) | Yes: its own precondition raced with the drain | As strict. Sizes, rates and timeouts are the original ones, and the balance is exact. The old backlog must finish before the next cut, so that cut hides no stall. The race is narrower, not gone. The larger backlog of 29d2b9a changed the workload, and is wholly undone |
| The simulated operator repeats a withdrawn attestation (23be3b0, 7305c7f) | Yes: since bug 222 a restart withdraws one, and the operator ignored that | 23be3b0 alone was weaker: it could hide a lost proof of any disk that was ever attested. 7305c7f ends that at the next executed block, which the simulator samples before a fault. No damaged disk is attested, and no safety check or timeout changed |
| The pacer's unused rate (3e5329e) | Yes: without a normal latency, the rule was never reached | Stricter, with the same assertion |
| Credits and refunds of rewritten regions (e5f9a11) | Incomplete | Stricter: it only adds a check, and forgets only the blocks that a rewrite replaced |
| Damage outside a seal's padding (93d133f) | Too lenient | Stricter: a read must report it, and only the active segment may be restored. The offsets are the same |
| Double rollbacks after a destroyed sector (6a7619d) | It omitted faults | Stricter: more faults, and the same excuses for logged damage |
| A placeholder payment's real `EndToEndId` (b95b954); a rollback beside a lost member set (2028c76) | Each had lost a case | Stricter: both only add assertions |

## Fourth review

A reviewer who wrote none of them read each change to an existing test since 7305c7f. It planted no faults, and nobody else has
checked its restorations. **Two checks stay weaker**, the first two below.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `Lease` alone after `Rent` need not be refused with `--resume` | No. The fix of bug 267 gave that protection up, to accept new files | **Weaker: the row is paid twice.** No test showed it any more. Added the expected failure `file_whose_references_were_all_rewritten_is_not_paid_again_with_resume` |
| A resumed file gains last month's payment only with `--allow-new-rows`; `changed_row_is_not_paid_again_if_only_later_…` lost that step | Obsolete: the row equals one that was merged in from an older file | **Weaker about acceptance**, and stricter about double payment. The refusal and the balance are asserted |
| That second test also exchanged its pair of references, and lost an earlier import | No | Restored: both pairs, the earlier import, and now the refusal's text |
| `new_files_with_recurring_amounts_…` lost two changes of notation | Obsolete (284) | Its inputs followed the product. Another test requires the refusal, and payment without `--resume`. Added that balance |
| `paused_leader_marks_its_resumption_…` begins with a read, and checks the mark after convergence | It was an expected failure | Weaker in its original case. Restored beside the new one: a write comes first, and the mark must exist when it commits |
| `isolated_wrong_majority_…` reboots its replica | Obsolete (276): a mere restart no longer accepts the clock | The same assertions. `clocks_ahead_of_the_time_that_the_uptimes_predict_…` has the restart |
| A repair with a lost tail may leave other files than the log | Obsolete: it now retains the segments | As strict once they are removed, and unchanged without a lost tail |
| `host_whose_key_rotation_…_after_another_member_change` waits 90 s, not 15 s | It was an expected failure | Looser in time. It requires a balance and a rotation, not only a status |
| Six more expected failures became tests: two of imports, a summary's resend, a drain limit, stopped clocks, the slots' size | Fixed | As strict, or stricter. The assertion that a neighbouring test of summaries lost is among the new cases |
| Extracted helpers, new fields, the simulator's boot ids and legacy peers, added cases and assertions | No | As strict, or stricter. Only new tests set the mirror's `unverified_region` |
