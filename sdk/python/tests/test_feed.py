"""Feed events have the interface of the other replies, and a stream's heartbeat is optional."""

import json
import pickle
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from uuid import uuid4

import httpx
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, build_transfer

from zledger import Config, FeedEvent, InvalidReplyError
from zledger.feed import DECODED_EVENT_COUNT, parse_feed_page


@contextmanager
def open_feed(cluster: LocalCluster, query: str) -> Iterator[httpx.Response]:
    config = Config.load(cluster.directory, "bank-2")
    url, context = f"{config.regions['sg'][0]}/v1/events?{query}", config.create_ssl_context()
    cluster.wait_for_leader("sg")
    with httpx.stream("GET", url, verify=context, trust_env=False, timeout=TIMEOUT_SECONDS) as it:
        yield it


def test_event_has_every_field_of_the_reply(cluster: LocalCluster) -> None:
    bank, uetr = cluster.create_client("bank-2"), uuid4()
    payer, payee = cluster.open_account("sg", 2, "500"), cluster.open_account("sg", 1)
    cursor = list(bank.iterate_events("sg"))[-1].cursor
    outcome = bank.send_transfer(build_transfer(payer, payee, "0.10"))
    message = (Path(__file__).parents[3] / "examples" / "pacs.008.xml").read_text()
    message = message.replace("sg:1:1001", payer).replace("fra:17:3003", payee)
    message = message.replace("7c9e6679-7425-40de-944b-e07fc1f90ae7", str(uetr))
    bank.submit_iso20022("sg", message.encode())

    transfer, payment = events = list(bank.iterate_events("sg", cursor))
    assert (transfer.position, transfer.iso20022) == (outcome.position, None)
    assert payment.iso20022
    assert payment.iso20022.uetr == uetr
    with open_feed(cluster, f"cursor={cursor}&format=ndjson") as response:
        lines = list(response.iter_lines())
    for event, line in zip(events, lines, strict=True):
        fields = event.model_dump(mode="json", exclude_none=True, exclude_unset=True)
        assert fields == json.loads(line) | {"time": fields["time"]}
        assert {event} == {
            FeedEvent.model_validate_json(line),
            FeedEvent.model_validate_json(event.model_dump_json()),
            FeedEvent.model_validate(event.model_dump()),
            pickle.loads(pickle.dumps(event)),  # noqa: S301
        }


@pytest.mark.parametrize(
    "body",
    [
        b"{",
        b'{"events": [{}]}',
        b'{"events": [{}], "next_cursor": "", "has_more": false}',
        b'{"next_cursor": "\xff"}',
    ],
)
def test_malformed_page_is_an_invalid_reply(body: bytes) -> None:
    with pytest.raises(InvalidReplyError):
        list(parse_feed_page(body).decode_events())


def test_page_is_decoded_in_several_parts_without_a_gap(cluster: LocalCluster) -> None:
    bank, payer = cluster.create_client("bank-2"), cluster.open_account("sg", 2, "1000")
    payee, cursor = cluster.open_account("sg", 1), list(bank.iterate_events("sg"))[-1].cursor
    requests = [build_transfer(payer, payee, "1") for _ in range(2 * DECODED_EVENT_COUNT + 1)]
    bank.send_transfers(requests)
    assert [it.id for it in bank.iterate_events("sg", cursor)] == [it.id for it in requests]


def test_only_a_stream_with_heartbeat_has_empty_lines(cluster: LocalCluster) -> None:
    cluster.open_account("sg", 2, "1")
    cursor = list(cluster.create_client("bank-2").iterate_events("sg"))[-1].cursor
    query = f"cursor={cursor}&format=ndjson&follow=true"
    with open_feed(cluster, query) as plain, open_feed(cluster, f"{query}&heartbeat=1") as response:
        lines = response.iter_lines()
        assert [next(lines), next(lines)] == ["", ""]
        account = cluster.open_account("sg", 2, "1")
        assert json.loads(next(filter(None, lines)))["account"] == account
        assert next(lines) == ""
        assert json.loads(next(plain.iter_lines()))["account"] == account


@pytest.mark.parametrize("query", ["heartbeat=1", "format=ndjson&follow=true&heartbeat=0"])
def test_heartbeat_needs_follow_and_a_valid_interval(cluster: LocalCluster, query: str) -> None:
    with open_feed(cluster, query) as response:
        assert (response.status_code, json.loads(response.read())["field"]) == (400, "heartbeat")
