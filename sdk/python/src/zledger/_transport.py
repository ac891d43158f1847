"""One call: attempts of the same bytes against a region's replicas until a reply is final."""

import queue
import random
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus

import httpx
from pydantic import ValidationError

from ._process_local import ProcessLocal
from ._region import LEADER_HEADER, Region
from ._spreading import PROBE_PATH, ReadBalancer
from ._watched_socket import WatchedSocket, Watcher, watch_sockets
from .config import Config
from .errors import OutcomeUnknownError, RefusedError, UnavailableError, ZledgerError
from .models import Problem

# A replica that is silent for this long is left. It doubles each time, so a slow request finishes.
INITIAL_SILENCE_SECONDS = 2.0
# After one such silence, a body gets the time that it takes on a link of 256 kbit/s.
MIN_UPLOAD_BYTES_PER_SECOND = 32_000
# A larger body is too costly to resend only because a follower is slow to forward it.
MAX_SMALL_BODY_BYTES = 4096
MIN_BACKOFF_SECONDS = 0.002
MAX_BACKOFF_SECONDS = 0.5
DEFAULT_RETRY_AFTER_SECONDS = 1
# After a failure that took this long, a probe of the other replicas selects the next one. Trying
# them in sequence could spend the whole timeout on a minority.
SLOW_FAILURE_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 4.0
# The most by which a refusal is expected to take longer than the previous one.
MAX_REFUSAL_MARGIN_SECONDS = 1.0
NO_EFFECT_CODES = ("unavailable", "request_timeout")


@dataclass(frozen=True)
class Call:
    """A request. It is a GET if it has no `body`."""

    region: str
    path: str
    query: Mapping[str, str | int | None] = field(default_factory=dict)
    body: bytes | None = None
    content_type: str = "application/json"
    is_write: bool = False
    wait_seconds: float = 0
    """How long the server may deliberately wait before it replies."""
    is_coalesced: bool = False
    """Whether it carries the transfers of several calls. The replica then refuses it instead of
    delaying it, and every error reply is final, because that may concern only one transfer."""
    may_have_applied: bool = False
    """Whether an earlier request with the same write may have taken effect."""
    elapsed_seconds: float = 0
    """The part of the timeout that has passed before the first attempt."""
    follower_timeout: float | None = None
    """If set, a follower may get this read first, for these seconds beyond the latency."""
    prefers_follower: bool = False
    """Whether a follower gets it first at any rate of reads."""


class Transport:
    """Keeps connections for each process, and prefers each region's leader."""

    def __init__(self, config: Config) -> None:
        self._regions = {
            name: Region(urls, random.randrange(len(urls))) for name, urls in config.regions.items()
        }
        self._balancers = {name: ReadBalancer(region) for name, region in self._regions.items()}
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=64)
        context = config.create_ssl_context()
        context.sslsocket_class = WatchedSocket
        self._http = ProcessLocal(
            lambda: httpx.Client(verify=context, limits=limits, trust_env=False)
        )

    def close(self) -> None:
        self._http.get_value().close()

    def execute_call(self, call: Call, timeout: float) -> bytes:
        """Return the body of the first successful reply within `timeout` seconds."""
        if call.region not in self._regions:
            raise ValueError(f"unknown region {call.region!r}; expected {list(self._regions)}")
        http, region = self._http.get_value(), self._regions[call.region]
        attempts = _Attempts(http, region, call, timeout)
        body = attempts.read_from_follower(self._balancers[call.region])
        return attempts.run_until_final() if body is None else body


class _Attempts:
    def __init__(self, http: httpx.Client, region: Region, call: Call, timeout: float) -> None:
        self._http, self._region, self._call, self._timeout = http, region, call, timeout
        self._start_time = self._attempt_time = time.monotonic()
        self._silence_seconds = INITIAL_SILENCE_SECONDS + call.wait_seconds
        self._is_sent = False
        self._may_have_applied = call.may_have_applied
        self._failure_count = 0
        self._refusal_seconds: float | None = None
        self._abort_target_indexes: set[int] = set()
        self._last_failure = "no attempt was made"

    def read_from_follower(self, balancer: ReadBalancer) -> bytes | None:
        """Make at most one attempt at a follower. Return `None` if the call must continue."""
        follower_timeout = self._call.follower_timeout
        if follower_timeout is None:
            return None
        if not self._call.prefers_follower and balancer.reserve_preferred_read():
            return None
        if (index := balancer.select_follower(self._http)) is None:
            return None
        silence_seconds = min(
            follower_timeout + 2 * self._region.get_min_latency(),
            self._timeout / len(self._region.urls),
        )
        with suppress(httpx.TransportError, ValidationError):
            response, body = self._send_request(self._region.urls[index], silence_seconds)
            if response.status_code == HTTPStatus.OK:
                return body
            if response.status_code == HTTPStatus.NOT_FOUND:
                raise RefusedError(Problem.model_validate_json(body))
        balancer.exclude_replica(index)
        return None

    def run_until_final(self) -> bytes:
        while self._get_remaining_seconds() > self._get_reserved_seconds():
            self._attempt_time = time.monotonic()
            result = self._run_attempt(self._region.preferred_index)
            if isinstance(result, bytes):
                return result
            time.sleep(max(0, min(result, self._get_remaining_seconds())))
        cause = f"timed out after {self._timeout} s; last failure: {self._last_failure}"
        raise self._select_error(UnavailableError(cause))

    def _get_reserved_seconds(self) -> float:
        """Return the time before the timeout in which no attempt starts.

        An attempt that the timeout interrupts has an unknown outcome. So a write that a whole
        majority has failed without effect starts none whose refusal would come too late.
        """
        is_definite = self._call.is_write and not self._may_have_applied
        has_majority_failed = self._failure_count > len(self._region.urls) // 2
        if self._refusal_seconds is None or not (is_definite and has_majority_failed):
            return 0
        return self._refusal_seconds + min(self._timeout / 10, MAX_REFUSAL_MARGIN_SECONDS)

    def _run_attempt(self, index: int) -> bytes | float:
        """Return the reply's body, or the seconds to wait before the next attempt."""
        url, attempt_time = self._region.urls[index], time.monotonic()
        try:
            with watch_sockets(self._create_watcher(index)):
                response, body = self._send_request(url, self._silence_seconds)
        except httpx.TransportError as error:
            self._region.report_unreachable(index)
            if isinstance(error, httpx.TimeoutException):
                upload_seconds = len(self._call.body or b"") / MIN_UPLOAD_BYTES_PER_SECOND
                self._silence_seconds = 2 * self._silence_seconds + upload_seconds
            return self._record_failure(index, repr(error), may_have_applied=self._is_sent)
        if not response.is_server_error:
            self._region.report_reply(self._http, index, response.headers.get(LEADER_HEADER))
        if response.status_code == HTTPStatus.OK:
            self._region.report_success(time.monotonic() - attempt_time)
            return body
        try:
            problem = Problem.model_validate_json(body)
        except ValidationError:
            cause = f"HTTP {response.status_code} without a problem document"
            return self._record_failure(index, cause, may_have_applied=True)
        delay = self._handle_problem(index, problem, response.headers.get("retry-after", ""))
        if self._call.is_coalesced:
            raise self._select_error(RefusedError(problem))
        return delay

    def _create_watcher(self, index: int) -> Watcher | None:
        """Return a callback that ends an attempt at `index` once another replica leads."""

        def check_leader(blocked_seconds: float) -> None:
            target_index = self._region.find_other_target(
                self._http,
                index,
                blocked_seconds - self._call.wait_seconds,
                self._get_remaining_seconds(),
            )
            # Each target ends one attempt at most, so that the call finishes if that target fails.
            if target_index is not None and target_index not in self._abort_target_indexes:
                self._abort_target_indexes.add(target_index)
                raise ConnectionAbortedError(f"silent while replica {target_index} replies")

        is_small = len(self._call.body or b"") <= MAX_SMALL_BODY_BYTES
        return check_leader if is_small or self._region.leader_index == index else None

    def _handle_problem(self, index: int, problem: Problem, retry_after: str) -> float:
        if problem.code in NO_EFFECT_CODES:
            self._refusal_seconds = time.monotonic() - self._attempt_time
            return self._record_failure(index, str(problem), may_have_applied=False)
        if problem.status == HTTPStatus.TOO_MANY_REQUESTS:
            seconds = int(retry_after) if retry_after.isdecimal() else DEFAULT_RETRY_AFTER_SECONDS
            delay = seconds * random.uniform(1, 1.25)
            if delay < self._get_remaining_seconds():
                self._last_failure = str(problem)
                return delay
        is_server_error = problem.status >= HTTPStatus.INTERNAL_SERVER_ERROR
        if is_server_error and self._call.is_write and problem.code != "channel_stopped":
            return self._record_failure(index, str(problem), may_have_applied=True)
        # A refusal describes only its own attempt. Only a conflict shows that none can apply.
        if problem.code == "id_conflict":
            raise RefusedError(problem)
        raise self._select_error(RefusedError(problem))

    def _record_failure(self, index: int, cause: str, *, may_have_applied: bool) -> float:
        """Back off in proportion to the time spent, so that retries add little to an outage."""
        self._region.report_failure(index)
        self._may_have_applied |= may_have_applied
        self._failure_count += 1
        self._last_failure = f"{self._region.urls[index]}: {cause}"
        if time.monotonic() - self._attempt_time >= SLOW_FAILURE_SECONDS:
            self._probe_other_replicas(index)
        backoff = (time.monotonic() - self._start_time) / 8
        return min(max(backoff, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS) * random.uniform(0.5, 1)

    def _probe_other_replicas(self, failed_index: int) -> None:
        """Prefer the first replica that serves a read, or else one that replies at all."""
        indexes = [index for index in range(len(self._region.urls)) if index != failed_index]
        timeout = min(PROBE_TIMEOUT_SECONDS, self._get_remaining_seconds())
        if len(indexes) <= 1 or timeout <= 0:
            return
        replies: queue.SimpleQueue[tuple[int, httpx.Response | None]] = queue.SimpleQueue()

        def send_probe(index: int) -> None:
            response = None
            # A probe can outlive the call, and then fails in any way if the client is closed.
            with suppress(Exception):
                response = self._http.get(self._region.urls[index] + PROBE_PATH, timeout=timeout)
            replies.put((index, response))

        deadline = time.monotonic() + timeout
        for index in indexes:
            threading.Thread(target=send_probe, args=(index,), daemon=True).start()
        with suppress(queue.Empty):
            for _ in indexes:
                index, response = replies.get(timeout=max(0, deadline - time.monotonic()))
                if response is not None:
                    self._region.preferred_index = index
                    if not response.is_server_error:
                        return

    def _select_error(self, definite_error: ZledgerError) -> ZledgerError:
        if self._call.is_write and self._may_have_applied:
            return OutcomeUnknownError(f"resend with the same id: {definite_error}")
        return definite_error

    def _send_request(self, url: str, silence_seconds: float) -> tuple[httpx.Response, bytes]:
        # httpx times each step separately, so every step gets only what remains of the call's time.
        timeouts: dict[str, float] = {}

        def start_step(name: str = "", _details: object = None) -> None:
            self._is_sent |= name.endswith("send_request_headers.started")
            seconds = min(silence_seconds, self._get_remaining_seconds())
            timeouts.update(dict.fromkeys(("pool", "connect", "write", "read"), max(seconds, 1e-3)))

        self._is_sent, call = False, self._call
        headers = {} if call.body is None else {"content-type": call.content_type}
        if call.is_coalesced:
            headers["prefer"] = "wait=0"
        start_step()
        with self._http.stream(
            "GET" if call.body is None else "POST",
            url + call.path,
            params={name: value for name, value in call.query.items() if value is not None},
            content=call.body,
            headers=headers,
            extensions={"timeout": timeouts, "trace": start_step},
        ) as response:
            chunks = []
            for chunk in response.iter_raw():
                if self._get_remaining_seconds() <= 0:
                    raise httpx.ReadTimeout("the reply is incomplete")
                chunks.append(chunk)
        return response, b"".join(chunks)

    def _get_remaining_seconds(self) -> float:
        return self._start_time + self._timeout - self._call.elapsed_seconds - time.monotonic()
