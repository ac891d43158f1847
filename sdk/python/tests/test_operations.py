"""A bank's day on a running cluster."""

from dataclasses import replace
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from uuid import uuid4
from zoneinfo import ZoneInfo

import pytest
from local_cluster import LocalCluster, build_transfer, run_zledger, wait_until
from pydantic import ValidationError

from zledger import (
    Client,
    Config,
    FailedItem,
    InvalidReceiptError,
    OpenAccountRequest,
    Outcome,
    OutcomeUnknownError,
    RefusedError,
    Status,
    SupplyRequest,
    TransferRequest,
    UnavailableError,
)


def test_every_write_leaves_a_receipt_that_the_auditor_verifies(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    path = tmp_path / "receipts.jsonl"
    bank, treasury = cluster.create_client("bank-1", path), cluster.create_client("treasury", path)
    payer, payee = cluster.open_account("sg", 1, "100"), cluster.open_account("sg", 2)
    deadline = datetime.now(timezone(timedelta(hours=8))) + timedelta(hours=1)
    fields = dict(build_transfer(payer, payee, "1E+1"), reference="Zürich\u2028", deadline=deadline)
    first, redemption = TransferRequest(**fields), {"account": payer, "amount": "0.5"}

    assert bank.send_transfer(first).status is Status.SETTLED
    conflicting = first.model_copy(update={"amount": Decimal(11)})
    results = bank.send_transfers([build_transfer(payer, payee, "91"), conflicting, first])
    assert [it.error.code if isinstance(it, FailedItem) else it.reason for it in results] == [
        "insufficient_funds",
        "id_conflict",
        None,
    ]
    assert isinstance(bank.send_transfers([conflicting])[0], FailedItem)
    treasury.redeem_money(SupplyRequest(id=uuid4(), currency="EUR", **redemption))
    bank.open_accounts([OpenAccountRequest(id="sg:1:9000", currency="BHD")])
    bank.change_account(payer, "freeze", uuid4())

    account = bank.get_account(payer)
    assert (account.status, account.available) == ("frozen", Decimal("89.50"))
    received = cluster.create_client("bank-2").get_transfer("sg", first.id, bank=1)
    assert (received.reference, received.deadline) == (first.reference, first.deadline)
    trust_root = cluster.directory / "trust-root.json"
    verdict = run_zledger("audit", "verify-receipt", path, "--trust-root", trust_root)
    assert "verified results: 6;" in verdict


def test_trailing_zeros_are_not_decimals(cluster: LocalCluster) -> None:
    bank = cluster.create_client("bank-1")
    payer, payee = cluster.open_account("sg", 1, "1000"), cluster.open_account("sg", 1)
    for amount in (Decimal("400.00") * Decimal("0.25"), Decimal("0.500"), Decimal(200)):
        bank.send_transfer(build_transfer(payer, payee, str(amount)))
    assert bank.get_account(payee).available == Decimal("300.50")


def test_bad_input_is_refused_with_its_cause(cluster: LocalCluster) -> None:
    bank, request = cluster.create_client("bank-1"), build_transfer("sg:1:1", "sg:2:1", "1.001")
    with pytest.raises(RefusedError, match="EUR has at most 2 decimals"):
        bank.send_transfer(request)
    with pytest.raises(RefusedError, match="forbidden"):
        bank.get_account("sg:2:1")
    with pytest.raises(ValidationError, match=r"the float 0\.1 is inexact"):
        TransferRequest(**dict(request, amount=0.1))
    with pytest.raises(ValueError, match="of one region"):
        bank.send_transfers([request, build_transfer("fra:1:1", "sg:2:1", "1")])
    with pytest.raises(ValueError, match="unknown region 'va'"):
        bank.get_account("va:1:1")


def test_receipt_of_another_ledger_is_an_unknown_outcome(cluster: LocalCluster) -> None:
    trust_root = Path(__file__).parents[3] / "test-vectors" / "trust-root.json"
    config = replace(Config.load(cluster.directory, "bank-1"), trust_root=trust_root)
    with Client(config) as client, pytest.raises(OutcomeUnknownError) as raised:
        client.open_account("sg:1:9001", "EUR")
    assert isinstance(raised.value.__cause__, InvalidReceiptError)


def test_remote_reads_carry_min_checkpoint(cluster: LocalCluster) -> None:
    account, bank = cluster.open_account("sg", 1, "5"), cluster.create_client("bank-1")

    def is_mirrored() -> bool:
        try:
            return bank.get_account(account, region="fra").available == 5
        except RefusedError:
            return False

    wait_until("the account is mirrored", is_mirrored)
    assert bank.get_account(account, region="fra").checkpoint == bank.min_checkpoint > 0
    config = Config.load(cluster.directory, "bank-1")
    with (
        Client(config, timeout=2, min_checkpoint=10**9) as restored,
        pytest.raises(UnavailableError),
    ):
        restored.get_account(account, region="fra")


def test_outage_is_visible_in_feed_statement_and_reconciliation(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    bank, start = cluster.create_client("bank-4"), datetime.now(UTC)
    payer, payee = cluster.open_account("fra", 4, "10000"), cluster.open_account("sg", 2)
    cursor = list(bank.iterate_events("fra"))[-1].cursor
    refused = build_transfer(payer, "sg:2:404404", "7")
    # More than one page of events and of entries.
    batch = [build_transfer(payer, payee, "1") for _ in range(8192)]
    with cluster.inject_fault("cut", "heal"):
        results = [bank.send_transfer(refused), *bank.send_transfers(batch)]
        assert all(isinstance(it, Outcome) and it.status is Status.HELD for it in results)
        [row] = bank.get_reconciliation("fra", wait_for_checkpoint=False).banks
        assert (row.open.count, row.open.amount) == (8193, Decimal(8199))
        assert row.oldest_open is not None
        assert row.oldest_open.id == refused.id
        pages = list(bank.iterate_statement(payer, start - timedelta(minutes=1)))
        assert sum(len(page.entries) for page in pages) == 8194
        assert sum(len(page.open_holds) for page in pages) == 8193
        assert pages[-1].closing_balance == 10000 - 8199

    kinds = []
    for event in bank.iterate_events("fra", cursor, follow=True):
        kinds.append(event.kind)
        if (event.id, event.kind) == (batch[-1].id, "release"):
            break
    assert kinds == ["hold"] * 8193 + ["refund"] + ["release"] * 8192
    assert bank.send_transfer(refused).status is Status.REFUNDED
    wait_until("it is covered", lambda: bank.get_reconciliation("fra").sources["fra"].is_covered)
    report = bank.get_reconciliation("fra")
    assert [(it.reason, it.amount) for it in report.banks[0].refunds] == [
        ("account_not_found", Decimal(7))
    ]
    receiver, period = cluster.create_client("bank-2"), (start - timedelta(seconds=1), None)
    [sent] = [row for it in bank.get_flows("fra", *period).outgoing for row in it.rows]
    incoming = [row for it in receiver.get_flows("sg", *period).incoming for row in it.rows]
    [received] = [row for row in incoming if row.sending_bank == 4]
    assert (received.credited, received.refused) == (sent.credited, None)
    assert (sent.credited.count, sent.refunds) == (8192, report.banks[0].refunds)

    proof_path = tmp_path / "proof.json"
    proof_path.write_bytes(bank.fetch_proof("fra", refused.id, checkpoint=report.checkpoint))
    assert "refunded" in run_zledger("audit", "verify-proof", proof_path, "--root", report.root)


def test_iso20022_message_settles_once(cluster: LocalCluster) -> None:
    payer, payee = cluster.open_account("sg", 1, "200"), cluster.open_account("sg", 2)
    example = (Path(__file__).parents[3] / "examples" / "pacs.008.xml").read_text()
    message = example.replace("sg:1:1001", payer).replace("fra:17:3003", payee).encode()
    bank = cluster.create_client("bank-1")
    for _ in range(2):
        [payment] = bank.submit_iso20022("sg", message).transactions
        assert (payment.end_to_end_id, payment.status) == ("INVOICE-4711", "ACSC")
    assert payment.transfer_id is not None
    assert bank.get_transfer("sg", payment.transfer_id).amount == Decimal("125.50")
    assert bank.get_account(payer).available == Decimal("74.50")

    [changed] = bank.submit_iso20022("sg", message.replace(b"125.50", b"1")).transactions
    assert (changed.status, changed.reason) == ("RJCT", "AM05")
    miscounted = bank.submit_iso20022("sg", message.replace(b"<NbOfTxs>1", b"<NbOfTxs>2"))
    assert (miscounted.group_status, miscounted.group_reason) == ("RJCT", "AM18")
    with pytest.raises(RefusedError, match="FF01"):
        bank.submit_iso20022("sg", b"<Document>")


def test_receipt_matches_any_representation_of_the_request(cluster: LocalCluster) -> None:
    payer, payee = cluster.open_account("sg", 1, "10"), cluster.open_account("sg", 1)
    bank = cluster.create_client("bank-1")
    # Daylight saving time repeats this hour, so the value equals no time of another zone.
    deadline = datetime(2037, 10, 25, 2, 30, tzinfo=ZoneInfo("Europe/Berlin"))
    fields = dict(build_transfer(payer, payee, "1")) | {"deadline": deadline, "reference": ""}
    request = TransferRequest.model_validate(fields)
    assert bank.send_transfer(request).status is Status.SETTLED
    assert bank.send_transfers([request])[0].id == str(request.id)
    outcome = bank.change_account(payer, "freeze", str(uuid4()).upper())
    assert outcome.status is Status.SETTLED
