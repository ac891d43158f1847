"""The replicas of one region, and the choice among them."""

import time
from collections.abc import Sequence
from dataclasses import dataclass

import httpx

from ._watched_socket import watch_sockets

LEADER_HEADER = "zledger-leader"
# Probes start after a silence of this length plus twice the lowest latency.
MIN_PROBE_SILENCE_SECONDS = 0.05
INITIAL_LATENCY_SECONDS = 0.1
# The interval between probes is this fraction of the silence so far.
PROBE_INTERVAL_DIVISOR = 16
# A probe's timeout for each step, as a multiple of the silence that starts probes.
PROBE_TIMEOUT_FACTOR = 4


@dataclass
class Region:
    """The threads of a client share it. A lost update only costs one forwarded request or probe."""

    urls: Sequence[str]
    preferred_index: int
    leader_index: int | None = None
    _min_latency_seconds: float | None = None
    _last_success_time: float = 0
    _next_probe_time: float = 0
    _probe_failure_count: int = 0

    def report_failure(self, index: int) -> None:
        if self.preferred_index == index:
            self.preferred_index = (index + 1) % len(self.urls)

    def report_leader(self, url: str | None) -> None:
        if url in self.urls:
            self.leader_index = self.preferred_index = self.urls.index(url)

    def report_success(self, latency_seconds: float) -> None:
        self._last_success_time = time.monotonic()
        self._min_latency_seconds = min(latency_seconds, self._min_latency_seconds or float("inf"))

    def get_min_latency(self) -> float:
        """Return the lowest latency of a successful attempt in seconds, or an estimate."""
        return self._min_latency_seconds or INITIAL_LATENCY_SECONDS

    def find_other_leader(
        self, http: httpx.Client, index: int, blocked_seconds: float, remaining_seconds: float
    ) -> int | None:
        """Return the leader, if it is not the silent replica at `index`.

        A paused leader is replaced long before a request may time out. So while a replica is
        silent, another is asked who leads. A slow replica costs only those probes.
        """
        latency_seconds = self.get_min_latency()
        threshold_seconds, now = MIN_PROBE_SILENCE_SECONDS + 2 * latency_seconds, time.monotonic()
        if blocked_seconds < threshold_seconds or len(self.urls) == 1:
            return None
        silence_seconds = min(blocked_seconds, now - self._last_success_time)
        if silence_seconds >= threshold_seconds and now >= self._next_probe_time:
            timeout = max(min(PROBE_TIMEOUT_FACTOR * threshold_seconds, remaining_seconds), 1e-3)
            self._next_probe_time = now + timeout
            self._ask_for_leader(http, index, timeout)
            self._next_probe_time = time.monotonic() + silence_seconds / PROBE_INTERVAL_DIVISOR
        return self.leader_index if self.leader_index != index else None

    def _ask_for_leader(self, http: httpx.Client, silent_index: int, timeout: float) -> None:
        offset = 1 + self._probe_failure_count % (len(self.urls) - 1)
        url = self.urls[(silent_index + offset) % len(self.urls)]
        try:
            with watch_sockets(None):
                leader_url = http.get(url + "/healthz", timeout=timeout).headers.get(LEADER_HEADER)
        except httpx.TransportError:
            self._probe_failure_count += 1
            return
        if leader_url != self.urls[silent_index]:
            self.report_leader(leader_url)
