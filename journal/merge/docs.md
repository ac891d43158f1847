# m-docs: the SDK, checks/{promises,upgrade}, .ci and the manual

## Changelog lines for 0.4.0
CHANGELOG.md on `integration` is main's, with its links moved to the new pages. 3cea187's rewrite of 0.2.0 is discarded.

### Upgrading
| Who | Step |
|---|---|
| Operators | From version 4, transfers can [pass through a third region](docs/operators/detours.md), encrypted end to end. Where they must not, set `detour = false` in every `server.toml` before the activation |
| | A region that accepts local writes despite an alarm about its own history stops them at the activation. Run `zledger admin resume-local-writes --region NAME` again |
| | To close an incident under live traffic, pass `--to` to `reconcile --require-final` |
| Banks | From version 4, a feed can have a `refund` during an outage, ahead of earlier holds' endings: a hold that never left its region expires at its `deadline`. New reasons are `cancelled`, `exceeds_original` and `bank_suspended` |
| | Upgrade `zledger` before the activation: the `audit verify-receipt` of 0.3 refuses a pacs.002 with `FctvIntrBkSttlmDt` |
| | Python's `FeedEvent` is a msgspec struct with `model_dump` and `model_validate`, and no longer a pydantic model. Some types that are generated from `/openapi.json` have new names |
| Treasury | Through the API, a default settlement account must exist, be in its currency and not be closed, unless the change has `skip_account_check` |

### Added
Those marked (v4) need protocol version 4.

- [Detours](docs/operators/detours.md) around a dead, one-way or slow link, and `admin detour` (v4).
- [Cancelling a hold](docs/banks/transfers.md) that never left its region, its expiry, and returning a transfer, also by camt.056 and pacs.004 (v4).
- [Listings, search and an audit trail](docs/banks/listings.md), the [flows of a period](docs/banks/reconciliation.md#flows-of-a-period) on both sides, statements
  by `date` and `time_zone`, a feed's `heartbeat`, and a transfer's `time`.
- Lookups and proofs of issuances and redemptions, which record a `reference` and their sender (v4). [Suspending a bank](docs/operators/administration.md#suspending-a-bank) (v4).
- [`backup follow`](docs/operators/backup.md#following-the-log), [replacing the certificate authority](docs/operators/certificate-authority.md), DNS names for hosts,
  `index_cache_bytes`, and `bench --hook`.

### Changed
- A silent leader is replaced after half of the election timeout, and both SDKs follow the new one without waiting for a timeout.
- A drain takes less CPU time. Its rate also limits the holds that a leader sends, and a follower's catch-up.
- In an old ledger, a new id costs about one read of the id index.
- In an idle ledger, heads and checkpoints can be 16 s apart, and so can a remote read's `as_of` (v4).
- The [manual](docs/README.md) has four parts, so its pages have moved, and the alerts' `runbook` links with them.
- `cargo test` omits the cluster tests: `cargo test --test cluster` runs them.
- A bank's proofs no longer have the regions' sums (v4): see m-core's notes.

## Tests that changed (for review)
- Main, `sdk/python/tests/test_openapi.py`: the reasons are compared by index, and the set without receipts is smaller, because the SDK now sends commands. The flow models are compared too.
- Main, `openapi_hooks.py`: a 400 `id: expected a UUID` is accepted if the path really has an account id (schemathesis infers that link).
- Main, `walk_through.rs` is its own target, with unchanged assertions.
- Main, checker: the final proof of each checkpoint is read as the auditor, so that every head's sums are still compared. `_verify_refund` skips its flow check for a concealed head of a stopped channel. Both record fixtures are recorded again.
- 3cea187: the attempts' workload, check and tests are deleted. `installed_snapshots` needs the new `--state-roots`, so CI's live run omits it. Any minority is killed instead of mirror holders.
- New: `concealed_sums`.

## Left to do
1. `.ci/run` has not run; its time limits are guesses. `cargo test` is not timed on 4 cores. `checks/upgrade/run` was only linted.
2. `cargo clippy --all-targets` omits the target `cluster` now. land needs `cargo clippy --test cluster` too.
3. The checker ran only at 3 x 3 with `--rate 20 --seconds 1` and a binary with `unfinished`; never with `--archive` or `--soak`.
4. docs/performance.md and the README have 0.3's drain figures. 3cea187's are only linked, in the journal.
5. The SDK does not verify a pacs.002's `settlement_time` (documented).
6. The runbook has two stub entries, because alerts.yml has `ZledgerArchiveProblem` and `ZledgerShortfall`. The procedures of the archive and of readmission are in `git show 3cea187:docs/operators/{archive,recovery}.md`.
7. The manual follows main up to ce742dc4. known-issues.md is main's, with moved links and `.ci/run` for `cargo test`; m-core edited it afterwards.
