"""After the faults: resolves unknown outcomes, and reads what the checks need to be exact.

The proofs of all cross-region transfers, from both of their regions, give the position of every
credit, refusal, release, refund and cancellation. With the receipts, the record then has every
event that changed a balance.
"""

import asyncio
import json
from collections import Counter
from collections.abc import Iterable
from functools import partial
from itertools import cycle
from operator import attrgetter

from .client import Call, Client
from .cluster import ClusterError
from .formats import Request
from .history import READMISSIONS_PATH, SETTINGS_PATH, History, Key, build_history, get_region
from .linked_writes import parse_linked_write
from .listings import build_search_call, list_complete_calls, read_pages
from .readers import STATEMENT_FORMATS, build_statement_call, get_current_period
from .record import Exchange
from .returns import build_payee_read
from .workload import send_until_answered

CONCURRENCY = 24
LOOKUP_SIZE = 2_000
MAX_PAGE_COUNT = 1_000
SEARCH_COUNT = 30
RESOLUTION_TIMEOUT_SECONDS = 120


async def read_final_state(client: Client, first_period: int) -> None:
    """Record the final answer to every write, and every balance, feed, statement and checkpoint."""
    await _resend_writes(client)
    await _read_linked_transfers(client)
    await _read_missing_receipts(client)
    await _wait_until_resolved(client)
    client.is_final = True
    history = build_history(client.record)
    transfers = history.list_transfers()
    accounts = sorted(history.list_accounts())
    settings = [Call("auditor", region, SETTINGS_PATH) for region in client.regions]
    for voter in range(client.replica_count):
        await _send_calls(client, [*_build_lookups(transfers, accounts), *settings], voter)
    recorded = [key for key in transfers if key in history.first_events]
    held = [key for key in recorded if history.first_events[key].event.kind == "hold"]
    await _send_calls(client, map(_build_proof_call, {*held, *recorded[::10]}))
    payees = {key: history.first_events[key].event.request.credit_account for key in held}
    destinations = list(map(get_region, payees.values()))
    await _send_calls(client, map(_build_proof_call, held, destinations))
    await _send_calls(client, map(_build_status_call, held, destinations))
    copies = [*recorded, *(key._replace(region=get_region(payees[key])) for key in held)]
    await _send_calls(
        client, (_build_ambiguous_call(k) for k, n in Counter(copies).items() if n > 1)
    )
    await _send_calls(client, _build_return_listings(history))
    await _read_listings(client, [history.first_events[key].event.request for key in recorded])
    await _read_feeds(client)
    await _read_statements(client, accounts, range(first_period, get_current_period(client) + 1))
    await _send_calls(client, [Call("auditor", r, "/v1/member-sets") for r in client.regions])
    await _read_checkpoints(client, recorded[0])


async def read_state_after_losses(client: Client) -> None:
    """Resend every write as the runbook says, and record every balance, feed and shortfall."""
    calls = {}
    for exchange in sorted(client.record.exchanges, key=attrgetter("start")):
        if exchange.method == "POST":
            # A loss can refund a return's original.
            allowed_status = 400 if parse_linked_write(exchange) else None
            fields = exchange.credential, exchange.region, exchange.path
            call = Call(*fields, exchange.body, "POST", allowed_status)
            calls[*fields, json.dumps(exchange.body)] = call
    await _send_calls(client, calls.values())
    await _wait_until_resolved(client)
    client.is_final = True
    accounts = sorted(build_history(client.record).list_accounts())
    await _send_calls(client, _build_lookups([], accounts))
    await _send_calls(client, [Call("auditor", r, READMISSIONS_PATH) for r in client.regions])
    await _read_feeds(client)


async def _send_calls(client: Client, calls: Iterable[Call], voter: int | None = None) -> None:
    iterator = iter(calls)

    async def send_remaining() -> None:
        for call in iterator:
            await send_until_answered(client, call, voter)

    await asyncio.gather(*(send_remaining() for _ in range(CONCURRENCY)))


async def _resend_writes(client: Client) -> None:
    """Resend the writes whose outcome is unknown, and those that have no lookup."""
    history = build_history(client.record)
    calls = []
    for key, attempts in history.attempts.items():
        if attempts[0].request.kind != "transfer" or not any(
            attempt.result for attempt in attempts
        ):
            resendable = [
                a for a in attempts if a.may_have_effect and a.exchange.get_route() == "json"
            ]
            for attempt in {attempt.request: attempt for attempt in resendable}.values():
                path = attempt.exchange.path.partition("/batch")[0]
                calls.append(
                    Call(attempt.exchange.credential, key.region, path, attempt.body, "POST")
                )
    await _send_calls(client, calls)


async def _read_linked_transfers(client: Client) -> None:
    """Read every return, whose id a client without a reply does not know."""
    history, first_index = build_history(client.record), len(client.record.exchanges)
    await _send_calls(client, _build_return_listings(history))
    keys = {
        Key(exchange.region, exchange.credential, item["id"])
        for exchange in client.record.exchanges[first_index:]
        if exchange.status == 200
        for item in exchange.reply["returns"]
    }
    await _send_calls(client, map(_build_status_call, keys - history.first_events.keys()))


def _build_return_listings(history: History) -> list[Call]:
    ids = {write.original_id for write in history.linked_writes}
    originals = [c.event.request for key, c in history.first_events.items() if key.id in ids]
    return [build_payee_read(t.id, t.account, t.credit_account, "/returns") for t in originals]


async def _read_missing_receipts(client: Client) -> None:
    """Read the transfers for which no reply had a receipt, as in a pacs.002 or an import."""
    history = build_history(client.record)
    keys = [key for key in history.list_transfers() if key not in history.first_events]
    await _send_calls(client, map(_build_status_call, keys))


async def _read_listings(client: Client, transfers: list[Request]) -> None:
    """Read every listing to its end, and search for the references of some of `transfers`."""
    searches = [build_search_call(t.account, t.reference) for t in transfers if t.reference]
    calls = [*list_complete_calls(client), *searches[:: len(searches) // SEARCH_COUNT + 1]]
    send_call = partial(send_until_answered, client)
    await asyncio.gather(*(read_pages(send_call, call, MAX_PAGE_COUNT) for call in calls))


async def _read_feeds(client: Client) -> None:
    """Read each bank's whole feed from every replica."""
    calls = [
        Call(f"bank-{bank}", region, "/v1/events?format=ndjson")
        for region, banks in client.banks.items()
        for bank in banks
    ]
    for voter in range(client.replica_count):
        await _send_calls(client, calls, voter)


async def _read_statements(client: Client, accounts: list[str], periods: range) -> None:
    """Read each account's statement of each period, and again each one that the load pulled."""
    formats = cycle(STATEMENT_FORMATS)
    calls = [
        build_statement_call(
            client, account, period, name, **({"limit": 8192} if name == "json" else {})
        )
        for account in accounts
        for period, name in zip(periods, formats, strict=False)
    ]
    calls += {
        Call(exchange.credential, exchange.region, exchange.path)
        for exchange in client.record.exchanges
        if "/statement?from=" in exchange.path
    }
    await _send_calls(client, calls)


async def _read_report(client: Client, region: str, path: str) -> Exchange:
    return await send_until_answered(client, Call("auditor", region, path))


async def _wait_until_resolved(client: Client) -> None:
    """Wait until every region has a checkpoint that covers all writes and has nothing held."""
    heights = {
        region: max(events)[0] for region, events in build_history(client.record).chains.items()
    }
    deadline = client.get_time() + RESOLUTION_TIMEOUT_SECONDS
    for region in client.regions:
        # A cancelled hold is not held, but its destination has yet to refuse it.
        while True:
            status = (await _read_report(client, region, "/v1/status")).reply
            if status["height"] >= heights[region] and all(
                link["resolved_count"] == link["sent_count"] for link in status["links"].values()
            ):
                heights[region] = status["height"]
                break
            if client.get_time() > deadline:
                raise ClusterError(f"{region} has unresolved holds: {status['links']}")
            await asyncio.sleep(0.3)
    for region in client.regions:
        while True:
            checkpoint = (await _read_report(client, region, "/v1/checkpoints/latest")).reply
            if all(
                checkpoint["heads"][name]["height"] >= height for name, height in heights.items()
            ) and not any(float(totals["held"]) for totals in checkpoint["totals"].values()):
                break
            if client.get_time() > deadline:
                raise ClusterError(f"{region} has no checkpoint without holds: {checkpoint}")
            await asyncio.sleep(0.3)


def _build_lookups(transfers: list[Key], accounts: list[str]) -> Iterable[Call]:
    for region, sender in sorted({(key.region, key.sender) for key in transfers}):
        ids = [key.id for key in transfers if (key.region, key.sender) == (region, sender)]
        for start in range(0, len(ids), LOOKUP_SIZE):
            body = {"ids": ids[start : start + LOOKUP_SIZE], "source_region": region}
            yield Call(sender, region, "/v1/transfers/lookup", body, "POST")
    for region in sorted(set(map(get_region, accounts))):
        body = {"ids": [account for account in accounts if get_region(account) == region]}
        yield Call("auditor", region, "/v1/accounts/lookup", body, "POST")


def _build_status_call(key: Key, region: str = "") -> Call:
    path = f"/v1/transfers/{key.id}?source_region={key.region}"
    return Call(key.sender, region or key.region, path)


def _build_ambiguous_call(key: Key) -> Call:
    return Call(key.sender, key.region, f"/v1/transfers/{key.id}", expected_status=400)


def _build_proof_call(key: Key, region: str = "", query: str = "") -> Call:
    path = f"/v1/transfers/{key.id}/proof?source_region={key.region}{query}"
    return Call(key.sender, region or key.region, path)


async def _read_checkpoints(client: Client, first_transfer: Key) -> None:
    """Read each checkpoint from each region, and its leaf from a proof of `first_transfer`."""
    for region in client.regions:
        await _read_report(client, region, "/v1/reconciliation")
        latest = (await _read_report(client, region, "/v1/checkpoints/latest")).reply["number"]
        numbers = range(1, latest + 1)
        calls = [Call("auditor", region, f"/v1/checkpoints/{number}") for number in numbers]
        if region == first_transfer.region:
            # A bank would get the heads without their sums.
            query = f"&bank={first_transfer.sender.removeprefix('bank-')}&checkpoint="
            reader = first_transfer._replace(sender="auditor")
            calls += [_build_proof_call(reader, query=f"{query}{number}") for number in numbers]
        await _send_calls(client, calls)
