"""Plants violations of the checks of suspensions."""

from collections.abc import Callable
from dataclasses import replace

from test_checks import CHECKS_BY_NAME, RecordTest

from promise_checker.checks.findings import Findings
from promise_checker.formats import ChainedEvent, Event
from promise_checker.history import ADMIN_COMMAND_PATH, get_key
from promise_checker.model import Model


class EventTest(RecordTest):
    def find_event(self, matches: Callable[[Event], object]) -> ChainedEvent:
        chains = self.history.chains.values()
        return next(item for chain in chains for item in chain.values() if matches(item.event))

    def assert_event_violation(
        self, chained: ChainedEvent, event: Event, name: str, subject: str
    ) -> None:
        """Replace an event after the decoding, as if every receipt and proof had `event`."""
        altered, key = chained._replace(event=event), get_key(event.request)
        self.history.chains[chained.header.region][chained.position] = altered
        if self.history.first_events[key] == chained:
            self.history.first_events[key] = altered
        findings = Findings(())
        CHECKS_BY_NAME[name].function(self.history, Model(self.history), findings)
        self.assertIn(subject, {subject for subject, _ in findings.violations})


class SuspensionTest(EventTest):
    def test_suspended_bank_pays_or_is_paid(self) -> None:
        model = Model(self.history)
        rejections = {
            "sent"
            if model.is_suspended(chained.event.request.account, chained)
            else "received": chained
            for chained in self.history.first_events.values()
            if chained.event.reason == "bank_suspended"
        }
        for subject in ("sent", "received"):
            event = Event("applied", rejections[subject].event.request)
            self.assert_event_violation(rejections[subject], event, "suspensions", subject)

    def test_suspended_bank_is_credited_a_hold(self) -> None:
        chained = self.find_event(lambda e: (e.kind, e.reason) == ("refusal", "bank_suspended"))
        event = replace(chained.event, kind="credit", reason=None)
        self.assert_event_violation(chained, event, "suspensions", "incoming hold")

    def test_bank_is_rejected_without_a_suspension(self) -> None:
        self.record.exchanges = [e for e in self.record.exchanges if e.path != ADMIN_COMMAND_PATH]
        self.assert_violation("outcomes", "rejection")

    def test_bank_pays_without_a_resumption(self) -> None:
        self.record.exchanges = [
            exchange
            for exchange in self.record.exchanges
            if exchange.path != ADMIN_COMMAND_PATH or "resume_bank" not in exchange.body["action"]
        ]
        self.assert_violation("suspensions", "sent")
