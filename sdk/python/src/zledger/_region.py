"""The replicas of one region, and the choice among them."""

import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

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
# The interval and the timeout of the background probes of a leader that this client cannot reach.
RECONNECT_INTERVAL_SECONDS = 1.0


@dataclass
class Region:
    """The threads of a client share it. A lost update only costs one forwarded request or probe.

    A follower may name a leader that has ended, or that this client cannot reach. So only a reply
    of the leader itself ends an attempt at another replica.
    """

    urls: Sequence[str]
    preferred_index: int
    leader_index: int | None = None
    """The leader that a reply last named, if `urls` has it."""
    _min_latency_seconds: float | None = None
    _last_success_time: float = 0
    _next_probe_time: float = 0
    _probe_failure_count: int = 0
    _confirmation: tuple[int, float] | None = None
    """The replica that last proved to be the best target, and the time of its reply."""
    _reconnect_times: dict[int, float] = field(default_factory=dict)
    """For each replica whose last connection failed, the time of its next background probe."""

    def report_failure(self, index: int) -> None:
        if self.preferred_index == index:
            self.preferred_index = (index + 1) % len(self.urls)

    def report_unreachable(self, index: int) -> None:
        self._reconnect_times.setdefault(index, 0)

    def report_reply(self, http: httpx.Client, index: int, leader_url: str | None) -> None:
        """Prefer the leader that the replica at `index` names, unless it was unreachable."""
        leader_index = self._record_leader(index, leader_url)
        if leader_index is None:
            return
        reconnect_time, now = self._reconnect_times.get(leader_index), time.monotonic()
        if reconnect_time is None:
            self.preferred_index = leader_index
        elif reconnect_time <= now:
            self._reconnect_times[leader_index] = now + RECONNECT_INTERVAL_SECONDS
            threading.Thread(target=self._reconnect, args=(http, leader_index), daemon=True).start()

    def report_success(self, latency_seconds: float) -> None:
        self._last_success_time = time.monotonic()
        self._min_latency_seconds = min(latency_seconds, self._min_latency_seconds or float("inf"))

    def get_min_latency(self) -> float:
        """Return the lowest latency of a successful attempt in seconds, or an estimate."""
        return self._min_latency_seconds or INITIAL_LATENCY_SECONDS

    def find_other_target(
        self, http: httpx.Client, index: int, blocked_seconds: float, remaining_seconds: float
    ) -> int | None:
        """Return a replica that has proved a better target during the silence of that at `index`.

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
        target_index, reply_time = self._confirmation or (index, 0)
        is_better = target_index != index and reply_time > now - blocked_seconds
        return target_index if is_better else None

    def _ask_for_leader(self, http: httpx.Client, silent_index: int, timeout: float) -> None:
        offset = 1 + self._probe_failure_count % (len(self.urls) - 1)
        asked_index = (silent_index + offset) % len(self.urls)
        was_leader = self.leader_index == silent_index
        leader_url = self._send_probe(http, asked_index, timeout)
        if leader_url is None:
            self._probe_failure_count += 1
        elif leader_url not in self.urls:
            # An added replica leads, which any follower reaches, but a deposed leader may not.
            if was_leader:
                self._confirm_target(asked_index)
        elif (leader_index := self.urls.index(leader_url)) not in (asked_index, silent_index):
            reconnect_time, now = self._reconnect_times.get(leader_index, 0), time.monotonic()
            if reconnect_time <= now and self._send_probe(http, leader_index, timeout) is None:
                self._reconnect_times[leader_index] = now + RECONNECT_INTERVAL_SECONDS

    def _send_probe(self, http: httpx.Client, index: int, timeout: float) -> str | None:
        """Return the URL of the leader that the replica at `index` names, if it replies."""
        try:
            with watch_sockets(None):
                response = http.get(self.urls[index] + "/healthz", timeout=timeout)
        except httpx.TransportError:
            return None
        leader_url: str | None = response.headers.get(LEADER_HEADER)
        self._record_leader(index, leader_url)
        return leader_url

    def _reconnect(self, http: httpx.Client, index: int) -> None:
        # A probe can outlive the call, and then fails in any way if the client is closed.
        with suppress(Exception):
            self._send_probe(http, index, RECONNECT_INTERVAL_SECONDS)

    def _record_leader(self, index: int, leader_url: str | None) -> int | None:
        """Record a reply of the replica at `index`, and return the index of `leader_url`."""
        self._reconnect_times.pop(index, None)
        if leader_url is None:
            return None
        leader_index = self.urls.index(leader_url) if leader_url in self.urls else None
        self.leader_index = leader_index
        if leader_index == index:
            self._confirm_target(index)
        return leader_index

    def _confirm_target(self, index: int) -> None:
        self.preferred_index, self._confirmation = index, (index, time.monotonic())
