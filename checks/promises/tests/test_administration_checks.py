"""Plants violations of the checks of administration, audits, the SDK and outages."""

import json
import os
import unittest

from test_checks import RecordTest, flip_bit, replace_bytes

from promise_checker.checks import run_checks
from promise_checker.formats import decode_receipt, encode_integer
from promise_checker.history import (
    ADMIN_COMMAND_PATH,
    SETTINGS_PATH,
    get_key,
    list_cancellation_attempts,
)
from promise_checker.model import Model
from promise_checker.progress import list_missing_progress
from promise_checker.record import SDK_BATCH_METHOD, Exchange, ResourceSample, Window
from promise_checker.resources import format_samples, read_process


class AdministrationTest(RecordTest):
    def find_command(self) -> Exchange:
        return self.find_exchange(lambda e: e.path == ADMIN_COMMAND_PATH)

    def answer_revoked_call(self, method: str) -> None:
        exchanges = [e for e in self.record.exchanges if e.certificate and e.expected_status]
        next(exchange for exchange in exchanges if exchange.method == method).status = 200

    def test_resend_is_applied_again(self) -> None:
        self.copy_exchange(self.find_command()).reply["position"]["height"] += 1
        self.assert_violation("admin_commands", "resend")
        self.assert_violation("admin_commands", "binding")

    def test_receipt_has_a_bad_signature(self) -> None:
        reply = self.find_command().reply
        signature = decode_receipt(reply["receipt"], tuple(self.history.regions)).signature.value
        reply["receipt"] = replace_bytes(reply["receipt"], signature, flip_bit(signature))
        self.assert_violation("admin_commands", "receipt")

    def test_replica_serves_replaced_settings(self) -> None:
        self.copy_exchange(
            next(e for e in self.record.exchanges if e.path == SETTINGS_PATH and e.status == 200)
        )
        self.assert_violation("admin_commands", "settings")

    def test_reboot_loses_a_setting(self) -> None:
        self.find_exchange(lambda e: e.path == SETTINGS_PATH).reply["link"]["max_hold_down_ms"] = 1
        self.assert_violation("admin_commands", "final settings")

    def test_revoked_credential_reads(self) -> None:
        self.answer_revoked_call("GET")
        self.assert_violation("revocation", "revoked read")

    def test_revoked_credential_writes(self) -> None:
        self.answer_revoked_call("POST")
        self.assert_violation("revocation", "revoked write")

    def test_recorded_credential_is_refused(self) -> None:
        self.find_exchange(lambda e: bool(e.certificate)).status = 403
        self.assert_violation("revocation", "recorded")

    def test_replacement_stays_a_learner(self) -> None:
        for exchange in self.record.exchanges:
            if exchange.path == "/v1/member-sets" and exchange.status == 200:
                exchange.reply["members"][-1]["is_voter"] = False
        self.assert_violation("membership", "replaced")


class AuditTest(RecordTest):
    def test_watcher_accuses_an_honest_region(self) -> None:
        self.record.audits[0].exit_code = 3
        self.assert_violation("audits", "audit watch")

    def test_replay_misses_a_refund(self) -> None:
        audit = next(audit for audit in self.record.audits if audit.command == "audit replay")
        report = json.loads(audit.last_line)
        report["channels"][0]["refunded_count"] -= 1
        audit.last_line = json.dumps(report)
        self.assert_violation("audits", "channel")


class SdkTest(RecordTest):
    def deny_effect(self, exchange: Exchange) -> None:
        exchange.status, exchange.reply = 503, {"code": "unavailable"}

    def test_unavailable_error_hides_a_recorded_batch(self) -> None:
        for exchange in self.record.exchanges:
            if exchange.method == SDK_BATCH_METHOD:
                self.deny_effect(exchange)
        self.assert_violation("refused_writes", "refused transfer")

    def test_batch_reports_another_status(self) -> None:
        result = self.find_exchange(lambda e: e.method == SDK_BATCH_METHOD).reply["results"][0]
        result["status"] = "settled" if result["status"] == "rejected" else "rejected"
        self.assert_violation("linearizability", "sdk")

    def test_client_reads_an_older_checkpoint(self) -> None:
        read = next(r.exchange for r in self.history.remote_reads if r.exchange.is_by_sdk)
        self.copy_exchange(read).reply["checkpoint"] -= 1
        self.assert_violation("client_monotonicity", "read")


class OutageTest(RecordTest):
    def test_hold_is_refunded_while_the_links_are_cut(self) -> None:
        attempt = self.find_transfer("held")
        exchange, attempt.result["status"] = attempt.exchange, "refunded"
        self.record.windows.append(Window(exchange.start, exchange.end, "cut_off", exchange.region))
        self.assert_violation("outage_holds", "source")

    def test_hold_expires_although_its_link_was_connected_after_a_seal(self) -> None:
        for (source, destination, _), (header, _, event, _) in Model(
            self.history
        ).cancellations.items():
            first_height = self.history.first_events[get_key(event.request)].header.height
            headers = (chained.header for chained in self.history.chains[source].values())
            if any(
                it.is_sealed and first_height <= it.height < header.height - 1 for it in headers
            ):
                status = self.find_exchange(lambda e: e.path == "/v1/status")
                status = self.copy_exchange(status)
                status.region, status.reply["height"] = source, header.height - 1
                status.reply["links"] = {destination: {"mode": "connected"}}
        self.assert_violation("outage_holds", "cancellation")

    def test_hold_expires_without_a_passed_deadline(self) -> None:
        cancellations = Model(self.history).cancellations.values()
        expiry = next(it for it in cancellations if it.event.reason == "deadline_expired")
        old, new = (
            encode_integer((expiry.event.request.deadline_ms or 0) + ms) for ms in (0, 10**6)
        )
        self.record.exchanges = [
            exchange
            for exchange in self.record.exchanges
            if not list_cancellation_attempts(exchange)
        ]
        for exchange, key, _proof in self.history.proofs:
            if key == get_key(expiry.event.request):
                exchange.reply["proof"] = replace_bytes(exchange.reply["proof"], old, new)
        self.assert_violation("outcomes", "cancellation")

    def test_destination_reports_a_refusal_as_held_forever(self) -> None:
        next(
            result
            for exchange, key, result in self.history.transfer_reads
            if exchange.is_final and exchange.region != key.region
        )["status"] = "held"
        self.assert_violation("final_balances", "destination")

    def test_replica_is_missing_from_the_final_lookups(self) -> None:
        self.record.exchanges.remove(self.find_exchange(lambda e: "transfers/lookup" in e.path))
        self.assert_violation("durability", "replicas")

    def test_late_progress_fails_no_safety_check(self) -> None:
        self.record.windows.append(Window(0, 0, "minority_down", "sg"))
        self.record.errors.append("timed out; resumed")
        failed = [c.get_name() for c, f in run_checks(self.record).items() if f.violations]
        self.assertEqual(failed, ["progress", "health"])


class SlowLinksTest(unittest.TestCase):
    def list_missing(self, *states: tuple[str, int, int]) -> list[str]:
        exchanges = []
        for mode, resolved_count, buffered_count in states:
            link = {
                "mode": mode,
                "resolved_count": resolved_count,
                "buffered_count": buffered_count,
            }
            reply = {"links": {"fra": link}}
            exchanges.append(Exchange(1, 1, "", "sg", 0, "/v1/status", status=200, reply=reply))
        return list_missing_progress(Window(0, 2, "slow_links", "sg"), exchanges)

    def test_flush_resolves_a_buffered_hold(self) -> None:
        self.assertEqual(self.list_missing(("autonomous", 5, 2), ("autonomous", 8, 0)), [])

    def test_holds_from_before_the_mode_change_are_no_flush(self) -> None:
        states = ("connected", 1, 0), ("autonomous", 5, 2), ("autonomous", 7, 9)
        self.assertEqual(self.list_missing(*states), ["flush"])


class ResourceTest(unittest.TestCase):
    def test_sample_sees_new_descriptors_and_memory(self) -> None:
        before = read_process(os.getpid(), "start", "sg")
        pipe, buffer = os.pipe(), b"x" * 2**27
        after = read_process(os.getpid(), "end", "sg")
        for descriptor in pipe:
            os.close(descriptor)
        self.assertEqual(after.descriptor_count - before.descriptor_count, 2)
        self.assertGreater(after.resident_mib - before.resident_mib, len(buffer) // 2**21)

    def test_report_has_the_median_and_maximum(self) -> None:
        [line] = format_samples(
            [ResourceSample("end", "sg", n, 10 * n, 100 * n) for n in (1, 7, 2)]
        )
        self.assertIn("20, 70 MiB resident; 200, 700 file descriptors; 2, 7 s", line)
