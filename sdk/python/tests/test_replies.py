"""A genuine reply to another request is an error, on every route."""

import json
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from uuid import uuid4

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, build_transfer, wait_until

from zledger import Client, Config, InvalidReplyError, OutcomeUnknownError, RefusedError
from zledger._transport import Call, Transport

Operation = Callable[[], object]


def assert_replayed_reply_fails(first: Operation, second: Operation) -> None:
    """Answer the request of `second` with a reply to the request of `first`."""
    execute_call, calls = Transport.execute_call, []

    def execute_first_call(transport: Transport, call: Call, timeout: float) -> bytes:
        if call.path != "/v1/member-sets":
            calls.append(call)
            call = calls[0]
        return execute_call(transport, call, timeout)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Transport, "execute_call", execute_first_call)
        with suppress(RefusedError):
            first()
        with pytest.raises((InvalidReplyError, OutcomeUnknownError), match="the reply"):
            second()


def is_covered(bank: Client) -> bool:
    """Return whether a checkpoint covers the bank's writes. A new cluster has none yet."""
    try:
        return bank.get_reconciliation("sg").sources["sg"].is_covered
    except RefusedError as error:
        if "no checkpoint yet" not in str(error):
            raise
        return False


def test_reply_to_another_request_is_an_error(cluster: LocalCluster) -> None:
    bank, auditor = cluster.create_client("bank-1"), cluster.create_client("auditor")
    payer, payee = cluster.open_account("sg", 1, "10"), cluster.open_account("sg", 1)
    sent, other = build_transfer(payer, payee, "1"), build_transfer(payer, "fra:3:404404", "2")
    bank.send_transfers([sent, other])
    wait_until("a checkpoint covers the transfers", lambda: is_covered(bank))
    conflicting = sent.model_copy(update={"reference": "changed"})
    message = (Path(__file__).parents[3] / "examples" / "pacs.008.xml").read_bytes()
    message = message.replace(b"<NbOfTxs>1", b"<NbOfTxs>2")
    now = datetime.now(UTC)

    pairs: list[tuple[Operation, Operation]] = [
        (lambda: bank.get_account(payer), lambda: bank.get_account(payee)),
        (lambda: bank.get_account("sg:1:404404"), lambda: bank.get_account(payee)),
        (lambda: bank.get_account(payer, region="fra"), lambda: bank.get_account(payer)),
        (lambda: bank.send_transfer(sent), lambda: bank.send_transfer(other)),
        (lambda: bank.send_transfers([conflicting]), lambda: bank.send_transfers([other])),
        (lambda: bank.get_transfer("sg", sent.id), lambda: bank.get_transfer("sg", other.id)),
        (
            lambda: bank.get_transfer("sg", sent.id, source_region="sg"),
            lambda: bank.get_transfer("sg", sent.id, source_region="fra"),
        ),
        (lambda: bank.fetch_proof("sg", sent.id), lambda: bank.fetch_proof("sg", uuid4())),
        (lambda: bank.fetch_proof("sg", sent.id), lambda: bank.fetch_proof("sg", sent.id, bank=2)),
        (lambda: next(bank.iterate_statement(payer)), lambda: next(bank.iterate_statement(payee))),
        (
            lambda: next(bank.iterate_statement(payer)),
            lambda: next(bank.iterate_statement(payer, now)),
        ),
        (lambda: next(bank.iterate_events("sg")), lambda: next(bank.iterate_events("fra"))),
        (
            lambda: next(auditor.iterate_events("sg", bank=1)),
            lambda: next(auditor.iterate_events("sg", bank=2)),
        ),
        (lambda: bank.get_reconciliation("sg"), lambda: auditor.get_reconciliation("sg", bank=2)),
        (
            lambda: bank.submit_iso20022("sg", message),
            lambda: bank.submit_iso20022("sg", message.replace(b"<MsgId>", b"<MsgId>X")),
        ),
    ]
    for first, second in pairs:
        assert_replayed_reply_fails(first, second)


def test_reply_below_min_checkpoint_is_an_error(cluster: LocalCluster, tmp_path: Path) -> None:
    config = replace(Config.load(cluster.directory, "bank-1"), state_directory=tmp_path)
    with (
        Client(config, timeout=TIMEOUT_SECONDS) as client,
        Client(config, timeout=TIMEOUT_SECONDS, min_checkpoint=10**9) as later_client,
    ):
        assert_replayed_reply_fails(
            lambda: client.get_account("sg:1:404404", region="fra"),
            lambda: later_client.get_account("sg:1:404404", region="fra"),
        )


def test_invalid_member_set_is_not_saved(cluster: LocalCluster, tmp_path: Path) -> None:
    execute_call = Transport.execute_call

    def add_invalid_set(transport: Transport, call: Call, timeout: float) -> bytes:
        body = execute_call(transport, call, timeout)
        is_target = call.path == "/v1/member-sets"
        return json.dumps(json.loads(body) | {"sets": ["AAAA"]}).encode() if is_target else body

    config, path = Config.load(cluster.directory, "bank-1"), tmp_path / "receipts"
    with (
        Client(config, timeout=TIMEOUT_SECONDS, receipt_file=path) as client,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setattr(Transport, "execute_call", add_invalid_set)
        patch.setattr("zledger.client.MEMBER_SET_REFRESH_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
        with pytest.raises(OutcomeUnknownError):
            client.send_transfer(build_transfer("sg:1:404404", "sg:1:404405", "1"))
    assert list(tmp_path.iterdir()) == [path]
