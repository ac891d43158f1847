# m-sync: main up to ce742dc4 is merged (e2ad96d6)

## Formats
Control 17 is `RecordDebitedBanks` (11 on main). `debited_banks` follows `drain_countdowns` in the version 4 layout of `Administration`, which state roots and `AuditState` contain whole. `Call`: `FindPayments` and `ListDebitedBanks` precede `RequestHeads`.

## Semantic conflicts
- `CallResult::Payments` is sent as confidential (`only_results_with_transfers_are_hidden_from_a_relay`).
- `FindPayments` is queued by bank, not run on the call actor's thread. No test.
- The auditor has its own `record_debited_banks` (`only_the_first_list_of_debited_banks_from_version_4_on_is_kept`).
- Returns and cancellations against the remote lookup and `REMOTE_DEBIT`: by reading only; journal/iso20022.md.
- `ActorKind::HostRecord`. The simulator polls it on the maintenance thread, as main does.

## Tests changed
- Main: the vector "banks that fra has debited" has index 17. `the_activation_of_version_4_alone_*` moved to state/tests/ledger/administration.rs, with the same assertion. `remote_debits.rs` uses `create_at_version`.
- 3cea187: `history_of_release_0_1_0_is_archived_*` activates with main's `activate_latest_version`, whose transfer the shared audit counts.

## Left to do
1. Fixed seed 84 fails on e2ad96d6 (item 1 of merge-m-tools.md), and with it `fixed_seeds_pass_and_reach_every_counter`; the later seeds and the counters are then unchecked. The handover is 2.5 s after the leader's disk slows down. Unverified guess: `FollowerLatency` starts only at the next entry, so if that is late, the followers' wait so far is under a quarter of the leader's.
2. Before readmission is enabled: `debit_query.rs` records a permanent empty list for an alarmed region ("An alarm is permanent"), and a readmitted region's own list can lack debits that it lost.
3. Without a leader, a resent return or cancellation reads first and gets `unavailable`, not `outcome_unknown`, like a pacs.008 on main. By reading only.
