"""Injects violations of the checks of a readmission into the record of a run with `--losses`."""

import json
from collections.abc import Callable

from test_checks import RecordTest, add_amount

from promise_checker.checks import run_checks
from promise_checker.history import READMISSIONS_PATH
from promise_checker.readers import list_feed_events
from promise_checker.record import Json


class LossTest(RecordTest):
    record_name = "loss_record.json.xz"

    def edit_feeds(self, edit_event: Callable[[Json], list[Json]]) -> None:
        """Replace each event of every feed with the result of `edit_event`."""
        for exchange in self.record.exchanges:
            if exchange.status == 200 and exchange.path.startswith("/v1/events"):
                events = [new for old in list_feed_events(exchange) for new in edit_event(old)]
                exchange.reply = "".join(f"{json.dumps(event)}\n" for event in events)

    def test_unaltered_record_passes_every_check(self) -> None:
        for check, findings in run_checks(self.record).items():
            self.assertEqual((findings.get_verdict(), findings.violations), ("pass", []), check)

    def test_credited_hold_is_refunded(self) -> None:
        self.edit_feeds(lambda e: [e | {"kind": "refund"} if e["kind"] == "release" else e])
        self.assert_violation("readmitted_transfers", "transfer")

    def test_hold_never_ends(self) -> None:
        self.edit_feeds(lambda event: [] if event["kind"] == "refund" else [event])
        self.assert_violation("readmitted_transfers", "transfer")

    def test_balance_differs_from_the_feed(self) -> None:
        lookup = self.find_exchange(lambda e: e.path == "/v1/accounts/lookup")
        add_amount(next(filter(None, lookup.reply["results"])), "available", "EUR")
        self.assert_violation("readmitted_balances", "balance")

    def test_shortfall_is_listed_without_its_issuance(self) -> None:
        shortfalls = self.find_exchange(lambda e: e.path == READMISSIONS_PATH).reply["shortfalls"]
        shortfalls.append({"amount": "1.00", "transfer": {"currency": "EUR"}})
        self.assert_violation("readmitted_balances", "shortfalls")

    def test_credited_transfers_are_not_rebuilt(self) -> None:
        self.edit_feeds(lambda event: [] if event["kind"] == "release" else [event])
        self.assert_violation("readmitted_replies", "rebuilt")

    def test_backed_up_cancellation_is_lost(self) -> None:
        self.edit_feeds(lambda event: [] if event["kind"] == "refund" else [event])
        self.assert_violation("readmitted_replies", "in the backup")

    def test_resend_of_a_lost_transfer_has_no_effect(self) -> None:
        self.edit_feeds(lambda event: [] if event["kind"] in ("debit", "credit") else [event])
        self.assert_violation("readmitted_replies", "resent")

    def test_original_of_a_return_is_not_paid(self) -> None:
        self.edit_feeds(lambda event: [event] if "return_of" in event else [])
        self.assert_violation("readmitted_links", "returns")

    def test_replay_omits_an_incident(self) -> None:
        self.record.losses.append(self.record.losses[0])
        self.assert_violation("readmitted_audits", "incidents")
