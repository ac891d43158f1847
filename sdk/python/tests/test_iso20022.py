"""A pacs.002 is accepted only with the receipts of its own payments."""

import re
from pathlib import Path
from uuid import uuid4

import pytest
from local_cluster import LocalCluster, run_zledger

from zledger import Client, Config, InvalidReceiptError, TrustRoot
from zledger.iso20022 import add_missing_receipts, check_proven_statuses, parse_status_report
from zledger.receipts import ProvenEvents

EXAMPLE = (Path(__file__).parents[3] / "examples" / "pacs.008.xml").read_text()


def build_message(cluster: LocalCluster) -> bytes:
    payer, payee = cluster.open_account("sg", 1, "200"), cluster.open_account("sg", 2)
    text = EXAMPLE.replace("sg:1:1001", payer).replace("fra:17:3003", payee)
    return re.sub("<UETR>[^<]*", f"<UETR>{uuid4()}", text).encode()


def test_receipts_of_a_report_are_kept(cluster: LocalCluster, tmp_path: Path) -> None:
    path, message = tmp_path / "receipts.jsonl", build_message(cluster)
    with Client(Config.load(cluster.directory, "bank-1"), receipt_file=path) as bank:
        # The ledger accepts white space before the declaration, and Python's parser does not.
        for variant in (message, b"\n" + message):
            [payment] = bank.submit_iso20022("sg", variant).transactions
        assert payment.transfer_id is not None
        ids = bank.get_transfer("sg", payment.transfer_id).iso20022
    assert ids is not None
    assert (ids.end_to_end_id, str(ids.uetr)) == ("INVOICE-4711", payment.uetr)
    trust_root = cluster.directory / "trust-root.json"
    output = run_zledger("audit", "verify-receipt", path, "--trust-root", trust_root)
    assert "verified results: 2" in output


def test_changed_report_or_message_is_not_proven(cluster: LocalCluster) -> None:
    bank, message = cluster.create_client("bank-1"), build_message(cluster)
    report = bank.submit_iso20022("sg", message)
    events = ProvenEvents(report.receipts, TrustRoot.load(cluster.directory / "trust-root.json"))
    rejected = report.xml.replace(b"ACSC", b"RJCT")
    without_evidence = re.sub(b"<SplmtryData>.*?</SplmtryData>", b"", report.xml)
    for xml, sent in [
        (rejected, message),
        (rejected.replace(b">settled<", b">rejected<"), message),
        (without_evidence, message),
        (report.xml, message.replace(b"125.50", b"12.55")),
        (report.xml, message.replace(b"INVOICE-4711", b"INVOICE-4712")),
    ]:
        with pytest.raises(InvalidReceiptError):
            check_proven_statuses(parse_status_report(xml), sent, events)

    completed = add_missing_receipts(
        parse_status_report(without_evidence), lambda it: bank.get_transfer("sg", it)
    )
    assert completed.transactions == report.transactions
