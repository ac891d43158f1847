"""The client reads a region that was rebuilt from a backup and its peer's evidence."""

import json
import shutil
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import pytest
from local_cluster import (
    TIMEOUT_SECONDS,
    LocalCluster,
    build_transfer,
    run_cluster,
    run_zledger,
    wait_until,
)

from zledger import RefusedError, ReturnRequest, Status, TransferRequest
from zledger._encoding import Reader
from zledger.events import EventDecoder


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path / "cluster", 1) as running:
        yield running


def run_client_command(cluster: LocalCluster, *arguments: str | Path) -> str:
    options = ["--cluster", str(cluster.directory), "--timeout", str(TIMEOUT_SECONDS)]
    return run_zledger(*arguments, *options)


def readmit_region(cluster: LocalCluster, backup: Path, receipt_file: Path) -> str:
    """Erase and readmit `sg`, and return the report of the plan."""
    replica = cluster.directory / "replicas" / "sg-0"
    cluster.run_command("kill", "sg", 0)
    shutil.rmtree(replica / "data")
    run_client_command(cluster, "backup", "request-readmission", backup, "--attestation=erased")
    run_client_command(cluster, "admin", "approve-readmission", backup / "readmission-request.json")
    verdict = ["--indeterminate=refund", "--justification=test"]
    report = run_client_command(
        cluster, "backup", "readmit", backup, *verdict, "--receipts", receipt_file
    )
    restored = run_zledger(
        "backup", "restore", backup, "--config", replica / "server.toml", "--json"
    )
    cluster.run_command("restart", "sg", 0)
    loss = f"--accept-loss-above={json.loads(restored)['last_height']}"
    run_client_command(cluster, "region", "recover", "sg", "--statement=erased", loss)
    return report


def test_feed_statuses_and_proofs_of_a_readmitted_region(
    own_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster, backup, receipt_file = own_cluster, tmp_path / "backup", tmp_path / "replies.jsonl"
    reserve, account = cluster.open_account("sg", 1, "100"), cluster.open_account("sg", 1)
    remote = cluster.open_account("fra", 3, "100")
    bank, peer = cluster.create_client("bank-1", receipt_file), cluster.create_client("bank-3")

    def settle_transfer(payer: str, payee: str, amount: str) -> TransferRequest:
        client, request = peer if payer == remote else bank, build_transfer(payer, payee, amount)
        wait_until("it settles", lambda: client.send_transfer(request).status is Status.SETTLED)
        return request

    settle_transfer(reserve, remote, "1")
    run_client_command(cluster, "backup", "create", backup, "--region=sg")
    kept_cursor = next(bank.iterate_events("sg")).cursor
    funding, payment = (
        settle_transfer(reserve, account, "20"),
        settle_transfer(account, remote, "20"),
    )
    original = settle_transfer(remote, reserve, "7")
    request = ReturnRequest(return_id="A", amount=Decimal(2), currency="EUR")
    return_id = UUID(bank.return_transfer("sg", original.id, request, bank=3).id)
    wait_until("it settles", lambda: bank.get_transfer("sg", return_id).status is Status.SETTLED)
    lost_cursor = list(bank.iterate_events("sg"))[-1].cursor
    run_client_command(cluster, "admin", "drain", "pause", "--region=sg")
    undecided = build_transfer(remote, reserve, "3")
    peer.send_transfer(undecided)
    auditor = cluster.create_client("auditor")
    wait_until(
        "a checkpoint has the hold",
        lambda: any(
            channel.open.amount == 3 for channel in auditor.get_reconciliation("fra").channels
        ),
    )

    assert "lost transfers: 1 entries" in readmit_region(cluster, backup, receipt_file)
    assert f"with id {funding.id}" in (backup / "lost-writes.json").read_text()
    wait_until("it is refunded", lambda: peer.send_transfer(undecided).status is Status.REFUNDED)
    with pytest.raises(RefusedError, match="not_found"):
        list(bank.iterate_events("sg", lost_cursor))
    events = list(bank.iterate_events("sg", kept_cursor))
    assert {payment.id, original.id, return_id} <= {event.id for event in events}
    assert list(peer.iterate_events("fra"))[-1].reason == "cancelled"
    link = bank.get_transfer("sg", return_id).return_of
    assert link is not None
    assert link.original_id == original.id
    assert bank.list_returns("sg", original.id, bank=3).returnable_amount == 5
    assert bank.send_transfer(funding).status is Status.SETTLED
    [page] = bank.iterate_statement(account)
    assert page.closing_balance == bank.get_account(account).available == 20

    run_client_command(cluster, "reconcile", "--require-final")
    assert auditor.get_reconciliation("sg").totals["EUR"].shortfall == 20
    proof_path = tmp_path / "proof.json"
    for client, region, transfer_id, status in [
        (bank, "sg", payment.id, Status.SETTLED),
        (bank, "sg", return_id, Status.SETTLED),
        (peer, "fra", original.id, Status.SETTLED),
        (peer, "fra", undecided.id, Status.REFUNDED),
    ]:
        assert client.get_transfer(region, transfer_id).status is status
        totals = client.get_reconciliation(region)
        proof_path.write_bytes(
            client.fetch_proof(region, transfer_id, checkpoint=totals.checkpoint)
        )
        assert status in run_zledger("audit", "verify-proof", proof_path, "--root", totals.root)


def test_refusal_that_repeats_the_refund_of_a_closure_is_decoded() -> None:
    accounts, amount, currency = [1, 1, 0, 1], 100, 8
    transfer = [*bytes(16), *accounts, amount, currency, 0, 0]
    reader = Reader(bytes([1, 0, *transfer, 1, 15]))
    event = EventDecoder(reader, ["sg", "fra"]).read_event()
    assert (event.status, event.reason, reader.version) == (Status.REFUNDED, "channel_stopped", 3)
