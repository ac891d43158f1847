"""Plants violations of the checks of returns and attempts."""

from dataclasses import replace

from test_checks import add_amount
from test_suspension_checks import EventTest

from promise_checker.formats import ChainedEvent, Event
from promise_checker.linked_writes import LinkedWrite


class ReturnTest(EventTest):
    def find_accepted(self, kind: str) -> ChainedEvent:
        return self.find_event(
            lambda e: e.kind == "hold" and e.request.link and e.request.link.kind == kind
        )

    def find_write(self, kind: str, route: str) -> LinkedWrite:
        return next(
            write
            for write in self.history.linked_writes
            if (write.kind, write.exchange.get_route()) == (kind, route) and write.transfer_id
        )

    def test_excessive_return_is_paid(self) -> None:
        chained = self.find_event(lambda event: event.reason == "exceeds_original")
        event = Event("applied", chained.event.request)
        self.assert_event_violation(chained, event, "return_totals", "total")

    def test_first_return_is_rejected_as_excessive(self) -> None:
        chained = self.find_event(
            lambda e: (
                e.kind in ("applied", "hold") and e.request.link and e.request.link.kind == "return"
            )
        )
        event = Event("rejection", chained.event.request, "exceeds_original")
        self.assert_event_violation(chained, event, "return_totals", "excess")

    def test_return_pays_another_account(self) -> None:
        chained = self.find_accepted("return")
        event = replace(
            chained.event, request=replace(chained.event.request, credit_account="sg:1:1")
        )
        self.assert_event_violation(chained, event, "return_totals", "accounts")

    def test_returnable_amount_is_too_high(self) -> None:
        exchange = self.find_exchange(lambda e: e.is_final and "/returns?" in e.path)
        add_amount(exchange.reply, "returnable_amount", "EUR")
        self.assert_violation("return_totals", "listing")

    def test_resent_return_gets_another_transfer(self) -> None:
        write = self.find_write("return", "json")
        self.copy_exchange(write.exchange).reply["id"] = write.original_id
        self.assert_violation("return_ids", "json")

    def test_resent_return_is_a_conflict(self) -> None:
        self.copy_exchange(self.find_write("return", "json").exchange).status = 409
        self.assert_violation("return_ids", "conflict")

    def test_return_with_another_amount_is_no_conflict(self) -> None:
        copy = self.copy_exchange(self.find_write("return", "iso20022").exchange)
        add_amount(copy.body, "amount", "EUR")
        self.assert_violation("return_ids", "iso20022")

    def test_two_attempts_are_paid(self) -> None:
        link = self.find_accepted("attempt").event.request.link
        chained = self.find_event(lambda event: link and event.request.id == link.original_id)
        event = Event("applied", chained.event.request)
        self.assert_event_violation(chained, event, "payment_attempts", "paid")

    def test_attempt_gets_the_first_outcome(self) -> None:
        write = next(
            w
            for w in self.history.linked_writes
            if w.kind == "attempt" and w.transfer_id not in (None, w.original_id)
        )
        ids = (str(write.transfer_id), write.original_id)
        old, new = (name.replace("-", "") for name in ids)
        write.exchange.reply = write.exchange.reply.replace(old, new)
        self.assert_violation("payment_attempts", "reply")

    def test_recorded_attempt_is_called_a_gap(self) -> None:
        self.copy_exchange(self.find_write("attempt", "iso20022").exchange).status = 400
        self.assert_violation("payment_attempts", "gap")

    def test_plain_resend_gets_a_later_attempt(self) -> None:
        write = next(
            w for w in self.history.linked_writes if (w.kind, w.code) == ("attempt", "ACSC")
        )
        self.copy_exchange(write.exchange).path = "/v1/iso20022"
        self.assert_violation("linearizability", "iso20022")
