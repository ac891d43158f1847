"""Listings, the audit trail, the records of issuances, and the commands that the SDK sends."""

import json
from collections.abc import Iterable
from contextlib import suppress
from decimal import Decimal
from pathlib import Path
from uuid import uuid4

import pytest
from local_cluster import LocalCluster, build_transfer, run_zledger, wait_until
from test_iso20022 import build_message
from test_replies import Operation, assert_replayed_reply_fails

from zledger import (
    InvalidReceiptError,
    ListPage,
    ListQuery,
    RefusedError,
    Status,
    SupplyRequest,
    TrustRoot,
)
from zledger.listings import Item
from zledger.receipts import ProvenEvents


def list_items(pages: Iterable[ListPage[Item]]) -> list[Item]:
    return [item for page in pages for item in page.items]


def test_open_holds_are_listed_at_their_source(cluster: LocalCluster) -> None:
    payer, payee = cluster.open_account("sg", 1, "2"), cluster.open_account("fra", 2)
    reference = str(uuid4())
    request = build_transfer(payer, payee, "1").model_copy(update={"reference": reference})
    sender, receiver = cluster.create_client("bank-1"), cluster.create_client("bank-2")
    incoming = ListQuery(holds="incoming", reference=reference)
    outgoing = ListQuery(holds="outgoing", reference=reference)
    with cluster.inject_fault("cut", "heal"):
        sender.send_transfer(request)
        for client, query, expected in [
            (receiver, incoming, [request.id]),
            (receiver, outgoing, []),
            (sender, outgoing, [request.id]),
        ]:
            assert [it.id for it in list_items(client.iterate_transfers("sg", query))] == expected
    wait_until("the hold ends", lambda: not list_items(receiver.iterate_transfers("sg", incoming)))


def test_transfers_are_listed_by_account_reference_and_time(cluster: LocalCluster) -> None:
    bank, reference = cluster.create_client("bank-1"), f"März & {uuid4()}"
    payer, payee = cluster.open_account("sg", 1, "2"), cluster.open_account("sg", 2)
    requests = [build_transfer(payer, payee, "1") for _ in range(3)]
    requests[1] = requests[1].model_copy(update={"reference": reference})
    bank.send_transfers(requests)
    pages = list(bank.iterate_transfers("sg", ListQuery(account=payer, limit=2)))
    assert [len(page.items) for page in pages] == [2, 1]
    transfers = list_items(pages)
    assert [it.id for it in transfers] == [it.id for it in requests]
    assert transfers[2].reason == "insufficient_funds"
    for credential, query, expected in [
        ("bank-1", ListQuery(account=payer, cursor=pages[0].next_cursor), transfers[2:]),
        ("bank-2", ListQuery(account=payee), transfers[:2]),
        ("bank-2", ListQuery(reference=reference), transfers[1:2]),
        ("bank-3", ListQuery(reference=reference), []),
        ("auditor", ListQuery(account=payer, start=transfers[0].time), transfers),
        ("auditor", ListQuery(account=payer, end=transfers[0].time), []),
    ]:
        client = cluster.create_client(credential)
        assert list_items(client.iterate_transfers("sg", query)) == expected, (credential, query)
    for query in (ListQuery(account=payee), ListQuery(currency="EUR"), ListQuery(limit=0)):
        with pytest.raises(RefusedError):
            next(bank.iterate_transfers("sg", query))

    [payment] = bank.submit_iso20022("sg", build_message(cluster)).transactions
    [found] = list_items(bank.iterate_transfers("sg", ListQuery(reference=payment.uetr)))
    assert found.id == payment.transfer_id


def test_accounts_are_listed_with_their_state(cluster: LocalCluster) -> None:
    account = cluster.open_account("sg", 2, "12.50")
    accounts = list_items(cluster.create_client("bank-2").iterate_accounts("sg"))
    assert (accounts[-1].id, accounts[-1].available) == (account, Decimal("12.50"))
    assert all(it.id.startswith("sg:2:") for it in accounts)


def test_issuance_has_a_sender_and_a_proof(cluster: LocalCluster, tmp_path: Path) -> None:
    treasury, account = cluster.create_client("treasury"), cluster.open_account("sg", 1)
    request = SupplyRequest(
        id=uuid4(), account=account, amount=Decimal(5), currency="EUR", reference=str(uuid4())
    )
    treasury.issue_money(request)
    record = treasury.get_supply_record("sg", "issuance", request.id)
    assert (record.role, record.reference) == ("treasury", request.reference)
    listed = list_items(treasury.iterate_audit_trail("sg", ListQuery(reference=request.reference)))
    assert listed == [record.model_copy(update={"receipt": None})]
    with pytest.raises(RefusedError, match="not_found"):
        treasury.get_supply_record("sg", "redemption", request.id)
    events = ProvenEvents([record.receipt], TrustRoot.load(cluster.directory / "trust-root.json"))
    for change in ({"amount": Decimal(6)}, {"credential": "00"}, {"status": Status.REJECTED}):
        with pytest.raises(InvalidReceiptError):
            events.check_supply_record(record.model_copy(update=change))

    path = tmp_path / "proof.json"

    def save_proof() -> bool:
        with suppress(RefusedError):
            path.write_bytes(treasury.fetch_supply_proof("sg", "issuance", request.id))
        return path.exists()

    wait_until("a checkpoint covers it", save_proof)
    root = json.loads(path.read_bytes())["root"]
    output = run_zledger("audit", "verify-proof", path, "--root", root)
    assert str(request.id) in output


def test_suspension_is_recorded_and_reversed(cluster: LocalCluster, tmp_path: Path) -> None:
    path, command_id = tmp_path / "receipts.jsonl", uuid4()
    operator, bank = cluster.create_client("operator", path), cluster.create_client("bank-3")
    payer, payee = cluster.open_account("fra", 3, "2"), cluster.open_account("fra", 4)
    with pytest.raises(RefusedError, match="forbidden"):
        bank.suspend_bank("fra", 4, uuid4())
    assert operator.suspend_bank("fra", 999, uuid4()).reason == "bank_not_found"
    outcome = operator.suspend_bank("fra", 4, command_id)
    assert [it.bank for it in bank.list_banks("fra") if it.is_suspended] == [4]
    assert bank.send_transfer(build_transfer(payer, payee, "1")).reason == "bank_suspended"
    assert operator.resume_bank("fra", 4, uuid4()).status is Status.SETTLED
    assert operator.suspend_bank("fra", 4, command_id).position == outcome.position
    assert bank.send_transfer(build_transfer(payer, payee, "1")).status is Status.SETTLED
    records = list_items(operator.iterate_audit_trail("fra", ListQuery(bank=4, kind="directory")))
    assert [(it.operation, it.role) for it in records[-2:]] == [
        ("suspend_bank", "operator"),
        ("resume_bank", "operator"),
    ]
    trust_root = cluster.directory / "trust-root.json"
    output = run_zledger("audit", "verify-receipt", path, "--trust-root", trust_root)
    assert "verified results: 4" in output


def test_settlement_account_is_set(cluster: LocalCluster) -> None:
    treasury, account = cluster.create_client("treasury"), cluster.open_account("fra", 4)
    with pytest.raises(RefusedError, match="is in EUR, not JPY"):
        treasury.set_settlement_account("fra", account, "JPY", uuid4())
    for region in ("fra", "sg"):
        outcome = treasury.set_settlement_account(
            region, account, "EUR", uuid4(), skip_account_check=region == "sg"
        )
        assert outcome.status is Status.SETTLED
        assert treasury.list_banks(region)[3].settlement_accounts == {"EUR": account}


def test_page_of_another_query_is_an_error(cluster: LocalCluster) -> None:
    auditor = cluster.create_client("auditor")
    payer, payee, other = (cluster.open_account("sg", 1, "1") for _ in range(3))
    cluster.create_client("bank-1").send_transfer(build_transfer(payer, payee, "1"))

    def read_transfers(query: ListQuery) -> Operation:
        return lambda: next(auditor.iterate_transfers("sg", query))

    def read_records(query: ListQuery) -> Operation:
        return lambda: next(auditor.iterate_audit_trail("sg", query))

    query = ListQuery(account=payer)
    for other_query in (ListQuery(account=other), ListQuery(bank=2), ListQuery(reference="x")):
        assert_replayed_reply_fails(read_transfers(query), read_transfers(other_query))
        assert_replayed_reply_fails(read_records(query), read_records(other_query))
    assert_replayed_reply_fails(
        lambda: next(auditor.iterate_accounts("sg")), lambda: next(auditor.iterate_accounts("fra"))
    )
