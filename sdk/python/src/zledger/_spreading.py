"""Spreads a client's reads of transfers and proofs over a region's followers.

Every replica answers them linearizably, but a follower needs a round trip to its leader. So the
preferred replica gets the reads up to a low rate, and only the excess goes to followers. A follower
that fails is excluded until it has answered a probe. See `journal/client-load.md`.
"""

import random
import threading
import time
from contextlib import suppress
from http import HTTPStatus

import httpx

from ._region import Region

# The preferred replica gets one read in this interval on average, and a burst of one second's.
PREFERRED_INTERVAL_SECONDS = 0.02
PREFERRED_BURST_SECONDS = 1.0
# A linearizable read for every role. A replica without a majority refuses it after 3 s.
PROBE_PATH = "/v1/member-sets"
FOLLOWER_PROBE_TIMEOUT_SECONDS = 1.0
# The time from an exclusion or a probe to the next probe.
PROBE_INTERVAL_SECONDS = 2.0


class ReadBalancer:
    """Selects the replica for each read. A lost update only misplaces one read or probe."""

    def __init__(self, region: Region) -> None:
        self._region = region
        self._refill_time = 0.0
        self._last_index = random.randrange(len(region.urls))
        # For each replica, when to probe it, or `None` while it gets reads.
        self._probe_times: list[float | None] = [0.0] * len(region.urls)

    def reserve_preferred_read(self) -> bool:
        """Return whether the preferred replica's rate allows another read, and count that read."""
        now = time.monotonic()
        if self._refill_time >= now + PREFERRED_BURST_SECONDS:
            return False
        self._refill_time = max(self._refill_time, now) + PREFERRED_INTERVAL_SECONDS
        return True

    def select_follower(self, http: httpx.Client) -> int | None:
        """Return the index of the next follower that gets reads, if there is one."""
        now, replica_count = time.monotonic(), len(self._probe_times)
        for offset in range(1, replica_count + 1):
            index = (self._last_index + offset) % replica_count
            if index in (self._region.preferred_index, self._region.leader_index):
                continue
            probe_time = self._probe_times[index]
            if probe_time is None:
                self._last_index = index
                return index
            if probe_time <= now:
                self.exclude_replica(index)
                threading.Thread(
                    target=self._probe_replica, args=(http, index), daemon=True
                ).start()
        return None

    def exclude_replica(self, index: int) -> None:
        self._probe_times[index] = time.monotonic() + PROBE_INTERVAL_SECONDS

    def _probe_replica(self, http: httpx.Client, index: int) -> None:
        # A probe can outlive the call, and then fails in any way if the client is closed.
        with suppress(Exception):
            url = self._region.urls[index] + PROBE_PATH
            if http.get(url, timeout=FOLLOWER_PROBE_TIMEOUT_SECONDS).status_code == HTTPStatus.OK:
                self._probe_times[index] = None
