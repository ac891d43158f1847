"""Plants violations of the checks of feeds, statements, reports, gateways and privacy."""

import json
import re

from test_checks import RecordTest, add_amount

from promise_checker.checks.findings import Findings
from promise_checker.checks.privacy import check_concealed_sums
from promise_checker.history import get_owner
from promise_checker.model import Model
from promise_checker.record import IMPORT_METHOD, Exchange, Json
from promise_checker.statements import Statement, list_statements


class FeedTest(RecordTest):
    def find_final_stream(self) -> tuple[Exchange, list[Json]]:
        stream = self.find_exchange(lambda e: e.path.startswith("/v1/events"))
        return stream, list(map(json.loads, stream.reply.splitlines()))

    def replace_events(self, stream: Exchange, events: list[Json]) -> None:
        """Renumber `events`, so that only their contents show the fault."""
        lines = [json.dumps(event | {"sequence": n}) + "\n" for n, event in enumerate(events, 1)]
        stream.reply = "".join(lines)

    def test_stream_omits_a_release(self) -> None:
        stream, events = self.find_final_stream()
        events.remove(next(event for event in events if event["kind"] == "release"))
        self.replace_events(stream, events)
        self.assert_violation("feeds", "final end")

    def test_stream_repeats_a_credit(self) -> None:
        stream, events = self.find_final_stream()
        credit = next(event for event in events if event["kind"] == "credit")
        self.replace_events(stream, [*events, credit])
        self.assert_violation("feeds", "credit")

    def test_refund_has_another_reason(self) -> None:
        stream, events = self.find_final_stream()
        next(event for event in events if event["kind"] == "refund")["reason"] = "other"
        self.replace_events(stream, events)
        self.assert_violation("feeds", "refund")

    def test_bank_gets_the_feed_of_another(self) -> None:
        stream, _ = self.find_final_stream()
        stream.credential = "bank-1" if stream.credential != "bank-1" else "bank-2"
        self.assert_violation("feeds", "issuance")

    def test_stale_replica_ends_the_feed_early(self) -> None:
        page = next(
            exchange
            for exchange in self.record.exchanges
            if "has_more" in exchange.reply and exchange.reply["has_more"] is False
        )
        self.copy_exchange(page)
        self.assert_violation("feeds", "end")

    def test_next_cursor_skips_an_event(self) -> None:
        page = self.find_exchange(lambda e: "has_more" in e.reply and bool(e.reply["events"]))
        page.reply["events"].pop()
        self.assert_violation("feeds", "cursor")


class StatementTest(RecordTest):
    def find_statement(self, format_name: str) -> Statement:
        """Return a final, closed statement with several entries, of which one is a hold."""
        return next(
            statement
            for statement in list_statements(self.history)
            if statement.exchange.is_final and statement.is_closed
            if statement.query["format"] == format_name and len(statement.lines) > 1
            if any(line.kind == "hold" for line in statement.lines)
        )

    def test_each_format_omits_an_entry(self) -> None:
        for format_name in ("ndjson", "csv", "camt053"):
            statement = self.find_statement(format_name)
            last_id = statement.lines[-1].id.replace("-", "-?")
            exchange = statement.exchange
            exchange.reply = re.sub(rf"(?m)^.*{last_id}.*\n", "", exchange.reply)
            self.assert_violation("statements", format_name)
        self.find_statement("json").exchange.reply["entries"].pop()
        self.assert_violation("statements", "json")

    def test_closing_balance_is_off_by_one(self) -> None:
        reply = self.find_statement("json").exchange.reply
        add_amount(reply, "closing_balance", reply["currency"], 1)
        self.assert_violation("statements", "balances")

    def test_open_hold_is_invented(self) -> None:
        reply = self.find_statement("json").exchange.reply
        reply["open_holds"].append(reply["entries"][0])
        self.assert_violation("statements", "open holds")

    def test_totals_miscount(self) -> None:
        self.find_statement("json").exchange.reply["totals"]["debits"]["count"] += 1
        self.assert_violation("statements", "totals")

    def test_interim_statement_omits_an_acknowledged_entry(self) -> None:
        reply = self.find_statement("json").exchange.reply
        reply["is_closed"], reply["entries"] = False, []
        self.assert_violation("statements", "interim")

    def test_closed_statement_changes(self) -> None:
        copy = self.copy_exchange(self.find_statement("camt053").exchange)
        copy.replica, copy.reply = 99, copy.reply.replace("<MsgId>", "<MsgId>2")
        self.assert_violation("repeatable_statements", "other replica")

    def test_transfers_of_each_route_are_on_two_statements(self) -> None:
        for statement in list(list_statements(self.history)):
            if statement.exchange.is_final:
                copy = self.copy_exchange(statement.exchange)
                copy.path = re.sub(r"(from|to)=\d", r"\1=9", copy.path)
        for subject in ("json", "iso20022", "import", "carried balance"):
            self.assert_violation("statement_coverage", subject)


class BankReportTest(RecordTest):
    def find_report(self) -> Exchange:
        return self.find_exchange(lambda e: e.path == "/v1/reconciliation" and e.is_final)

    def test_row_balances_but_miscounts(self) -> None:
        row = self.find_report().reply["banks"][0]
        for name in ("sent", "credited"):
            row[name]["count"] += 1
        self.assert_violation("bank_reports", "all rows")

    def test_bank_gets_the_rows_of_all(self) -> None:
        report = self.find_report()
        report.credential = f"bank-{report.reply['banks'][0]['bank']}"
        self.assert_violation("bank_reports", "own rows")
        self.assert_violation("bank_isolation", "report")

    def test_report_is_stale(self) -> None:
        self.copy_exchange(next(e for e in self.record.exchanges if "banks" in e.reply))
        self.assert_violation("bank_reports", "height")

    def test_checkpoint_does_not_cover_the_rows(self) -> None:
        self.find_report().reply["checkpoint"] = 1
        self.assert_violation("bank_reports", "is_covered")


class GatewayTest(RecordTest):
    def find_settled_message(self) -> Exchange:
        return self.find_exchange(
            lambda e: e.path == "/v1/iso20022" and "items" in e.body and "<GrpSts>ACSC" in e.reply
        )

    def find_import(self) -> tuple[Exchange, Json]:
        return next(
            (exchange, row)
            for exchange in self.record.exchanges
            if exchange.method == IMPORT_METHOD
            for row in exchange.reply["results"]
            if row["status"] == "settled"
        )

    def test_settled_payment_is_reported_as_rejected(self) -> None:
        message = self.find_settled_message()
        message.reply = message.reply.replace("ACSC", "RJCT")
        self.assert_violation("linearizability", "iso20022")

    def test_exact_resend_is_reported_as_a_duplicate(self) -> None:
        copy = self.copy_exchange(self.find_settled_message())
        reason = "<StsRsnInf><Rsn><Cd>AM05</Cd></Rsn></StsRsnInf>"
        copy.reply = copy.reply.replace("ACSC</TxSts>", f"RJCT</TxSts>{reason}")
        self.assert_violation("idempotency", "conflict")

    def test_payment_settles_another_amount(self) -> None:
        payment = self.find_settled_message().body["items"][0]
        add_amount(payment, "amount", payment["currency"], 1)
        self.assert_violation("gateway_content", "iso20022")

    def test_command_exits_with_zero_after_a_rejection(self) -> None:
        self.find_exchange(lambda e: bool(e.exit_code)).exit_code = 0
        self.assert_violation("exit_codes", "failure")

    def test_settled_row_is_reported_as_held(self) -> None:
        self.find_import()[1].update(status="held", reason="other")
        self.assert_violation("linearizability", "import")

    def test_row_is_misread(self) -> None:
        _, row = self.find_import()
        add_amount(row, "amount", row["currency"])
        self.assert_violation("health", "malformed replies")

    def test_row_has_another_position(self) -> None:
        self.find_import()[1]["position"]["height"] += 1
        self.assert_violation("import_results", "position")

    def test_unfinished_import_exits_with_0(self) -> None:
        exchange, row = self.find_import()
        row["status"], exchange.reply["exit_code"] = "unknown", 0
        self.assert_violation("import_results", "exit code")

    def test_rows_that_were_not_sent_take_effect(self) -> None:
        for exchange in self.record.exchanges:
            for row in exchange.reply["results"] if exchange.method == IMPORT_METHOD else ():
                row["status"] = "not_sent"
        self.assert_violation("refused_writes", "refused transfer")


class PrivacyTest(RecordTest):
    def test_payee_reads_a_rejected_transfer(self) -> None:
        read = next(
            read
            for read in self.history.transfer_reads
            if read.exchange.method == "GET" and "bank=" in read.exchange.path
            if read.result and read.result["status"] == "rejected"
            if get_owner(read.result["credit_account"]) != read.key.sender
        )
        read.exchange.credential = get_owner(read.result["credit_account"])
        self.assert_violation("bank_isolation", "incoming transfer")
        self.assert_violation("bank_isolation", "event")

    def test_bank_gets_the_sums_in_a_proof(self) -> None:
        self.find_exchange(
            lambda e: "/proof" in e.path and e.credential == "auditor" and e.is_final
        ).credential = "bank-1"
        self.assert_violation("concealed_sums", "head")

    def test_one_region_never_conceals_its_sums(self) -> None:
        for _exchange, _key, proof in self.history.proofs:
            heads = proof.checkpoint.heads
            if "va" in heads:
                heads["va"] = heads["va"]._replace(is_concealed=False)
        findings = Findings(())
        check_concealed_sums(self.history, Model(self.history), findings)
        self.assertEqual(findings.violations, [("region", "va; has no concealed head")])

    def test_bank_learns_that_the_account_of_another_does_not_exist(self) -> None:
        for exchange in self.record.exchanges:
            if exchange.status == 403:
                exchange.status = 404
        self.assert_violation("bank_isolation", "other account")
        self.assert_violation("bank_isolation", "other bank")
