# m-net: consensus, geo, wan, mirror, and the consensus, gateway and mirror actors

## Semantic conflicts
"Seen" means that the test was seen to fail with its fix removed.

| Conflict | Resolution | Evidence |
|---|---|---|
| 1, gateway | A masked hold with a credit is skipped | geo cluster `closure::credit_of_a_cancelled_hold_does_not_block_the_later_holds` (seen); `cancelled_hold_of_a_stopped_channel_is_refunded_once` (covers state's fix, not seen) |
| 1, model | `geo/tests/models/closure/cancellation.rs`: 1.56 million states in three configurations, five refuted variants | `final_outcome_that_ignores_the_mask_refunds_twice` finds the double refund in 8 steps. journal/cancellation.md. Not covered: forks of both regions at once |
| 8 | Main's voter wait, no timer. Main's guards precede `resolve_failover_order` | journal/failover.md. Main's restore, attestation and slow-disk tests run with silence detection. The `Fork` failure did not reproduce (400 seeds); its cause is not traced. New: `election_on_slow_disks_isolates_no_member` (no fix was needed) |
| 9 | `set_catch_up_bytes_per_tick` is main's (global group); `set_catch_up_gain_per_tick` is 3cea187's (regions) | The two tests that the plan names pass. journal/failover.md |
| 11 | The batcher defers `ExpireHolds` in the undecidable range, and it waits for a clock round | `batcher::tests::expiry_waits_while_its_deadline_is_undecidable` (seen) |
| 12 | `TUNNEL_VERSION` 4; long attempts and backoff on the direct link; a detour counts as reachable; no detour before version 4 is active | wan `region_of_version_3_gets_no_frame`, `region_behind_a_detour_is_reachable`, `detour_ends_when_the_certificate_of_its_peer_expires` (all seen); geo `detours_replace_the_routing_of_confidential_payloads_at_version_4` (not seen). `is_reconciling` is m-core's. journal/detour.md |
| 13 | Main's pacer and all its tests, with the send limit, catch-up limit, `NormalLatency`, prefetch and `TokenBucket`. `DrainIdleTimes` kept | geo `drain_rate_limits_the_holds_sent_whatever_their_size` (seen). journal/replay-pacing.md |
| Not in the plan | The closure stopped the gateway at `WouldBlock` from the outbox | `closure_reads_an_outbox_that_is_not_in_memory` (seen) |
| Not in the plan | A compact append bypassed the check of the cluster's identity | `prefetch::tests` require the creation time in the message; the receiver's check has no test. journal/parcel-prefetch.md |
| Not in the plan | `KnownHead` and `ClosureAnswer` have their head's version. `HeadSchedule` thins heads only from version 4 | No test |
| Mirror | `epochs.rs` and nonblocking reads, by hand on main's mirror | `readmission_discards_the_layers_and_copies_of_an_earlier_epoch`. No test for `WouldBlock` in `read_account` |

## Tests
- No assertion of main changed. `batcher/tests.rs` and `pacer/tests.rs` follow the new signatures; the closure's model gained a switch that is off in main's configurations, and `SKIP_IS_NEEDED` exempts cancelled holds.
- 3cea187's pacer tests of its own loop are dropped with it (`latency_limit.rs`): `stall_in_every_second_*`, `leader_elected_during_a_drain_learns_*`, `rate_returns_to_its_initial_value_*`, `noise_that_the_drain_*`,
  `drain_adds_little_*`, `background_work_before_a_drain_*`, `rate_reaches_a_million_*`, `limit_returns_to_normal_*`, `rate_grows_without_requests_*`, `short_overload_*`. Three are kept, adapted to main's slower ramp.
- 3cea187's `copy_replaces_later_layers_only_within_their_epoch` became the mirror test above. `region_of_version_1_gets_no_frame` now uses version 3.

## Changelog and manual
- Detours: both ends must have **activated** protocol version 4; the relay's leader needs only release 0.4. 3cea187's manual says that they work before activation: correct it. Before activation, a proof's event is routed as in 0.3, unless `detour = false`.
- A leader that reaches a region over a detour keeps the leadership, even if a follower has a direct route. Move it with the operator's command.
- An expiry waits while ledger time is ahead of the clocks and the deadline lies between them.
- A silent leader is replaced after half of the election timeout; a replica without a majority refuses requests after 200 ms.
- The drain still starts at 50,000/s and allows 0.5% slow requests (not 250,000/s and 1.5%). Its rate also limits the holds that a leader sends, and a follower's catch-up (from 16 MB/s; unlimited while the quorum needs it). A leader elected during a drain inherits the normal p99.
- From version 4 an idle ledger publishes heads and checkpoints as seldom as every 16 s. Signing points with holds are 25 ms apart (15 before).

## Left to do
`sim`, `cli` and `bench` still had markers when this part ended, so nothing below has run.
1. sim/src/wan/detour.rs: `has_usable_detour` must require that version 4 is active at both ends.
2. 200 new simulator seeds, and the cli cluster tests of detours, cancellation, expiry, failover, slow replicas, clocks and `membership::certificates`.
3. shared-copy/bugs scripts of `geo` and of elections; `checks/promises/run`; `checks/upgrade` (0.3 beside 0.4: `Prefetch` and `NormalLatency` must not be sent to 0.3).
4. Tests of main that wait for a checkpoint on an idle ledger may now wait up to 16 s (gateway_actor/head_schedule.rs).
5. Time the reference drain against c7e2aab1. The send limit and the catch-up limit are new under main's pacer, and unmeasured.
