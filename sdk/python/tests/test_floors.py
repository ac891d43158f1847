"""A transfer's floor is enforced, and its receipts cover it."""

from decimal import Decimal

from local_cluster import LocalCluster, build_transfer

from zledger import Status


def test_floor_rejects_a_transfer_that_would_leave_less(cluster: LocalCluster) -> None:
    payer, payee = cluster.open_account("sg", 1, "3"), cluster.open_account("sg", 2)
    bank = cluster.create_client("bank-1")
    for floor, details, expected in [("2.01", None, Status.REJECTED), ("2", "A", Status.SETTLED)]:
        fields = {"min_available": Decimal(floor), "reference": "invoice", "details": details}
        request = build_transfer(payer, payee, "1").model_copy(update=fields)
        assert bank.send_transfer(request).status is expected
        assert bank.get_transfer("sg", request.id).min_available == Decimal(floor)
