"""Which error a sequence of replies ends in. The replies are scripted, to reach every rule."""

import json
import threading
import time
from types import SimpleNamespace

import httpx
import pytest

from zledger import OutcomeUnknownError, RefusedError, UnavailableError
from zledger._region import Region
from zledger._transport import Call, _Attempts

STATUSES = {
    "ok": 200,
    "invalid_request": 400,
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
        (["outcome_unknown", "invalid_request"], OutcomeUnknownError),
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


@pytest.mark.parametrize("is_paused", [False, True])
def test_slow_failure_moves_past_the_whole_minority(*, is_paused: bool) -> None:
    hosts, is_done = [], threading.Event()

    def send_reply(request: httpx.Request) -> httpx.Response:
        if request.method == "POST":
            hosts.append(request.url.host[0])
        if request.url.host[0] not in "abc":
            return httpx.Response(200, stream=httpx.ByteStream(b"{}"))
        if request.method == "POST":
            time.sleep(1.1)
        else:
            is_done.wait()
        if is_paused:
            raise httpx.ReadTimeout("paused")
        body = json.dumps({"status": 503, "code": "unavailable", "detail": ""}).encode()
        return httpx.Response(503, stream=httpx.ByteStream(body))

    region = Region([f"https://{name}.invalid" for name in "abcdefg"], 0)
    with httpx.Client(transport=httpx.MockTransport(send_reply)) as http:
        _Attempts(http, region, Call("sg", "/", body=b"", is_write=True), 60).run_until_final()
        is_done.set()
    assert len(hosts) == 2


@pytest.mark.parametrize("reply_seconds", [0.06, 0.3, 0.9])
@pytest.mark.parametrize("first_code", ["unavailable", "outcome_unknown"])
def test_timeout_interrupts_no_attempt_of_a_refused_write(
    monkeypatch: pytest.MonkeyPatch, reply_seconds: float, first_code: str
) -> None:
    clock = [0.0]
    codes: list[str] = []

    def advance_clock(seconds: float) -> None:
        clock[0] += seconds

    def send_reply(request: httpx.Request) -> httpx.Response:
        request.extensions["trace"]("http11.send_request_headers.started")
        read_timeout = request.extensions["timeout"]["read"]
        advance_clock(min(reply_seconds, read_timeout))
        if read_timeout < reply_seconds:
            raise httpx.ReadTimeout("the call's timeout has ended")
        codes.append("unavailable" if codes else first_code)
        body = json.dumps({"status": 503, "code": codes[-1], "detail": ""}).encode()
        return httpx.Response(503, stream=httpx.ByteStream(body))

    virtual_time = SimpleNamespace(monotonic=lambda: clock[0], sleep=advance_clock)
    monkeypatch.setattr("zledger._transport.time", virtual_time)
    expected = UnavailableError if first_code == "unavailable" else OutcomeUnknownError
    region = Region([f"https://{name}.invalid" for name in "abc"], 0)
    with httpx.Client(transport=httpx.MockTransport(send_reply)) as http:
        for timeout in range(3, 60):
            codes.clear()
            clock[0] = 0
            attempts = _Attempts(http, region, Call("sg", "/", body=b"", is_write=True), timeout)
            with pytest.raises(expected):
                attempts.run_until_final()
            assert clock[0] >= timeout - reply_seconds - 1
