"""Plants violations of the checks of time, limits, cut batches, id scopes and protocol versions."""

from uuid import UUID

from test_checks import RecordTest, flip_bit, replace_bytes

from promise_checker import iso20022
from promise_checker.batches import ITEM_COUNT
from promise_checker.formats import encode_integer
from promise_checker.history import SETTINGS_PATH, get_position, get_query
from promise_checker.record import Exchange, Fault
from promise_checker.statements import list_statements

FUTURE = "2999-01-01T00:00:00Z"
HOUR_MS = 3_600_000


class TimeTest(RecordTest):
    def shift_block(self, change_ms: int) -> None:
        """Change the time of one acknowledged transfer's block in its receipt."""
        attempt = self.find_transfer("settled")
        header = self.history.chains[attempt.exchange.region][get_position(attempt.result)].header
        old, new = (header.previous + encode_integer(header.time_ms + d) for d in (0, change_ms))
        attempt.result["receipt"] = replace_bytes(attempt.result["receipt"], old, new)

    def test_block_is_in_the_future(self) -> None:
        self.shift_block(HOUR_MS)
        self.assert_violation("ledger_time", "block")

    def test_block_precedes_its_predecessor(self) -> None:
        self.shift_block(-HOUR_MS)
        self.assert_violation("ledger_time", "order")

    def test_checkpoint_is_in_the_future(self) -> None:
        self.history.checkpoint_reads[-1].reply["time"] = FUTURE
        self.assert_violation("ledger_time", "checkpoint")

    def test_period_is_closed_before_its_end(self) -> None:
        statement = next(item for item in list_statements(self.history) if item.is_closed)
        statement.exchange.end_unix_ms = int(statement.get_period()[1]) - 1_001
        self.assert_violation("ledger_time", "closed period")

    def test_credit_precedes_its_hold(self) -> None:
        exchange = self.find_exchange(
            lambda e: isinstance(e.reply, dict) and "original_time" in str(e.reply.get("events"))
        )
        next(e for e in exchange.reply["events"] if "original_time" in e)["original_time"] = FUTURE
        self.assert_violation("ledger_time", "original_time")

    def test_time_pauses_under_a_wrong_minority(self) -> None:
        next(w for w in self.record.windows if w.kind == "wrong_clocks").start_unix_ms += HOUR_MS
        self.assert_violation("progress", "wrong_clocks")


class LimitTest(RecordTest):
    def find_refusal(self) -> Exchange:
        """Return a 429 for a limit whose transfer was sent only once."""
        return next(
            attempt.exchange
            for attempt, *copies in self.history.attempts.values()
            if not copies and attempt.exchange.path == "/v1/transfers"
            if attempt.exchange.status == 429 and "limit" in attempt.exchange.reply
        )

    def test_refused_transfer_is_recorded(self) -> None:
        body = self.find_refusal().body
        lookup = self.find_exchange(lambda e: body["id"] in (e.body or {}).get("ids", []))
        lookup.reply["results"][lookup.body["ids"].index(body["id"])] = body | {"status": "settled"}
        self.assert_violation("bank_limits", "unrecorded")

    def test_resend_is_refused(self) -> None:
        refusal = self.find_refusal()
        resend = self.copy_exchange(
            self.find_exchange(
                lambda e: (
                    (e.path, e.credential) == (refusal.path, refusal.credential)
                    and e.region == refusal.region
                )
            )
        )
        resend.status, resend.reply = 429, refusal.reply
        self.assert_violation("bank_limits", "resend")

    def test_another_bank_is_refused(self) -> None:
        self.find_refusal().credential = "bank-1"
        self.assert_violation("bank_limits", "bank")

    def test_refusal_has_no_delay(self) -> None:
        del self.find_refusal().reply["retry_after_seconds"]
        self.assert_violation("bank_limits", "retry_after_seconds")


class DeadlineTest(RecordTest):
    def test_overdue_transfer_is_credited(self) -> None:
        for exchange in self.record.exchanges:
            exchange.end_unix_ms += 10_000
        self.assert_violation("deadlines", "applied")


class IdentityTest(RecordTest):
    def test_later_part_of_a_batch_overtakes(self) -> None:
        for exchange in self.record.exchanges:
            if exchange.status == 200 and len((exchange.body or {}).get("items", [])) == ITEM_COUNT:
                exchange.reply["results"][-1]["position"]["height"] = 1
        self.assert_violation("batch_order", "several blocks")

    def test_read_returns_the_transfer_of_another_source_region(self) -> None:
        exchange = self.find_exchange(
            lambda e: "source_region" in get_query(e) and "debit_account" in e.reply
        )
        source, _, rest = exchange.reply["debit_account"].partition(":")
        other = next(region for region in self.history.regions if region != source)
        exchange.reply["debit_account"] = f"{other}:{rest}"
        self.assert_violation("id_scopes", "source region")

    def test_ambiguous_read_is_answered(self) -> None:
        exchange = next(e for e in self.record.exchanges if e.is_final and e.status == 400)
        answer = self.find_exchange(lambda e: e.path.startswith(f"{exchange.path}?source_region="))
        exchange.status, exchange.reply = 200, answer.reply
        self.assert_violation("id_scopes", "ambiguous")

    def test_payment_is_recorded_with_another_uetr(self) -> None:
        exchange, receipt = next(
            (exchange, receipt)
            for exchange, receipt in self.history.receipts
            if receipt.version > 1 and "receipt" in exchange.reply
            if receipt.events[0].event.kind != "cancellation"
            if not receipt.events[0].event.request.link
            if (receipt.events[0].event.request.reference or "").startswith("E2E-")
        )
        uetr = b"\0\0\1" + UUID(receipt.events[0].event.request.id).bytes
        altered = uetr[:3] + flip_bit(uetr[3:])
        exchange.reply["receipt"] = replace_bytes(exchange.reply["receipt"], uetr, altered)
        self.assert_violation("health", "malformed replies")

    def test_repeat_in_a_message_gets_the_first_status(self) -> None:
        for exchange in self.record.exchanges:
            if exchange.path == iso20022.PATH and exchange.status == 200:
                exchange.reply = exchange.reply.replace("AM05", "AM04")
        self.assert_violation("message_repeats", "repeat")


class VersionTest(RecordTest):
    def test_receipt_has_an_inactive_version(self) -> None:
        end = next(e.end for e, receipt in self.history.receipts if receipt.version > 1)
        self.record.faults.append(Fault(end + 1, end + 2, ["activate-version", "2"]))
        self.assert_violation("protocol_versions", "early receipt")

    def test_receipt_has_a_version_that_was_never_activated(self) -> None:
        self.record.faults.append(Fault(0, 0, ["activate-version", "1"]))
        self.assert_violation("protocol_versions", "late receipt")

    def test_upgrade_changes_a_closed_statement(self) -> None:
        statements = list_statements(self.history)
        exchange = next(
            s.exchange for s in statements if s.is_closed and s.query["format"] == "ndjson"
        )
        copy = self.copy_exchange(exchange)
        copy.reply = copy.reply.replace('"opening_balance":"', '"opening_balance":"1')
        self.record.faults.append(Fault(copy.start, copy.end, ["activate-version", "2"]))
        self.assert_violation("repeatable_statements", "same replica")

    def test_reboot_loses_the_activation(self) -> None:
        settings = self.find_exchange(lambda e: e.path == SETTINGS_PATH).reply
        settings["protocol_version"] -= 1
        self.assert_violation("protocol_versions", "active version")
