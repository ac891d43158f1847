"""Calls a cluster through the generated Python client. Arguments: its directory and a URL of sg."""

import ssl
import sys
from http import HTTPStatus
from pathlib import Path
from uuid import uuid4

from generated.python import Client, models
from generated.python.api.accounts import get_account, open_account
from generated.python.api.admin import send_command
from generated.python.api.feed import get_events
from generated.python.api.iso20022 import send_message
from generated.python.api.monitoring import get_status
from generated.python.api.statements import get_account_statement
from generated.python.api.supply import issue_money
from generated.python.api.transfers import lookup_transfers, send_transfer, send_transfers
from generated.python.types import File

DIRECTORY, URL = Path(sys.argv[1]), sys.argv[2]
PAYER, PAYEE = "sg:1:1001", "sg:1:1002"


def create_client(role: str) -> Client:
    context = ssl.create_default_context(cafile=DIRECTORY / "ca.pem")
    credential = DIRECTORY / "credentials" / role
    context.load_cert_chain(f"{credential}.pem", f"{credential}.key")
    return Client(URL, verify_ssl=context, httpx_args={"trust_env": False})


def build_transfer(amount: str) -> models.TransferRequest:
    return models.TransferRequest(
        id=uuid4(), debit_account=PAYER, credit_account=PAYEE, amount=amount, currency="EUR"
    )


def assert_settled(reply: object) -> None:
    assert isinstance(reply, models.OutcomeString), reply
    assert reply.status == models.OutcomeStatus.SETTLED, reply


def check_transfers(bank: Client) -> None:
    first, conflicting = build_transfer("12.50"), build_transfer("1")
    conflicting.id = first.id
    assert_settled(send_transfer.sync(client=bank, body=first))

    items = [build_transfer("7.50"), conflicting]
    batch = send_transfers.sync(client=bank, body=models.BatchTransferRequest(items))
    assert isinstance(batch, models.BatchReplyString), batch
    assert_settled(batch.results[0])
    assert not isinstance(batch.results[1], models.OutcomeString)
    assert batch.results[1].error.code == models.ProblemCode.ID_CONFLICT

    problem = send_transfer.sync(client=bank, body=conflicting)
    assert isinstance(problem, models.Problem)
    assert problem.status == HTTPStatus.CONFLICT

    lookup = lookup_transfers.sync(client=bank, body=models.TransferLookup([first.id, uuid4()]))
    assert isinstance(lookup, models.LookupReplyTransfer), lookup
    assert [it and it.amount for it in lookup.results] == ["12.50", None]


def check_reads(bank: Client) -> None:
    account = get_account.sync(PAYEE, client=bank)
    assert isinstance(account, models.Account), account
    assert account.available == "20.00"
    statement = get_account_statement.sync(PAYEE, client=bank)
    assert isinstance(statement, models.StatementPage), statement
    assert [entry.balance for entry in statement.entries] == ["12.50", "20.00"]
    feed = get_events.sync(client=bank)
    assert isinstance(feed, models.FeedPage), feed
    assert [it.amount for it in feed.events if it.account == PAYEE] == ["12.50", "7.50"]


def check_iso20022(bank: Client) -> None:
    with Path("../../examples/pacs.008.xml").open("rb") as message:
        report = send_message.sync(client=bank, body=File(message))
    assert isinstance(report, str), report
    assert "<OrgnlEndToEndId>INVOICE-4711<" in report


def check_administration(operator: Client) -> None:
    action = models.AdminActionResumeDrain(models.AdminActionResumeDrainFields(source="fra"))
    request = models.AdminRequest(id=uuid4(), action=action)
    assert_settled(send_command.sync(client=operator, body=request))
    assert isinstance(get_status.sync(client=operator), models.Status)


def main() -> None:
    bank = create_client("bank-1")
    for account in (PAYER, PAYEE):
        opening = models.OpenAccountRequest(id=account, currency="EUR")
        assert_settled(open_account.sync(client=bank, body=opening))
    issuance = models.SupplyRequest(id=uuid4(), account=PAYER, amount="500", currency="EUR")
    assert_settled(issue_money.sync(client=create_client("treasury"), body=issuance))
    check_transfers(bank)
    check_reads(bank)
    check_iso20022(bank)
    check_administration(create_client("operator"))


if __name__ == "__main__":
    main()
