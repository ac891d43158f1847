"""The SDK and the server use one currency table."""

from decimal import Decimal
from importlib.resources import files
from pathlib import Path
from uuid import uuid4

from local_cluster import LocalCluster

from zledger import OpenAccountRequest, Status, SupplyRequest
from zledger._currencies import CURRENCIES


def test_table_is_the_published_one() -> None:
    published = Path(__file__).parents[3] / "docs" / "currencies.csv"
    assert (files("zledger") / "currencies.csv").read_bytes() == published.read_bytes()


def test_receipt_in_every_currency_is_verified(cluster: LocalCluster) -> None:
    bank, treasury = cluster.create_client("bank-2"), cluster.create_client("treasury")
    accounts = {f"sg:2:{4217000 + number}": row for number, row in CURRENCIES.items()}
    assert ("BGN", 2) in accounts.values()
    bank.open_accounts([OpenAccountRequest(id=it, currency=row[0]) for it, row in accounts.items()])
    for account, (code, decimal_count) in accounts.items():
        minor_unit = Decimal(1).scaleb(-decimal_count)
        request = SupplyRequest(id=uuid4(), account=account, amount=minor_unit, currency=code)
        assert treasury.issue_money(request).status is Status.SETTLED
