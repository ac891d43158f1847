"""Plants violations of the checks of cancellations, detours and two-sided reconciliation."""

from collections.abc import Callable

from test_checks import RecordTest, add_amount

from promise_checker.formats import Position
from promise_checker.history import FLOWS_PATH, CancellationAttempt, get_position, get_region
from promise_checker.model import Model
from promise_checker.money import format_amount
from promise_checker.record import RECONCILE_METHOD, Exchange, Json, Window


class CancellationTest(RecordTest):
    def find_attempt(self, answer: str, route: str = "single") -> CancellationAttempt:
        return [
            attempt
            for attempt in self.history.cancellation_attempts
            if (attempt.answer, attempt.get_route()) == (answer, route)
        ][-1]

    def find_cancelled(self) -> CancellationAttempt:
        return next(
            attempt
            for attempt in self.history.cancellation_attempts
            if attempt.get_route() == "single" and attempt.result
            if attempt.result["reason"] == "cancelled"
        )

    def refuse_copy(self, exchange: Exchange, start: float | None = None) -> Exchange:
        copy = self.copy_exchange(exchange, start)
        copy.status, copy.reply = 409, {"code": "too_late"}
        return copy

    def test_cancellation_has_no_receipt(self) -> None:
        del self.find_attempt("accepted").exchange.reply["receipt"]
        self.assert_violation("cancellation_replies", "single")

    def test_cancellation_has_another_position(self) -> None:
        self.find_attempt("accepted", "batch").result["position"]["index"] += 1
        self.assert_violation("cancellation_replies", "batch")

    def test_camt_029_accepts_a_hold_that_was_sent(self) -> None:
        exchange = self.find_attempt("held", "camt.056").exchange
        exchange.reply = exchange.reply.replace(">RJCR<", ">ACCR<").replace("CxlStsRsnInf", "Other")
        self.assert_violation("cancellation_replies", "camt.056")

    def test_cancellation_follows_too_late(self) -> None:
        exchange = self.find_cancelled().exchange
        self.refuse_copy(exchange, exchange.start - 1e-3)
        self.assert_violation("cancellation_replies", "too late")

    def test_resent_cancellation_is_not_found(self) -> None:
        copy = self.copy_exchange(self.find_cancelled().exchange)
        copy.status, copy.reply = 404, {"code": "not_found"}
        self.assert_violation("linearizability", "cancellation")

    def test_money_is_still_held_after_the_reply(self) -> None:
        cancellation = self.find_cancelled()
        account = self.history.attempts[cancellation.key][0].request.account
        height, index = get_position(cancellation.result)
        state = Model(self.history).accounts[account].get_value(Position(height, index - 1))
        read = self.find_exchange(
            lambda e: e.path == f"/v1/accounts/{account}" and e.region == cancellation.key.region
        )
        self.copy_exchange(read, cancellation.exchange.end + 1e-6).reply |= {
            "available": format_amount(state.available, state.currency),
            "held": format_amount(state.held, state.currency),
        }
        self.assert_violation("linearizability", "account read")

    def test_hold_is_cancelled_without_a_request(self) -> None:
        key = self.find_cancelled().key
        for attempt in self.history.cancellation_attempts:
            if attempt.key == key:
                attempt.exchange.status, attempt.exchange.reply = 503, {"code": "unavailable"}
        self.assert_violation("cancellation_causes", "request")

    def test_payee_cancels_a_hold(self) -> None:
        cancellation = self.find_cancelled()
        payee = self.history.attempts[cancellation.key][0].request.credit_account
        self.copy_exchange(cancellation.exchange).credential = f"bank-{payee.split(':')[1]}"
        self.assert_violation("cancellation_causes", "other bank")

    def test_destination_does_not_know_a_hold_that_it_refused(self) -> None:
        exchange = next(
            exchange
            for exchange, key, result in self.history.transfer_reads
            if exchange.is_final and exchange.region != key.region
            if result.get("reason") == "account_not_found"
        )
        exchange.status, exchange.reply = 404, {"code": "not_found"}
        self.assert_violation("final_statuses", "other region")

    def test_destination_never_learns_of_a_cancelled_hold(self) -> None:
        exchange = next(
            exchange
            for exchange, key, result in self.history.transfer_reads
            if exchange.is_final and exchange.region != key.region
            if result.get("reason") == "cancelled"
        )
        exchange.status, exchange.reply = 404, {"code": "not_found"}
        self.assert_violation("linearizability", "status read")

    def test_hold_without_a_path_is_too_late(self) -> None:
        copy = self.refuse_copy(self.find_cancelled().exchange)
        self.record.windows.append(Window(0, copy.end, "no_path", copy.region))
        self.assert_violation("cancellable_holds", "hold")


class ProgressTest(RecordTest):
    def remove_replies(self, kind: str, matches: Callable[[Json], object]) -> None:
        window = next(window for window in self.record.windows if window.kind == kind)
        for exchange in self.history.list_exchanges(window):
            if isinstance(exchange.reply, dict) and matches(exchange.reply):
                exchange.status, exchange.reply = 503, {"code": "unavailable"}

    def test_no_hold_expires(self) -> None:
        self.remove_replies("cancellations", lambda it: it.get("reason") == "deadline_expired")
        self.assert_violation("progress", "cancellations")

    def test_only_transfers_to_the_relay_settle(self) -> None:
        peer = next(window.peer for window in self.record.windows if window.kind == "detour")
        ids = {
            key.id
            for key, attempts in self.history.attempts.items()
            if get_region(attempts[0].request.credit_account) == peer
        }
        self.remove_replies("detour", lambda it: it.get("id") in ids and it["status"] == "settled")
        self.assert_violation("progress", "detour")

    def test_remote_reads_fail_after_a_crash_in_an_outage(self) -> None:
        self.remove_replies("outage_minority_down", lambda it: "checkpoint" in it)
        self.assert_violation("progress", "outage_minority_down")

    def test_wiped_replica_installs_no_snapshot(self) -> None:
        self.record.faults = [
            fault for fault in self.record.faults if fault.arguments[0] != "installed-snapshot"
        ]
        self.assert_violation("installed_snapshots", "installation")


class FlowTest(RecordTest):
    def find_channel(self, side: str, matches: Callable[[Json], object]) -> tuple[Exchange, Json]:
        return [
            (exchange, channel)
            for exchange in self.record.exchanges
            if exchange.path.startswith(FLOWS_PATH) and exchange.status == 200
            for channel in exchange.reply[side]
            if channel["rows"] and matches(channel)
        ][-1]

    def find_verdict(self, *, is_success: bool) -> Exchange:
        return self.find_exchange(
            lambda e: (
                e.method == RECONCILE_METHOD
                and e.reply["flows"]
                and (e.reply["exit_code"] == 0) == is_success
            )
        )

    def test_sent_amount_is_wrong(self) -> None:
        row = self.find_channel("outgoing", lambda it: "sent" in it["rows"][0])[1]["rows"][0]
        add_amount(row["sent"], "amount", row["currency"], 1)
        self.assert_violation("flow_reports", "outgoing")

    def test_credit_is_counted_for_another_bank(self) -> None:
        self.find_channel("incoming", bool)[1]["rows"][0]["sending_bank"] += 100
        self.assert_violation("flow_reports", "incoming")

    def test_final_channel_lacks_its_rows(self) -> None:
        self.find_channel("incoming", lambda it: it["is_final"])[1]["rows"] = []
        self.assert_violation("flow_reports", "final")

    def test_report_is_stale(self) -> None:
        exchange, _ = self.find_channel(
            "outgoing", lambda it: any(row.get("open", {}).get("count") for row in it["rows"])
        )
        self.copy_exchange(exchange)
        self.assert_violation("flow_reports", "current")

    def test_report_is_covered_by_the_first_checkpoint(self) -> None:
        self.find_channel("outgoing", bool)[0].reply |= {"is_covered": True, "checkpoint": 1}
        self.assert_violation("flow_reports", "covered")

    def test_receiver_sees_refusals(self) -> None:
        exchange, channel = self.find_channel("incoming", lambda it: "refused" in it["rows"][0])
        exchange.credential = f"bank-{channel['rows'][0]['receiving_bank']}"
        self.assert_violation("flow_reports", "receiver")

    def test_command_succeeds_in_an_outage(self) -> None:
        window = next(window for window in self.record.windows if window.kind == "no_path")
        reply = self.find_exchange(
            lambda e: e.method == RECONCILE_METHOD and window.start <= e.start <= window.end
        ).reply
        reply["exit_code"], reply["verdict"]["is_final"] = 0, True
        self.assert_violation("finality_verdicts", "proof")

    def test_command_omits_a_row(self) -> None:
        self.find_verdict(is_success=True).reply["flows"]["incoming"][0]["rows"].pop()
        self.assert_violation("finality_verdicts", "figures")

    def test_command_fails_although_the_links_work(self) -> None:
        exchange = self.find_verdict(is_success=False)
        self.record.windows.append(Window(exchange.start, exchange.end, "healed", ""))
        self.assert_violation("finality_verdicts", "healed")

    def test_command_accuses_an_honest_ledger(self) -> None:
        self.find_verdict(is_success=False).reply["verdict"]["violations"] = ["the sides differ"]
        self.assert_violation("finality_verdicts", "accusations")
