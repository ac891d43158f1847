"""Pages through listings and searches, with each page from a random replica."""

import random
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from urllib.parse import urlencode

from .client import Call, Client
from .history import get_owner, get_region
from .record import Exchange, Json

TRANSFERS_PATH, ACCOUNTS_PATH, TRAIL_PATH = "/v1/transfers", "/v1/accounts", "/v1/audit-trail"


def draw_listing_call(client: Client, transfer: Json, generator: random.Random) -> Call:
    """Return a request for a first page, about one side of `transfer`, as any role."""
    account = transfer[generator.choice(("debit_account", "credit_account"))]
    region, owner, bank = get_region(account), get_owner(account), account.split(":")[1]
    search = {"bank": bank, "reference": transfer.get("reference", "absent")}
    holds = {"bank": bank, "holds": generator.choice(("incoming", "outgoing", "all"))}
    path, query, allowed_roles = generator.choice(
        [
            (TRANSFERS_PATH, {"bank": bank}, [owner]),
            (TRANSFERS_PATH, {"account": account}, [owner]),
            (TRANSFERS_PATH, search, [owner]),
            (TRANSFERS_PATH, holds, [owner]),
            (ACCOUNTS_PATH, {"bank": bank}, [owner, "treasury"]),
            (TRAIL_PATH, {"kind": "account_status", "bank": bank}, [owner]),
            (TRAIL_PATH, {"kind": "supply"}, ["treasury"]),
        ]
    )
    if query is not search and generator.random() < 0.7:
        start = datetime.now(UTC) - timedelta(seconds=generator.uniform(0, 3))
        for name, time in (("from", start), ("to", start + timedelta(seconds=2))):
            query[name] = time.isoformat(timespec="milliseconds")
    query["limit"] = "200" if query is holds else generator.choice(("3", "20"))
    allowed_roles += ["auditor", "operator"]
    roles = ["treasury", *(f"bank-{number}" for number in client.banks[region])]
    credential = generator.choice(allowed_roles if generator.random() < 0.8 else roles)
    expected_status = None if credential in allowed_roles else 403
    return Call(credential, region, f"{path}?{urlencode(query)}", expected_status=expected_status)


def list_complete_calls(client: Client) -> Iterator[Call]:
    """Yield a request for everything that each bank and the auditor may list in each region."""
    for region, banks in client.banks.items():
        for credential in ("auditor", *(f"bank-{bank}" for bank in banks)):
            # The record does not have the transfers that pad the log for the archive.
            if credential != "auditor" or "archive" not in client.record.options:
                yield Call(credential, region, f"{TRANSFERS_PATH}?limit=1000")
            yield Call(credential, region, f"{TRANSFERS_PATH}?holds=all&limit=1000")
            yield Call(credential, region, f"{ACCOUNTS_PATH}?limit=10")
            yield Call(credential, region, f"{TRAIL_PATH}?kind=account_status&limit=50")
        for kind in ("supply", "administration", "directory"):
            yield Call("auditor", region, f"{TRAIL_PATH}?kind={kind}&limit=50")


def build_search_call(account: str, reference: str) -> Call:
    """Return the search for `reference` of the bank of `account`."""
    path = f"{TRANSFERS_PATH}?{urlencode({'limit': 1000, 'reference': reference})}"
    return Call(get_owner(account), get_region(account), path)


async def read_pages(
    send_call: Callable[[Call], Awaitable[Exchange]], first: Call, max_page_count: int
) -> None:
    """Read from the page of `first` until the last page, a failure or `max_page_count`."""
    call = first
    for _ in range(max_page_count):
        exchange = await send_call(call)
        if exchange.status != 200 or "next_cursor" not in exchange.reply:
            return
        query = urlencode({"cursor": exchange.reply["next_cursor"]})
        call = replace(first, path=f"{first.path}&{query}")
