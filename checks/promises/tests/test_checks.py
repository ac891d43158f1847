"""Plants a violation of each check in the record of a passing run.

`passing_record.json.xz` is from a real cluster. README.md has the command that replaces it
after a change of format.
"""

import base64
import gc
import pickle
import unittest
from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace
from functools import cache, cached_property
from pathlib import Path
from uuid import UUID

from promise_checker.checks import ALL_CHECKS, run_checks
from promise_checker.checks.proofs import build_trust_root
from promise_checker.evidence import verify_proof
from promise_checker.formats import ChainedEvent, Channel, Proof, encode_integer
from promise_checker.history import Attempt, History, build_history, get_position, get_region
from promise_checker.merkle import EvidenceError
from promise_checker.money import format_amount, parse_amount
from promise_checker.record import Exchange, Fault, Json, Record, Window, load_record

CHECKS_BY_NAME = {check.get_name(): check for check in ALL_CHECKS}


def setUpModule() -> None:
    gc.set_threshold(100_000)


@cache
def pickle_record(name: str) -> bytes:
    return pickle.dumps(load_record(Path(__file__).with_name(name)))


def replace_bytes(text: str, old: bytes, new: bytes) -> str:
    data = base64.b64decode(text)
    if old not in data:
        raise ValueError(f"{old.hex()} is not in {data.hex()}")
    return base64.b64encode(data.replace(old, new)).decode()


def flip_bit(data: bytes) -> bytes:
    return bytes([data[0] ^ 1]) + data[1:]


def replace_channel(
    proof: Proof, regions: tuple[str, str], edit: Callable[[Channel], Channel]
) -> Proof:
    """Edit the first region's side of its channel with the second, and keep every hash."""
    region, peer = regions
    heads = proof.checkpoint.heads
    channels = heads[region].channels | {peer: edit(heads[region].channels[peer])}
    heads = heads | {region: heads[region]._replace(channels=channels)}
    return proof._replace(checkpoint=proof.checkpoint._replace(heads=heads))


def add_amount(document: Json, field: str, currency: str, minor_units: int = 10**9) -> None:
    document[field] = format_amount(parse_amount(document[field], currency) + minor_units, currency)


class RecordTest(unittest.TestCase):
    """Gives each test its own copy of the record."""

    record_name = "passing_record.json.xz"

    def setUp(self) -> None:
        self.record: Record = pickle.loads(pickle_record(self.record_name))  # noqa: S301 (pickled above)

    @cached_property
    def history(self) -> History:
        return build_history(self.record)

    def assert_violation(self, name: str, subject: str) -> None:
        check = CHECKS_BY_NAME[name]
        findings = run_checks(self.record, [check])[check]
        self.assertEqual(findings.get_verdict(), "fail")
        self.assertIn(subject, {subject for subject, _ in findings.violations})

    def find_transfer(self, status: str) -> Attempt:
        """Return the last transfer that was sent once, by itself, and got `status`."""
        return [
            attempt
            for attempt, *copies in self.history.attempts.values()
            if not copies and attempt.exchange.is_first_attempt
            if attempt.result and attempt.result["status"] == status
        ][-1]

    def find_exchange(self, matches: Callable[[Exchange], bool]) -> Exchange:
        return [e for e in self.record.exchanges if e.status == 200 and matches(e)][-1]

    def copy_exchange(self, exchange: Exchange, start: float | None = None) -> Exchange:
        """Repeat `exchange` and its reply at `start`, by default after everything else."""
        copy = deepcopy(exchange)
        copy.start = self.record.exchanges[-1].end + 1 if start is None else start
        copy.end = copy.start + 1e-6
        self.record.exchanges.append(copy)
        return copy

    def find_step(self, kind: str) -> tuple[Exchange, ChainedEvent]:
        return next(
            (exchange, step.chained)
            for exchange, _, proof in self.history.proofs
            for step in proof.steps
            if exchange.is_final and step.chained.event.kind == kind
        )

    def move_step(self, kind: str) -> None:
        """Add a proof in which an event of `kind` has a second position in its block."""
        exchange, chained = self.find_step(kind)
        data = base64.b64decode(exchange.reply["proof"])
        [proof] = [proof for other, _, proof in self.history.proofs if other is exchange]
        [path] = [step.event_path for step in proof.steps if step.chained == chained]
        suffix = encode_integer(len(path)) + b"".join(path)
        suffix += bytes([self.history.regions.index(chained.header.region)])
        suffix += encode_integer(chained.header.height) + chained.header.previous
        old = encode_integer(chained.position.event_index) + suffix
        altered = data.replace(old, encode_integer(10_000) + suffix)
        self.copy_exchange(exchange).reply["proof"] = base64.b64encode(altered).decode()

    def remove_proofs(self, transfer_id: str) -> None:
        self.record.exchanges = [e for e in self.record.exchanges if transfer_id not in e.path]


class VerdictTest(RecordTest):
    def test_unaltered_record_passes_every_check(self) -> None:
        for check, findings in run_checks(self.record).items():
            self.assertEqual((findings.get_verdict(), findings.violations), ("pass", []), check)

    def test_empty_record_is_unknown_for_every_check(self) -> None:
        for check, findings in run_checks(Record(0, self.record.trust_root), ALL_CHECKS).items():
            self.assertEqual(findings.get_verdict(), "unknown", check)

    def test_one_subject_without_items_is_unknown(self) -> None:
        self.record.windows = [window for window in self.record.windows if window.kind != "outage"]
        check = CHECKS_BY_NAME["progress"]
        self.assertEqual(run_checks(self.record, [check])[check].get_verdict(), "unknown")

    def test_run_without_final_reads_has_no_false_violation(self) -> None:
        self.record.exchanges = [e for e in self.record.exchanges if not e.is_final]
        results = run_checks(self.record)
        self.assertEqual(results[CHECKS_BY_NAME["linearizability"]].get_verdict(), "unknown")
        self.assertEqual([v for findings in results.values() for v in findings.violations], [])

    def test_every_check_has_a_planted_violation(self) -> None:
        source = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*.py"))
        for name in CHECKS_BY_NAME:
            self.assertIn(f'self.assert_violation("{name}"', source)


class WriteTest(RecordTest):
    def test_two_events_at_one_position(self) -> None:
        attempt = self.find_transfer("settled")
        reply, transfer_id = self.copy_exchange(attempt.exchange).reply, UUID(attempt.request.id)
        reply["receipt"] = replace_bytes(reply["receipt"], transfer_id.bytes, bytes(16))
        self.assert_violation("fixed_positions", "position")

    def test_one_transfer_at_two_positions(self) -> None:
        self.move_step("hold")
        self.assert_violation("fixed_positions", "write")

    def test_one_replica_lost_an_acknowledged_transfer(self) -> None:
        transfer_id = self.find_transfer("settled").request.id
        lookup = self.find_exchange(lambda e: transfer_id in (e.body or {}).get("ids", []))
        lookup.reply["results"][lookup.body["ids"].index(transfer_id)] = None
        self.assert_violation("durability", "transfer")

    def test_write_is_acknowledged_without_a_majority(self) -> None:
        exchange = self.find_transfer("settled").exchange
        self.record.windows.append(
            Window(exchange.start, exchange.end, "no_majority", exchange.region)
        )
        self.assert_violation("majority_required", "write")

    def test_isolated_replica_answers_a_read(self) -> None:
        read = self.find_exchange(lambda e: e.method == "GET" and f"accounts/{e.region}:" in e.path)
        self.record.windows.append(
            Window(read.start, read.end, "isolated", read.region, read.replica)
        )
        self.assert_violation("majority_required", "read")

    def test_resend_gets_another_position(self) -> None:
        self.copy_exchange(self.find_transfer("settled").exchange).reply["position"]["height"] += 1
        self.assert_violation("idempotency", "resend")

    def test_two_bodies_win_one_id(self) -> None:
        self.copy_exchange(self.find_transfer("settled").exchange).body["reference"] = "other"
        self.assert_violation("idempotency", "resend")

    def test_exact_resend_gets_a_conflict(self) -> None:
        self.copy_exchange(self.find_transfer("settled").exchange).status = 409
        self.assert_violation("idempotency", "conflict")

    def test_unavailable_write_takes_effect(self) -> None:
        exchange = self.find_transfer("settled").exchange
        exchange.status, exchange.reply = 503, {"code": "unavailable"}
        self.assert_violation("refused_writes", "refused transfer")

    def test_forbidden_write_is_accepted(self) -> None:
        self.find_transfer("settled").exchange.expected_status = 403
        self.assert_violation("refused_writes", "invalid request")

    def test_debits_are_accepted_without_funds(self) -> None:
        self.record.exchanges = [e for e in self.record.exchanges if not e.path.endswith("/bulk")]
        self.assert_violation("outcomes", "applied")
        self.assert_violation("no_negative_balance", "state")

    def test_debits_are_rejected_despite_funds(self) -> None:
        for exchange in self.record.exchanges:
            if exchange.path.endswith("/bulk"):
                old, new = encode_integer(4_000), encode_integer(10**9)
                exchange.reply["receipt"] = replace_bytes(exchange.reply["receipt"], old, new)
        self.assert_violation("outcomes", "rejection")

    def test_batch_is_applied_in_reverse(self) -> None:
        for exchange in self.record.exchanges:
            if "/batch" in exchange.path and exchange.status == 200:
                exchange.body["items"].reverse()
                exchange.reply["results"].reverse()
        self.assert_violation("batch_order", "batch")


class ChannelTest(RecordTest):
    def test_double_credit(self) -> None:
        self.move_step("credit")
        self.assert_violation("exactly_once", "credit")
        self.assert_violation("channel_order", "decision")
        self.assert_violation("consistent_cuts", "head")

    def test_double_refund(self) -> None:
        self.move_step("refund")
        self.assert_violation("exactly_once", "refund")
        self.assert_violation("channel_order", "resolution")

    def test_hold_is_neither_credited_nor_refunded(self) -> None:
        self.remove_proofs(self.find_step("refund")[1].event.request.id)
        self.assert_violation("exactly_once", "refund")

    def test_destination_settles_what_the_source_refunded(self) -> None:
        transfer = self.find_step("refund")[1].event.request
        source, bank, _ = transfer.account.split(":")
        read = self.copy_exchange(self.find_exchange(lambda e: e.path == "/readyz"))
        read.path = f"/v1/transfers/{transfer.id}?bank={bank}"
        read.region, read.reply = transfer.credit_account.split(":")[0], {"status": "settled"}
        self.assert_violation("final_statuses", "other region")
        read.region, read.reply = source, {"status": "held"}
        self.assert_violation("final_statuses", "same region")

    def test_final_balance_is_off_by_one(self) -> None:
        lookup = self.find_exchange(lambda e: e.path == "/v1/accounts/lookup")
        account = next(filter(None, lookup.reply["results"]))
        add_amount(account, "available", account["currency"], 1)
        self.assert_violation("final_balances", "account")

    def test_transfer_stays_held(self) -> None:
        for read in self.history.transfer_reads:
            if read.result and read.result["status"] == "refunded":
                read.result["status"] = "held"
        self.assert_violation("final_balances", "status")


class ConservationTest(RecordTest):
    def test_read_shows_a_negative_balance(self) -> None:
        self.find_exchange(lambda e: "available" in e.reply).reply["available"] = "-1"
        self.assert_violation("no_negative_balance", "read")

    def test_checkpoint_creates_money(self) -> None:
        totals = self.find_exchange(lambda e: e.path.endswith("/latest")).reply["totals"]
        add_amount(totals["EUR"], "available", "EUR", 1)
        self.assert_violation("conservation", "equation")

    def test_totals_balance_but_are_not_the_real_sums(self) -> None:
        totals = self.find_exchange(lambda e: e.path.endswith("/latest")).reply["totals"]
        for name in ("available", "issued"):
            add_amount(totals["EUR"], name, "EUR", 1)
        self.assert_violation("conservation", "totals")

    def test_checkpoint_has_a_credit_without_its_hold(self) -> None:
        self.find_exchange(lambda e: e.path.endswith("/latest")).reply["heads"]["sg"]["height"] = 1
        self.assert_violation("consistent_cuts", "channel")

    def test_reconciliation_miscounts(self) -> None:
        report = self.find_exchange(lambda e: e.path == "/v1/reconciliation" and e.is_final).reply
        for name in ("sent", "credited"):
            report["channels"][0][name]["count"] += 1
        self.assert_violation("reconciliation", "flows")


class ReadTest(RecordTest):
    def list_hot_account_reads(self, region: str) -> list[Exchange]:
        path = "/v1/accounts/sg:1:1"
        return [
            e for e in self.record.exchanges if (e.path, e.region, e.status) == (path, region, 200)
        ]

    def test_stale_account_read(self) -> None:
        self.copy_exchange(self.list_hot_account_reads("sg")[0])
        self.assert_violation("linearizability", "account read")

    def test_account_read_from_the_future(self) -> None:
        first, *_, last = self.list_hot_account_reads("sg")
        self.copy_exchange(last, first.start)
        self.assert_violation("linearizability", "account read")

    def test_lookup_mixes_two_heights(self) -> None:
        first = self.list_hot_account_reads("sg")[0]
        final = self.find_exchange(lambda e: (e.path, e.region) == ("/v1/accounts/lookup", "sg"))
        final.start = 0  # Each answer alone is now linearizable.
        final.reply["results"][final.body["ids"].index("sg:1:1")] = first.reply
        self.assert_violation("linearizability", "account lookup")

    def test_status_read_misses_an_acknowledged_transfer(self) -> None:
        attempt = self.find_transfer("settled")
        read = self.copy_exchange(attempt.exchange, attempt.exchange.end + 1e-6)
        read.method, read.path, read.status = "GET", f"/v1/transfers/{attempt.request.id}", 404
        self.assert_violation("linearizability", "status read")

    def test_read_undoes_a_read_of_an_unacknowledged_write(self) -> None:
        """Only the order of the two reads is wrong: every other exchange is concurrent."""
        attempt = self.find_transfer("settled")
        for exchange in self.record.exchanges:
            exchange.start, exchange.end = 0, 10
        found, missing = (self.copy_exchange(attempt.exchange, start) for start in (2, 1))
        for read in (found, missing):
            read.method, read.path = "GET", f"/v1/transfers/{attempt.request.id}"
        missing.status = 404
        check = CHECKS_BY_NAME["linearizability"]
        self.assertEqual(run_checks(self.record, [check])[check].violations, [])
        missing.start, missing.end = 3, 4
        self.assert_violation("linearizability", "status read")

    def test_later_write_gets_an_earlier_position(self) -> None:
        attempt = self.find_transfer("settled")
        self.assertGreater(get_position(attempt.result).height, 100)
        attempt.exchange.start, attempt.exchange.end = -2, -1
        self.assert_violation("linearizability", "write")

    def test_remote_checkpoint_goes_backward(self) -> None:
        self.copy_exchange(self.history.remote_reads[0].exchange)
        self.assert_violation("checkpoint_monotonicity", "remote read")

    def test_min_checkpoint_is_ignored(self) -> None:
        self.find_exchange(lambda e: "min_checkpoint=" in e.path).path += "999"
        self.assert_violation("checkpoint_monotonicity", "min_checkpoint")

    def test_remote_balance_is_from_another_checkpoint(self) -> None:
        reads = self.list_hot_account_reads("fra") + self.list_hot_account_reads("va")
        first, *_, last = sorted(reads, key=lambda read: read.reply["checkpoint"])
        last.reply["available"] = first.reply["available"]
        self.assert_violation("remote_balances", "account")


class EvidenceTest(RecordTest):
    def test_receipt_has_a_bad_signature(self) -> None:
        exchange = self.find_transfer("settled").exchange
        [signature] = [r.signature.value for e, r in self.history.receipts if e is exchange]
        reply = exchange.reply
        reply["receipt"] = replace_bytes(reply["receipt"], signature, flip_bit(signature))
        self.assert_violation("receipts", "receipt")

    def test_receipt_is_for_another_amount(self) -> None:
        body = self.find_transfer("settled").body
        add_amount(body, "amount", body["currency"], 1)
        self.assert_violation("receipts", "binding")

    def test_receipt_is_for_a_rejection(self) -> None:
        self.find_transfer("rejected").result["status"] = "settled"
        self.assert_violation("receipts", "binding")

    def test_proof_has_an_altered_event(self) -> None:
        exchange, chained = self.find_step("refund")
        old = UUID(chained.event.request.id).bytes
        exchange.reply["proof"] = replace_bytes(exchange.reply["proof"], old, flip_bit(old))
        self.assert_violation("inclusion_proofs", "3-step proof")

    def test_proof_is_for_another_transfer(self) -> None:
        self.find_step("refund")[0].reply = self.find_step("credit")[0].reply
        self.assert_violation("inclusion_proofs", "document")

    def test_proof_omits_a_step_or_has_another_root(self) -> None:
        exchange, _ = self.find_step("release")
        [proof] = [proof for other, _, proof in self.history.proofs if other is exchange]
        root = bytes.fromhex(exchange.reply["root"])
        verify_proof(proof, root, [])
        for altered, claimed_root in (
            (proof._replace(steps=proof.steps[:1]), root),
            (proof._replace(outcome=None), root),
            (proof, flip_bit(root)),
        ):
            with self.assertRaises(EvidenceError):
                verify_proof(altered, claimed_root, [])

    def find_refund_proof(self) -> tuple[Proof, bytes]:
        """Return a source's proof of a hold, an outcome parcel and a refund, with its root."""
        return next(
            (proof, bytes.fromhex(exchange.reply["root"]))
            for exchange, _, proof in self.history.proofs
            if proof.outcome and proof.steps[-1].chained.event.kind == "refund"
        )

    def test_refund_of_a_stopped_channel_needs_evidence(self) -> None:
        refused, root = self.find_refund_proof()
        hold, refund = refused.steps
        sequence, request = hold.chained.event.sequence, hold.chained.event.request
        source, destination = get_region(request.account), get_region(request.credit_account)

        def build_proof(
            reason: str | None = "channel_stopped",
            *,
            is_stopped: bool = True,
            resolved_count: int = sequence - 1,
            decided_count: int = sequence,
            refunded: tuple[int, int] = (1, request.amount),
        ) -> Proof:
            """By default, the hold before this one stays open, and this one was never decided."""
            flows = {(request.currency, "released"): (sequence - 1, 0)}
            flows[request.currency, "refunded"] = refunded
            proof = replace_channel(
                refused,
                (source, destination),
                lambda it: it._replace(
                    is_stopped=is_stopped, resolved_count=resolved_count, flows=flows
                ),
            )
            proof = replace_channel(
                proof, (destination, source), lambda it: it._replace(decided_count=decided_count)
            )
            event = replace(refund.chained.event, reason=reason)
            step = refund._replace(chained=refund.chained._replace(event=event))
            return proof._replace(steps=[hold, step], outcome=None)

        reason = refund.chained.event.reason
        decided = build_proof(reason, decided_count=sequence + 1)
        verify_proof(build_proof(), root, [])
        verify_proof(decided._replace(outcome=refused.outcome), root, [])
        by_verdict = build_proof(decided_count=sequence + 1)._replace(outcome=refused.outcome)
        verify_proof(by_verdict, root, [])
        without_alarm = build_proof(
            is_stopped=False, resolved_count=sequence + 1, decided_count=sequence + 1
        )._replace(outcome=refused.outcome)
        heads = without_alarm.checkpoint.heads
        heads = heads | {source: heads[source]._replace(epochs={destination: 1})}
        readmitted = without_alarm.checkpoint._replace(heads=heads)
        verify_proof(without_alarm._replace(checkpoint=readmitted), root, [])
        other_reason = build_proof("other", decided_count=sequence + 1)
        for proof in (without_alarm, other_reason._replace(outcome=refused.outcome)):
            with self.assertRaisesRegex(EvidenceError, "follows"):
                verify_proof(proof, root, [])
        for index, proof in enumerate(
            (
                build_proof(reason),
                decided,
                build_proof(decided_count=sequence + 1),
                build_proof(is_stopped=False),
                build_proof(is_stopped=False, resolved_count=sequence + 1),
                build_proof(resolved_count=sequence, refunded=(2, request.amount)),
                build_proof(refunded=(0, request.amount)),
                build_proof(refunded=(1, request.amount - 1)),
            )
        ):
            with self.subTest(index), self.assertRaises(EvidenceError):
                verify_proof(proof, root, [destination])

    def test_head_lacks_a_majority_of_distinct_signers(self) -> None:
        trust_root = build_trust_root(self.history)
        head = self.history.proofs[-1][2].checkpoint.heads["sg"]
        trust_root.verify_head(head)
        for signatures in (head.signatures[:1], head.signatures[:1] * len(head.signatures)):
            with self.assertRaises(EvidenceError):
                trust_root.verify_head(head._replace(signatures=signatures))

    def test_member_set_has_a_bad_signature(self) -> None:
        exchange, member_set = self.history.member_sets[-1]
        old = member_set.signatures[0].value
        exchange.reply["sets"][-1] = replace_bytes(exchange.reply["sets"][-1], old, flip_bit(old))
        self.assert_violation("key_rotations", "member set")

    def test_acknowledged_rotation_is_lost(self) -> None:
        self.find_exchange(lambda e: e.path == "/v1/member-sets").reply["number"] -= 1
        self.assert_violation("key_rotations", "set number")

    def test_retired_key_still_signs(self) -> None:
        for exchange, _ in self.history.receipts:
            exchange.is_final = True
        self.assert_violation("key_rotations", "retired key")

    def test_new_key_is_in_no_member_set(self) -> None:
        self.record.exchanges = [e for e in self.record.exchanges if e.path != "/v1/member-sets"]
        self.assert_violation("receipts", "receipt")
        self.assert_violation("checkpoint_log", "certificate")

    def test_covered_transfer_has_no_proof(self) -> None:
        self.find_step("refund")[0].status = 404
        self.assert_violation("proof_coverage", "request")

    def test_regions_disagree_on_a_checkpoint(self) -> None:
        self.find_exchange(lambda e: e.path == "/v1/checkpoints/5").reply["root"] = "00" * 32
        self.assert_violation("checkpoint_log", "agreement")
        self.assert_violation("checkpoint_log", "note")

    def test_checkpoint_does_not_extend_its_predecessor(self) -> None:
        number = self.history.proofs[-1][2].checkpoint.number
        for exchange in self.history.checkpoint_reads:
            if exchange.reply["number"] == number - 1:
                exchange.reply["root"] = "00" * 32
        self.assert_violation("checkpoint_log", "extension")

    def test_acknowledged_block_is_rewritten(self) -> None:
        exchange, chained = self.find_step("hold")
        old = chained.header.events.root
        exchange.reply["proof"] = replace_bytes(exchange.reply["proof"], old, flip_bit(old))
        self.assert_violation("no_rewrite", "header")


class AvailabilityTest(RecordTest):
    def test_region_stops_settling_during_an_outage(self) -> None:
        window = next(window for window in self.record.windows if window.kind == "outage")
        for exchange in self.record.exchanges:
            if exchange.is_first_attempt and exchange.region == window.region:
                exchange.status = 429
        self.assert_violation("progress", "outage")

    def test_replica_crashes(self) -> None:
        self.record.crashes.append({"name": "sg-0"})
        self.assert_violation("health", "crashes")

    def test_internal_error(self) -> None:
        self.record.exchanges[-1].status = 500
        self.assert_violation("health", "reply")

    def test_false_alarm(self) -> None:
        status = self.find_exchange(lambda e: e.path == "/v1/status").reply
        status["alarms"].append({"region": "sg", "kind": "fork"})
        self.assert_violation("health", "alarms")

    def test_statements_are_unavailable_during_an_outage(self) -> None:
        for exchange in self.record.exchanges:
            if "/statement" in exchange.path:
                exchange.status = 503
        self.assert_violation("progress", "outage")

    def test_truncated_receipt(self) -> None:
        reply = self.find_transfer("settled").result
        reply["receipt"] = reply["receipt"][:40]
        self.assert_violation("health", "malformed replies")


class ArchiveTest(RecordTest):
    def test_resend_from_the_archive_has_another_event(self) -> None:
        attempt = self.find_transfer("settled")
        copy, transfer_id = self.copy_exchange(attempt.exchange), UUID(attempt.request.id)
        copy.reply["receipt"] = replace_bytes(copy.reply["receipt"], transfer_id.bytes, bytes(16))
        arguments = ["archived", copy.region, str(get_position(attempt.result).height)]
        self.record.faults.append(Fault(0, attempt.exchange.end, arguments))
        self.assert_violation("archived_history", "POST")
