"""A transfer's details reach the receiving bank, and its receipts cover them."""

import base64

import pytest
from local_cluster import LocalCluster, build_transfer

from zledger import InvalidReceiptError, TrustRoot
from zledger.receipts import ProvenEvents


def test_details_reach_the_receiver_and_are_covered_by_the_receipt(cluster: LocalCluster) -> None:
    payer, payee = cluster.open_account("sg", 1, "2"), cluster.open_account("sg", 2)
    details = '{"payer": "Müller"}\n' + "x" * 4000
    requests = [
        build_transfer(payer, payee, "1").model_copy(update={"details": details, "reference": text})
        for text in (None, "invoice")
    ]
    cluster.create_client("bank-1").send_transfers(requests)
    receiver = cluster.create_client("bank-2")
    transfer = receiver.get_transfer("sg", requests[1].id, bank=1)
    assert (transfer.reference, transfer.details) == ("invoice", details)

    assert transfer.receipt is not None
    edited = base64.b64decode(transfer.receipt).replace(b"payer", b"payee")
    trust_root = TrustRoot.load(cluster.directory / "trust-root.json")
    with pytest.raises(InvalidReceiptError):
        ProvenEvents([base64.b64encode(edited).decode()], trust_root)
