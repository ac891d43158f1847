"""Returns and business-day statements."""

import re
from dataclasses import replace
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from uuid import UUID, uuid4

import pytest
from local_cluster import LocalCluster, build_transfer, wait_until
from test_iso20022 import build_message

from zledger import InvalidReceiptError, RefusedError, ReturnRequest, Status, TrustRoot
from zledger.iso20022 import check_proven_statuses
from zledger.receipts import ProvenEvents

RETURN_EXAMPLE = (Path(__file__).parents[3] / "examples" / "pacs.004.xml").read_text()
EXAMPLE_UETR = "7c9e6679-7425-40de-944b-e07fc1f90ae7"


def test_returns_are_linked_and_bounded(cluster: LocalCluster) -> None:
    payer, payee = cluster.open_account("sg", 1, "10"), cluster.open_account("fra", 3, "50")
    sender, receiver = cluster.create_client("bank-1"), cluster.create_client("bank-3")
    original = build_transfer(payer, payee, "10")
    wait_until("it settles", lambda: sender.send_transfer(original).status is Status.SETTLED)
    request = ReturnRequest(
        return_id="A",
        amount=Decimal("7.50"),
        currency="EUR",
        reason_code="AM09",
        reference="Too much",
    )
    first, second = (
        receiver.return_transfer(
            "fra", original.id, request.model_copy(update={"return_id": return_id}), bank=1
        )
        for return_id in "AB"
    )
    assert (second.status, second.reason) == (Status.REJECTED, "exceeds_original")
    with pytest.raises(RefusedError, match="wrong_region"):
        receiver.return_transfer("sg", original.id, request, bank=1)
    wait_until("it arrives", lambda: sender.get_account(payer).available == request.amount)
    link = sender.get_transfer("sg", UUID(first.id), bank=3).return_of
    assert link is not None
    assert (link.original_id, link.return_id, link.reason_code) == (original.id, "A", "AM09")
    returns = receiver.list_returns("fra", original.id, bank=1)
    assert (returns.returnable_amount, len(returns.returns)) == (Decimal("2.50"), 2)


def test_payment_is_returned_by_its_uetr(cluster: LocalCluster) -> None:
    sender, receiver = cluster.create_client("bank-1"), cluster.create_client("bank-2")
    [first] = sender.submit_iso20022("sg", build_message(cluster)).transactions
    original = sender.get_transfer("sg", UUID(first.uetr))
    assert (first.status, first.settlement_time) == ("ACSC", original.time)
    payer = original.debit_account
    expected_balance = sender.get_account(payer).available + Decimal("25.50")

    message = RETURN_EXAMPLE.replace(EXAMPLE_UETR, str(first.uetr)).encode()
    report = receiver.submit_iso20022("sg", message)
    assert (report.group_status, sender.get_account(payer).available) == ("ACSC", expected_balance)
    events = ProvenEvents(report.receipts, TrustRoot.load(cluster.directory / "trust-root.json"))
    for other in (
        message.replace(b"25.50", b"25.51"),
        message.replace(b"RETURN-1", b"RETURN-2"),
        RETURN_EXAMPLE.encode(),
    ):
        with pytest.raises(InvalidReceiptError):
            check_proven_statuses(report, other, events)


@pytest.mark.parametrize("reference", [None, "Invoice 1"])
@pytest.mark.parametrize("reason", ["", "<RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn></RtrRsnInf>"])
def test_pacs004_return_of_a_json_transfer_has_no_end_to_end_id(
    cluster: LocalCluster, reference: str | None, reason: str
) -> None:
    payer, payee = cluster.open_account("sg", 1, "30"), cluster.open_account("sg", 2, "1")
    sender, receiver = cluster.create_client("bank-1"), cluster.create_client("bank-2")
    original = build_transfer(payer, payee, "30").model_copy(update={"reference": reference})
    assert sender.send_transfer(original).status is Status.SETTLED
    message = RETURN_EXAMPLE.replace(EXAMPLE_UETR, str(original.id))
    message = re.sub("<OrgnlEndToEndId>.*", "", re.sub("<RtrRsnInf>.*", reason, message))
    assert receiver.submit_iso20022("sg", message.encode()).group_status == "ACSC"
    [listed] = receiver.list_returns("sg", original.id, bank=1).returns
    for client in (sender, receiver):
        transfer = client.get_transfer("sg", listed.id, bank=2)
        assert transfer.iso20022 is not None
        assert (transfer.status, transfer.iso20022.end_to_end_id) == (Status.SETTLED, None)


def test_query_about_a_json_return_may_quote_the_original_as_its_uetr(
    cluster: LocalCluster,
) -> None:
    payer, payee = cluster.open_account("sg", 1, "10"), cluster.open_account("sg", 2)
    sender, receiver = cluster.create_client("bank-1"), cluster.create_client("bank-2")
    original = sender.send_transfer(build_transfer(payer, payee, "10"))
    request = ReturnRequest(return_id="A", amount=Decimal(1), currency="EUR")
    outcome = receiver.return_transfer("sg", original.id, request, bank=1)
    query = (
        "<FIToFIPmtStsReq><GrpHdr><MsgId>Q-1</MsgId></GrpHdr><TxInf>"
        f"<OrgnlUETR>{original.id}</OrgnlUETR><ClrSysRef>{outcome.id}</ClrSysRef>"
        "</TxInf></FIToFIPmtStsReq>"
    )
    [item] = sender.submit_iso20022("sg", query.encode()).transactions
    assert (item.status, item.transfer_id) == ("ACSC", UUID(outcome.id))


def test_return_of_an_unknown_payment_is_pending_and_cannot_be_rejected_without_a_receipt(
    cluster: LocalCluster,
) -> None:
    message = RETURN_EXAMPLE.replace(EXAMPLE_UETR, str(uuid4())).encode()
    report = cluster.create_client("bank-2").submit_iso20022("sg", message)
    [item] = report.transactions
    assert (item.status, item.reason) == ("PDNG", "AG09")
    events = ProvenEvents([], TrustRoot.load(cluster.directory / "trust-root.json"))
    for reason, sent in [("AG09", message), ("AM09", build_message(cluster))]:
        transactions = [replace(item, status="RJCT", reason=reason)]
        rejection = replace(report, group_status="RJCT", transactions=transactions)
        with pytest.raises(InvalidReceiptError, match="no receipt"):
            check_proven_statuses(rejection, sent, events)


def test_camt053_covers_the_business_day(cluster: LocalCluster) -> None:
    bank, account = cluster.create_client("bank-1"), cluster.open_account("sg", 1, "5")
    day = bank.fetch_camt053(account, date(2026, 1, 8), time_zone="Asia/Singapore")
    assert b"<FrDtTm>2026-01-08T00:00:00+08:00<" in day
    assert b"<Ntry>" not in day
    assert b"<Ntry>" in bank.fetch_camt053(account, start=datetime.now(UTC) - timedelta(days=1))
