"""A slow call while the leader changes or is unreachable. The replicas are scripted."""

import time
from collections.abc import Iterator

import httpx
import pytest

from zledger._region import LEADER_HEADER, Region
from zledger._transport import Call, _Attempts
from zledger._watched_socket import POLL_SECONDS, _current_watcher

SLOW_REPLY_SECONDS = 0.4
REFUSAL = b'{"status": 503, "code": "unavailable", "detail": ""}'


def format_url(name: str) -> str:
    return f"https://{name}.invalid"


class ScriptedRegion:
    """The replicas `a` to `c`, of which `a` has led. A write takes `SLOW_REPLY_SECONDS`."""

    def __init__(self) -> None:
        self.leader, self.write_hosts = "a", ""
        self.faults: dict[str, str] = {}
        self.http = httpx.Client(transport=httpx.MockTransport(self._send_reply))
        self._region = Region([format_url(name) for name in "abc"], 0)
        _Attempts(self.http, self._region, Call("sg", "/"), 5).run_until_final()

    def send_write(self) -> str:
        """Return the hosts of all attempts."""
        self.write_hosts = ""
        call = Call("sg", "/", body=b"{}", is_write=True)
        assert _Attempts(self.http, self._region, call, 20).run_until_final() == b"result"
        return self.write_hosts

    def _send_reply(self, request: httpx.Request) -> httpx.Response:
        fault, status, body = self.faults.get(request.url.host[0]), 200, b"result"
        if request.method == "POST":
            self.write_hosts += request.url.host[0]
        if fault == "closed":
            raise httpx.ConnectError("refused")
        if fault == "paused":
            block_socket(request.extensions["timeout"]["read"])
            raise httpx.ReadTimeout("paused")
        if request.method == "POST" and fault == "unavailable":
            status, body = 503, REFUSAL
        elif request.method == "POST":
            block_socket(SLOW_REPLY_SECONDS)
        headers = {LEADER_HEADER: format_url(self.leader)}
        return httpx.Response(status, headers=headers, stream=httpx.ByteStream(body))


def block_socket(seconds: float) -> None:
    """Call the watcher as a `WatchedSocket` does."""
    watcher, start_time = _current_watcher.get(), time.monotonic()
    while time.monotonic() < start_time + seconds:
        time.sleep(POLL_SECONDS)
        try:
            if watcher:
                watcher(time.monotonic() - start_time)
        except ConnectionAbortedError as error:
            raise httpx.ReadError(str(error)) from error


@pytest.fixture
def region(monkeypatch: pytest.MonkeyPatch) -> Iterator[ScriptedRegion]:
    monkeypatch.setattr("zledger._transport.INITIAL_SILENCE_SECONDS", 600)
    monkeypatch.setattr("zledger._transport.SLOW_FAILURE_SECONDS", 600)
    region = ScriptedRegion()
    yield region
    region.http.close()


@pytest.mark.parametrize("fault", ["closed", "paused"])
@pytest.mark.parametrize("leader", ["b", "c", "unlisted"])
def test_slow_write_succeeds_after_the_leader_has_failed(
    region: ScriptedRegion, fault: str, leader: str
) -> None:
    region.faults["a"], region.leader = fault, leader
    assert region.send_write() in ("ab", "ac", "abc")
    assert region.send_write() == ("b" if leader == "unlisted" else leader)


def test_follower_takes_slow_writes_while_the_leader_is_unreachable(region: ScriptedRegion) -> None:
    region.faults["a"] = "closed"
    assert [region.send_write() for _ in range(3)] == ["ab", "b", "b"]
    del region.faults["a"]
    assert any(region.send_write() == "a" for _ in range(20))


def test_leader_that_answers_only_probes_ends_one_attempt(region: ScriptedRegion) -> None:
    region.faults["a"] = "unavailable"
    assert region.send_write() in ("ab", "abab")
