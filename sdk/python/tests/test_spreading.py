"""Which replica gets each read. The replies are scripted, and the clock is virtual."""

import json
import threading
from collections.abc import Iterator
from types import SimpleNamespace

import httpx
import pytest

from zledger import RefusedError
from zledger._region import Region
from zledger._spreading import PROBE_INTERVAL_SECONDS, PROBE_PATH, ReadBalancer
from zledger._transport import Call, _Attempts

CODES = {404: "not_found", 429: "overloaded", 503: "unavailable"}
# More than the burst of the preferred replica.
BURST_READ_COUNT = 60


class ScriptedRegion:
    """The leader `a` and the followers `b` and `c`. A status of `None` is a timeout."""

    def __init__(self) -> None:
        self.statuses: dict[str, int | None] = dict.fromkeys("abc", 200)
        self.hosts: list[str] = []
        self.time_seconds = 100.0
        self.http = httpx.Client(transport=httpx.MockTransport(self._send_reply))
        self._region = Region([f"https://{name}.invalid" for name in "abc"], 0)
        self._balancer = ReadBalancer(self._region)

    def send_reads(self, count: int, follower_timeout: float | None = 1) -> str:
        """Return the sorted hosts of all attempts, once the probes have ended."""
        self.hosts.clear()
        earlier_threads = set(threading.enumerate())
        call = Call("sg", "/", follower_timeout=follower_timeout)
        for _ in range(count):
            attempts = _Attempts(self.http, self._region, call, 60)
            body = attempts.read_from_follower(self._balancer) or attempts.run_until_final()
            assert body == b"result"
        for thread in set(threading.enumerate()) - earlier_threads:
            thread.join()
        return "".join(sorted(self.hosts))

    def _send_reply(self, request: httpx.Request) -> httpx.Response:
        if request.url.path != PROBE_PATH:
            self.hosts.append(request.url.host[0])
        if (status := self.statuses[request.url.host[0]]) is None:
            raise httpx.ReadTimeout("paused")
        problem = json.dumps({"status": status, "code": CODES.get(status), "detail": ""}).encode()
        body = problem if status in CODES else b"result"
        return httpx.Response(status, stream=httpx.ByteStream(body))


@pytest.fixture
def region(monkeypatch: pytest.MonkeyPatch) -> Iterator[ScriptedRegion]:
    region = ScriptedRegion()
    virtual_time = SimpleNamespace(monotonic=lambda: region.time_seconds)
    monkeypatch.setattr("zledger._spreading.time", virtual_time)
    with region.http:
        yield region


def test_only_spreadable_reads_above_the_rate_go_to_followers(region: ScriptedRegion) -> None:
    assert region.send_reads(45) == "a" * 45
    region.send_reads(BURST_READ_COUNT)
    assert region.send_reads(4) == "bbcc"
    assert region.send_reads(4, follower_timeout=None) == "aaaa"
    region.time_seconds += 1
    assert region.send_reads(45) == "a" * 45


@pytest.mark.parametrize("status", [None, 429, 503])
def test_failed_follower_is_excluded_until_it_answers_a_probe(
    region: ScriptedRegion, status: int | None
) -> None:
    region.send_reads(BURST_READ_COUNT)
    region.statuses["b"] = status
    assert region.send_reads(4) == "abccc"
    region.time_seconds += PROBE_INTERVAL_SECONDS
    assert "b" not in region.send_reads(BURST_READ_COUNT) + region.send_reads(4)
    region.statuses["b"] = 200
    region.time_seconds += PROBE_INTERVAL_SECONDS
    region.send_reads(BURST_READ_COUNT)
    assert region.send_reads(4) == "bbcc"


def test_not_found_from_a_follower_is_final(region: ScriptedRegion) -> None:
    region.send_reads(BURST_READ_COUNT)
    region.statuses.update(b=404, c=404)
    with pytest.raises(RefusedError, match="not_found"):
        region.send_reads(1)
    assert region.hosts in (["b"], ["c"])
