"""Follows feeds and pulls statements, with each request to a random replica."""

import asyncio
import json
import random
from collections.abc import Callable
from datetime import UTC, datetime
from urllib.parse import urlencode

from .client import Call, Client
from .history import get_owner, get_region
from .record import Exchange, Json

STATEMENT_FORMATS = ("json", "ndjson", "csv", "camt053")
# A following stream lasts a minute, so the reader always breaks it off.
FEED_TIMEOUT_SECONDS = 1.5
OPERATIONS_PER_FEED_READ = 20


def list_feed_events(exchange: Exchange) -> list[Json]:
    """Return the events of a page, or of the complete lines of a stream."""
    if isinstance(exchange.reply, dict):
        return list(exchange.reply["events"])
    return [json.loads(line) for line in exchange.reply.split("\n")[:-1]]


def build_statement_call(
    client: Client, account: str, period: int, format_name: str, **query: int
) -> Call:
    """Return the request for `period`, which counts `client.period_seconds` from 1970."""
    start, end = (
        datetime.fromtimestamp(index * client.period_seconds, UTC).isoformat()
        for index in (period, period + 1)
    )
    parameters = urlencode({"from": start, "to": end, "format": format_name} | query)
    return Call(
        get_owner(account), get_region(account), f"/v1/accounts/{account}/statement?{parameters}"
    )


def get_current_period(client: Client) -> int:
    """Return the number of the period that contains the present."""
    return int(datetime.now(UTC).timestamp()) // client.period_seconds


async def follow_feed(
    client: Client, region: str, bank: int, rate: float, is_stopped: Callable[[], bool]
) -> None:
    """Resume from the last cursor in turn as a page, a stream or a following stream."""
    generator, cursor = random.Random(f"feed {bank} {client.record.seed}"), ""
    while not is_stopped():
        query = generator.choice(
            ("limit=3", "limit=50", "format=json", "format=ndjson", "format=ndjson&follow=true")
        )
        call = Call(f"bank-{bank}", region, f"/v1/events?cursor={cursor}&{query}")
        replica = client.draw_replica(region, generator)
        exchange = await client.send_call(call, replica, FEED_TIMEOUT_SECONDS)
        if exchange.status == 200 and isinstance(exchange.reply, dict):
            cursor = exchange.reply["next_cursor"]
        elif exchange.status == 200 and (events := list_feed_events(exchange)):
            cursor = events[-1]["cursor"]
        await asyncio.sleep(generator.uniform(0, 2 * OPERATIONS_PER_FEED_READ / rate))


async def pull_statement(client: Client, account: str, generator: random.Random) -> None:
    """Read the statement of the current period or a recent one."""
    period = get_current_period(client) - generator.randrange(3)
    format_name = generator.choice(STATEMENT_FORMATS)
    query = {"limit": generator.choice((20, 1_000))} if format_name == "json" else {}
    call = build_statement_call(client, account, period, format_name, **query)
    while True:
        exchange = await client.send_call(call, client.draw_replica(call.region, generator))
        if exchange.status != 200 or format_name != "json" or "next_cursor" not in exchange.reply:
            return
        parameters = urlencode(query | {"cursor": exchange.reply["next_cursor"]})
        call = Call(call.credential, call.region, f"{call.path.partition('?')[0]}?{parameters}")
