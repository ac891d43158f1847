# Code structure

## Problem

A design review of release 0.1 found that the auditor called the state machine's own rules, that
comments stated invariants which nothing checked, and that several mechanisms were written more than
once. All of it had grown since. The aim was to change no behaviour and no stored, signed or wire byte.

## The auditor's rules

`audit` did not depend on `state`, but both called `Administration::apply`, `Membership::execute_action`,
`Readmissions::apply_step`, `Checkpoint::derive` and `Transfer::refine_rejection` in `types`.

| Step | Result |
|---|---|
| Write the auditor's rules from the manual | Impossible: no page gave the order of the conditions, which decides the recorded reason. `docs/auditors/command-rules.md` now does |
| Move the rules to `state::rules`, and implement that page in `audit::rules` | The state machine changes a copy and discards it on a rejection. The auditor judges first and then records, with its own constants |
| Move every predicate out of `types` too | Not done: `http` and `config` validate input with the same ones. `crates/audit/clippy.toml` forbids them in the auditor instead |
| A differential test of 300 seeds with 300 steps each | No difference. It failed for each of 8 injected bugs: 6 in the auditor and 2 in the state machine |

The auditor had accepted a rebuild step at protocol version 1, which the state machine ignores. It
now rejects it.

One model wrote the page and the second implementation after reading the first. So they can share a
wrong requirement, but not a slip or a later change. They still share the encoding, Merkle hashing, and
the verification of signatures, member set chains and cuts, which the Go verifier implements again.
The limits of 65,536 revocations and settlement accounts are not compared.

## Assertions

Every seal checks eight relations of each channel's cursors, parcels and flows, and that the head
accounts for all money. Loading a snapshot checks the same and returns an error, so that stored bytes
cannot reach the assertion. 324 simulator seeds and the fuzz targets' seeded runs violated none.

- A cancellation with another transfer than its hold's can break them. Only a replica of the same
  region can propose one, and it could already reach the older assertion on `held`.
- The gateway got none. The obvious candidate, `proposed_count <= received_count` in a stream's
  receiver, depends on a peer's input: a new session can lower `received_count` into a verified range.

## Written once

| Mechanism | Before | After |
|---|---|---|
| Token bucket | 6, in `f64`, `i64`, `i128`, `u128` and as a time | `flow_control::TokenBucket`, in millionths of a token. Rates and capacities are now whole numbers |
| Hold at most what is free | 3 | `flow_control::fits_fair_share` |
| Defer to a drain for a minute | 2 | `flow_control::DrainDeferral` |
| Dispatch to the actors on a virtual clock | 3. The fuzzer's never polled `Preallocation` | `Replica::handle_input` and `poll_actor` |
| A route's pool | Guessed from its path | An argument of each route |
| Mutexes and atomics in `Context` | 25 | 11, and one status each of the consensus actor, the executor and the gateway |
| Dialler tasks | 255 | One for each peer that has had an address |

`flow-control` is a crate, because `wan` knows no ledger type.

A status is copied under a mutex. The first version used `ArcSwap`, whose store visits the slots of
every reading thread, on each commit. It was replaced without a measurement.

## A new request type

These are the files outside the tests and the simulator that name `Request::Redeem`.

| Release 0.1 | Before | After |
|---|---|---|
| 6 | 14 | 11 |

Feeds, statements, search, the audit trail and supply proofs now read `Request::get_supply_postings`.
The rest are the format (3), validation, execution, the auditor (3), the client's receipt check and
readmission (2). That is not "a few". A new kind of *transfer* is cheaper: returns and attempts are
variants of `Reference`, and execute as transfers. Postings that execution emits were not built: they
would be stored for each block, and feeds would still have to derive those of old blocks.

## Formats and internal types

The root of `types` has the frozen formats, with explicit re-exports. `types::service` and
`types::view` have the rest, and no format names them. Separate crates would let the compiler enforce
that, but snapshots and messages store some of those types, so neither would be free of formats.

## Declined

| Proposal | Reason |
|---|---|
| One definition of "a drain is running" | The two answer different questions, and are now side by side in `RegionView`. The mirror's holds under heavy live traffic too, where snapshots and merges must not wait. Choosing one changes when background work runs, and needs drain measurements |
| The same bucket for bank limits, CPU debt and the stream's pace | Limits count usage backwards from a block's time, and the other two are one timestamp each |
| Removing the forwarding in `server/src/backend.rs` | `Backend`'s futures are `Send`, and `Service` also runs on the simulator's single-threaded ports. Without the adapter, `http` would depend on `replica`, and lose its test doubles. The compiler finds a missing method |
| Removing the threads from `state` | They only decode a snapshot of 131,072 accounts or more, and no result depends on their order. Injecting them adds a parameter to every layer of recovery and to the offline tools, which would otherwise lose them |
| A type of its own for a replica in repair | It uses the same threads, queues and sockets, so the server and the simulator would each wire a second replica, to remove a few checks of `is_suspended` |
| Newtypes for heights, sequence numbers and replica indexes | They occur in nearly every file and in positional formats. Converting some would add conversions without preventing a swap |
