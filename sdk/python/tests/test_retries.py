"""Which error a sequence of replies ends in. The replies are scripted, to reach every rule."""

import json

import httpx
import pytest

from zledger import OutcomeUnknownError, RefusedError, UnavailableError
from zledger._region import Region
from zledger._transport import Call, _Attempts

STATUSES = {
    "ok": 200,
    "forbidden": 403,
    "id_conflict": 409,
    "overloaded": 429,
    "internal_error": 500,
    "channel_stopped": 503,
    "outcome_unknown": 503,
    "unavailable": 503,
}


def run_call(codes: list[str], *, is_write: bool = True, retry_after: int = 0) -> list[str]:
    """Reply with `codes`, of which the last repeats, and return the host of each attempt."""
    hosts: list[str] = []

    def send_reply(request: httpx.Request) -> httpx.Response:
        assert request.content == b"same"
        code = codes[min(len(hosts), len(codes) - 1)]
        hosts.append(request.url.host)
        body = json.dumps({"status": STATUSES[code], "code": code, "detail": ""}).encode()
        headers = {"retry-after": str(retry_after)}
        return httpx.Response(STATUSES[code], headers=headers, stream=httpx.ByteStream(body))

    region = Region(["https://a.invalid", "https://b.invalid"], 0)
    call = Call("sg", "/", body=b"same", is_write=is_write)
    timeout = 60 if codes[-1] == "ok" else 1
    with httpx.Client(transport=httpx.MockTransport(send_reply)) as http:
        _Attempts(http, region, call, timeout).run_until_final()
    return hosts


def test_failure_moves_to_the_next_replica_and_overload_does_not() -> None:
    hosts = run_call(["unavailable", "overloaded", "outcome_unknown", "internal_error", "ok"])
    assert [host[0] for host in hosts] == ["a", "b", "b", "a", "b"]


@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        (["unavailable"], UnavailableError),
        (["overloaded"], RefusedError),
        (["channel_stopped"], RefusedError),
        (["outcome_unknown", "unavailable"], OutcomeUnknownError),
        (["outcome_unknown", "overloaded"], OutcomeUnknownError),
        (["outcome_unknown", "channel_stopped"], OutcomeUnknownError),
        (["internal_error", "forbidden"], OutcomeUnknownError),
        (["outcome_unknown", "id_conflict"], RefusedError),
    ],
)
def test_only_a_conflict_resolves_an_unknown_outcome(
    codes: list[str], expected: type[Exception]
) -> None:
    with pytest.raises(expected):
        run_call(codes, retry_after=100)


def test_read_does_not_retry_an_internal_error() -> None:
    with pytest.raises(RefusedError, match="internal_error"):
        run_call(["internal_error", "ok"], is_write=False)
