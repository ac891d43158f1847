"""Batches that the leader cuts into several blocks."""

import random
from uuid import UUID

from .client import Call, Client
from .history import get_position
from .workload import send_until_answered

# At this rate, the lowest allowed, a part has 50 items. The default rate makes two parts.
PEAK_WRITES_PER_SECOND = 10_000
ITEM_COUNT = 300
CROSS_REGION_INTERVAL = 60
MAX_ATTEMPT_COUNT = 10


def build_large_batch(client: Client, region: str, generator: random.Random) -> Call:
    """Return a batch that moves one cent back and forth, and sometimes to another region."""
    bank = client.banks[region][0]
    other = generator.choice([name for name in client.regions if name != region])
    items = [
        {
            "id": str(UUID(int=generator.getrandbits(128), version=4)),
            "debit_account": f"{region}:{bank}:{4 + index % 2}",
            "credit_account": f"{region}:{bank}:{5 - index % 2}"
            if index % CROSS_REGION_INTERVAL
            else f"{other}:{client.banks[other][0]}:1",
            "amount": "0.01",
            "currency": "EUR",
        }
        for index in range(ITEM_COUNT)
    ]
    path = "/v1/transfers/batch?receipts=shared"
    return Call(f"bank-{bank}", region, path, {"items": items}, "POST")


async def send_until_cut(client: Client, region: str, generator: random.Random) -> None:
    """Send batches until one is in several blocks. A slow commit can merge the parts."""
    for _ in range(MAX_ATTEMPT_COUNT):
        exchange = await send_until_answered(client, build_large_batch(client, region, generator))
        if len({get_position(result).height for result in exchange.reply["results"]}) > 1:
            return
