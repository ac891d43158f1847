
## tester5, 1: the flow report counts a hold that stays open as credited, and calls the channel final (wrong answer about money)
Script: tester5/flows_count_open_hold_as_credited.py (`ZLEDGER=... ZLEDGER_BASE_PORT=...`, 20 s).
- Trigger: any hold that a stopped channel leaves open (alarms.md, "Open holds"), with a later hold that ends. 3 x 1 replicas, `admin detour off`; `dev save-disk va 0`; send 100 from sg to va, and `dev cut va sg` once va has credited it but before sg has the outcome (`set-link --rtt-ms 450` helps); wait until a remote read in fra shows the credit; send 7 from sg to va; `dev restore-region va`; heal; `admin resume-local-writes --region va`.
- Result: the 7 are refunded, the 100 are `held`, the payee has 0, and the `banks` row says open 100. But `GET /v1/reconciliation/flows` in sg says `credited` 100, `open` 0, `is_final: true`, and `zledger reconcile --to` prints the same beside the contradicting bank table (it does exit with 1, for the alarm).
- Cause: replica/src/activity/flows/report.rs, `read_outgoing`: the cursor is the `end_sequence` of the last Resolution item, and credited = total - refunded - open(cursor..end). It assumes gapless resolutions, and ignores `view.channels[peer].closure.skipped`. Those ranges (less their cancellations) must count as open.
- Control: without the later hold, the report has open 100 and is not final.

## tester5, 2: `reconcile --require-final` prints "Not final" and exits with 0 (minor: wrong exit code or wrong verdict)
Script: tester5/reconcile_exits_0_without_finality.py (25 s).
- Trigger: `admin detour off`, `dev cut sg fra`, wait for `autonomous`, send one transfer from sg to fra, cancel it, run `zledger reconcile --require-final`.
- Result: after its timeout it prints "Not final: a transfer ... may be open in sg to fra; the count of open holds is 0", names no proof, and exits with 0. reconciliation.md says that it exits with 0 only after it has printed the proof. With `--to now` the same state exits with 1.
- Cause: cli/src/client/reconcile.rs, `run`: without a period, `finality` is `check_finality` (the banks' open counts) and ignores `proof`. A cancelled hold is not open at its source, but keeps the destination's side from being final until the link returns.
- Control: without the cancelled hold it prints the proof and exits with 0.

## tester5, 3: a hold from before the activation can be cancelled, but never expires (minor: money stays held until the outage ends)
Script: tester5/upgraded_hold_never_expires.py (30 s).
- Trigger: a 0.3 ledger; cut sg-fra; once autonomous, send a transfer with a deadline; upgrade with `detour = false`; `activate-version 4` (it works through va); wait past the deadline.
- Result: still `held` 10 s later, and a cancellation succeeds. transfers.md: "A hold that could be cancelled is refunded ... within about 2 s of its deadline".
- Cause: state/src/channel.rs, `send`, sets `last_deadline_sequence` only from version 4, and the activation does not look at the open batch, which is cancellable. One sentence in upgrading.md would do; it should also say that the full batches (256) of that outage are in the tree, and so too late (read, not run).
- Control: the same transfer, sent after the activation, expires.

## tester5, 4: a rolled-back region expires a credited hold by itself, with all links up (paid twice; the rollback is outside the fault model, but this is new in 0.4)
Script: tester5/rolled_back_region_expires_credited_hold.py (25 s). It first showed in a recorded history with 3 x 3 replicas (65 transfers; there the links were cut at the restart).
- Trigger: `dev cut`; once autonomous, send 100 from va to fra with a deadline 15 s ahead; `dev save-disk va 0`; `dev heal`, and fra credits it; after the deadline, `dev restore-region va`, with every link working. No bank sends a request.
- Result: va says `refunded`/`deadline_expired`, fra says `settled`; the payer has 1000 again and the payee 100. The alarm follows, and the closure skips the hold for good. The same steps under 0.3 end `settled` on both sides. guarantees.md excepts only a *cut-off* region that *cancels*.
- Cause: the old disk has the link as `autonomous`, so geo/src/peer.rs runs the expirer before the peers' heads have raised the alarm. `SetHeadConfirmed(peer, false)` is written only by `create_restore_entry`, although the region knows that it may have lost blocks (`Resumption::Unconfirmed`, restore.rs `may_follow_loss`; the gateway's `may_have_lost_history`). Options: no expiry or cancellation after such a resumption until the peer accepts a head, or at least until a silence timeout has passed without a session; otherwise widen the exception's wording.
- Controls: without a deadline the closure releases the hold (payer 900). With `backup restore --whole-region` (argument `backup`) nothing expires, even with the links cut.

## tester5, 5: `checks/promises/run` fails on a default build (check, not product)
At 37a8a02d's checker with the binary of 772b478f: `--replicas 3 --rate 40 --seed 51 --race-rounds 6 --seconds 1` passes every check but `installed_snapshots` ("the wiped replica logged none"). Installation needs the feature `unfinished` and ZLEDGER_STATE_ROOTS=1, but the check is required in every run.

tester5's recorded histories: tester5/record_history.py SEED FIRST_RELEASE SECONDS [alarm] [bulk] [partial] (see its docstring). With `alarm` it exits with 1 also for the rollback's expected findings.
