"""The second approval, with a treasury credential that the cluster file does not list."""

from decimal import Decimal
from pathlib import Path
from uuid import uuid4

from local_cluster import LocalCluster, run_zledger

from zledger import Client, Status, SupplyRequest, ThresholdChange

# No other test of the shared cluster uses it.
CURRENCY = "NOK"


def create_approver(cluster: LocalCluster, directory: Path) -> Client:
    run_zledger("certificate", "request", "--client=treasury", "--directory", directory)
    request = directory / "treasury.csr"
    run_zledger(
        "certificate", "sign", request, "--client=treasury", "--authority", cluster.directory
    )
    certificate, _key = (
        request.with_suffix(suffix).rename(cluster.directory / f"credentials/approver{suffix}")
        for suffix in (".pem", ".key")
    )
    options = ("--holder=approver", "--timeout=60", f"--cluster={cluster.directory}")
    run_zledger("admin", "credential", "issue", certificate, *options)
    return cluster.create_client("approver")


def test_supply_above_the_threshold_needs_an_approval(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    sender, approver = cluster.create_client("treasury"), create_approver(cluster, tmp_path)
    account, bank = "sg:1:900000001", cluster.create_client("bank-1")
    bank.open_account(account, CURRENCY)

    def set_threshold(amount: Decimal | None) -> None:
        change = ThresholdChange(currency=CURRENCY, amount=amount)
        assert approver.approve_threshold("sg", change, uuid4()).status is Status.SETTLED
        assert sender.set_approval_threshold("sg", change, uuid4()).status is Status.SETTLED

    def build_request(amount: str) -> SupplyRequest:
        return SupplyRequest(id=uuid4(), account=account, amount=Decimal(amount), currency=CURRENCY)

    set_threshold(Decimal(0))
    for approve, send, amount in [
        (approver.approve_issuance, sender.issue_money, "500.50"),
        (approver.approve_redemption, sender.redeem_money, "200"),
    ]:
        assert send(build_request(amount)).reason == "approval_required"
        assert approve(build_request(amount), str(uuid4())).status is Status.SETTLED
        assert CURRENCY in [
            content.currency
            for approval in sender.get_approvals("sg").open
            for content in approval.subject.values()
        ]
        assert send(build_request(amount)).status is Status.SETTLED
    assert bank.get_account(account).available == Decimal("300.50")
    route = "sg", "sg:1:900000002", "NZD"
    bank.open_account(*route[1:])
    assert sender.set_settlement_account(*route, uuid4()).reason == "approval_required"
    assert approver.approve_settlement_account(*route, uuid4()).status is Status.SETTLED
    assert sender.get_approvals("sg").open[0].subject["directory"].changes
    assert sender.set_settlement_account(*route, uuid4()).status is Status.SETTLED
    set_threshold(None)
    assert sender.get_approvals("sg").thresholds == []
