"""Cancelling holds while their region is cut off."""

import json
from pathlib import Path
from uuid import uuid4

import pytest
from local_cluster import LocalCluster, build_transfer, run_zledger, wait_until

from zledger import FailedItem, InvalidReceiptError, Outcome, RefusedError, Status
from zledger.iso20022 import check_proven_statuses
from zledger.receipts import ProvenEvents
from zledger.trust_root import TrustRoot


def format_cancellation(*transfer_ids: object) -> bytes:
    items = (f"<TxInf><OrgnlClrSysRef>{it}</OrgnlClrSysRef></TxInf>" for it in transfer_ids)
    return (
        "<FIToFIPmtCxlReq><Assgnmt><Id>C-1</Id></Assgnmt>"
        f"<Undrlyg>{''.join(items)}</Undrlyg></FIToFIPmtCxlReq>"
    ).encode()


def get_link_mode(cluster: LocalCluster) -> str:
    status = json.loads(run_zledger("status", "--json", "--cluster", cluster.directory))
    return str(status["regions"]["sg"][cluster.wait_for_leader("sg")]["links"]["fra"]["mode"])


def test_unsent_holds_are_cancelled_with_receipts(cluster: LocalCluster, tmp_path: Path) -> None:
    bank = cluster.create_client("bank-1", receipt_file=tmp_path / "receipts")
    payer, payee = cluster.open_account("sg", 1, "100"), cluster.open_account("fra", 4)
    sent, single, batched, by_message = (build_transfer(payer, payee, "10") for _ in range(4))
    wait_until("the link works", lambda: get_link_mode(cluster) == "connected")
    bank.send_transfer(sent)
    with cluster.inject_fault("cut", "heal"):
        wait_until("the link is autonomous", lambda: get_link_mode(cluster) == "autonomous")
        bank.send_transfers([single, batched, by_message])
        outcome = bank.cancel_transfer("sg", single.id)
        assert (outcome.status, outcome.reason) == (Status.REFUNDED, "cancelled")
        with pytest.raises(RefusedError, match="too_late"):
            bank.cancel_transfer("sg", sent.id)
        first, second = bank.cancel_transfers("sg", [batched.id, uuid4()])
        assert isinstance(first, Outcome)
        assert isinstance(second, FailedItem)
        report = bank.submit_iso20022("sg", format_cancellation(sent.id, by_message.id))
        assert [item.status for item in report.transactions] == ["RJCR", "ACCR"]
        assert report.group_status == "PACR"
        assert bank.get_account(payer).available == 90

    trust_root_path = cluster.directory / "trust-root.json"
    events = ProvenEvents(report.receipts, TrustRoot.load(trust_root_path))
    with pytest.raises(InvalidReceiptError, match="receipt of another"):
        check_proven_statuses(report, format_cancellation(sent.id, single.id), events)
    assert bank.send_transfer(single).reason == "cancelled"
    run_zledger("audit", "verify-receipt", tmp_path / "receipts", "--trust-root", trust_root_path)


def test_ids_may_be_text_in_any_spelling(cluster: LocalCluster) -> None:
    bank, operator = cluster.create_client("bank-1"), cluster.create_client("operator")
    payer, payee = cluster.open_account("sg", 1, "100"), cluster.open_account("fra", 4)
    wait_until("the link works", lambda: get_link_mode(cluster) == "connected")
    with cluster.inject_fault("cut", "heal"):
        wait_until("the link is autonomous", lambda: get_link_mode(cluster) == "autonomous")
        held = bank.send_transfer(build_transfer(payer, payee, "10"))
        for text in (held.id, held.id.upper(), held.id.replace("-", "")):
            assert bank.cancel_transfer("sg", text).status is Status.REFUNDED
            assert bank.get_transfer("sg", text).status is Status.REFUNDED
    assert operator.resume_bank("sg", 2, str(uuid4()).upper()).status is Status.SETTLED
    with pytest.raises(ValueError, match="not a UUID"):
        bank.cancel_transfer("sg", "../accounts")
