# Bug 96: checks were weakened after failing runs

**Found by** a reading of the tests' history; see [promise-check.md](promise-check.md).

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
