"""Plants violations of the checks of returns."""

from dataclasses import replace

from test_checks import add_amount
from test_suspension_checks import EventTest

from promise_checker.formats import Event
from promise_checker.linked_writes import LinkedWrite


class ReturnTest(EventTest):
    def find_write(self, route: str) -> LinkedWrite:
        return next(
            write
            for write in self.history.linked_writes
            if write.exchange.get_route() == route and write.transfer_id
        )

    def test_excessive_return_is_paid(self) -> None:
        chained = self.find_event(lambda event: event.reason == "exceeds_original")
        event = Event("applied", chained.event.request)
        self.assert_event_violation(chained, event, "return_totals", "total")

    def test_first_return_is_rejected_as_excessive(self) -> None:
        chained = self.find_event(lambda e: e.kind in ("applied", "hold") and e.request.link)
        event = Event("rejection", chained.event.request, "exceeds_original")
        self.assert_event_violation(chained, event, "return_totals", "excess")

    def test_return_pays_another_account(self) -> None:
        chained = self.find_event(lambda event: event.kind == "hold" and event.request.link)
        event = replace(
            chained.event, request=replace(chained.event.request, credit_account="sg:1:1")
        )
        self.assert_event_violation(chained, event, "return_totals", "accounts")

    def test_returnable_amount_is_too_high(self) -> None:
        exchange = self.find_exchange(lambda e: e.is_final and "/returns?" in e.path)
        add_amount(exchange.reply, "returnable_amount", "EUR")
        self.assert_violation("return_totals", "listing")

    def test_resent_return_gets_another_transfer(self) -> None:
        write = self.find_write("json")
        self.copy_exchange(write.exchange).reply["id"] = write.original_id
        self.assert_violation("return_ids", "json")

    def test_resent_return_is_a_conflict(self) -> None:
        self.copy_exchange(self.find_write("json").exchange).status = 409
        self.assert_violation("return_ids", "conflict")

    def test_return_with_another_amount_is_no_conflict(self) -> None:
        copy = self.copy_exchange(self.find_write("iso20022").exchange)
        add_amount(copy.body, "amount", "EUR")
        self.assert_violation("return_ids", "iso20022")
