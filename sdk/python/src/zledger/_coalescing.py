"""Sends the transfers of concurrent calls as one batch request.

The first call opens a group, and closes it as soon as the threads that were ready have run. No call
waits for a timer or for another request's reply. The batch fails over while no replica answers.
After any error reply, each call continues alone with the rest of its timeout, and so gets its own
error and its own `Retry-After`. See `journal/client-load.md`.
"""

import json
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from ._transport import Call
from .errors import OutcomeUnknownError, RefusedError, UnavailableError, ZledgerError
from .models import FailedItem

# A replica parses this many items without a change of thread, and queues them as a small write.
MAX_ITEM_COUNT = 32
# A larger transfer is sent alone.
MAX_ITEM_BYTES = 512
# How long calls are sent alone after a batch has failed. A replica penalizes refused batches.
SUSPENSION_SECONDS = 1.0

GroupKey = tuple[str, float]
"""The region and the timeout."""


@dataclass
class _Group:
    """Calls that share a batch. The thread that opened it sends the batch."""

    bodies: dict[str, bytes] = field(default_factory=dict)
    """By transfer id."""
    results: dict[str, bytes | ZledgerError] = field(default_factory=dict)
    """By transfer id. A call without a result continues alone."""
    may_have_applied: bool = False
    has_ended: threading.Event = field(default_factory=threading.Event)


class Coalescer:
    """The open groups of one process."""

    def __init__(self, execute_call: Callable[[Call, float], bytes]) -> None:
        self._execute_call = execute_call
        self._lock = threading.Lock()
        self._groups: dict[GroupKey, _Group] = {}
        self._suspension_ends: dict[str, float] = {}
        self._last_thread_id: int | None = None

    def execute_transfer(self, call: Call, transfer_id: str, timeout: float) -> bytes:
        """Return the reply to `call`, which sends the transfer `transfer_id`."""
        start_time, body, key = time.monotonic(), call.body or b"", (call.region, timeout)
        # A thread that made the previous call too is probably the only one, and need not yield.
        is_only_thread = self._last_thread_id == threading.get_ident()
        self._last_thread_id = threading.get_ident()
        is_suspended = start_time < self._suspension_ends.get(call.region, 0)
        if is_only_thread or is_suspended or len(body) > MAX_ITEM_BYTES:
            return self._execute_call(call, timeout)
        new_group = _Group()
        try:
            group = self._join_group(key, new_group, transfer_id, body)
            if group is new_group:
                self._close_group(key, group)
                self._send_group(group, call.region, start_time + timeout)
        finally:
            # After an interrupt too, so that no other thread waits for this one.
            new_group.has_ended.set()
        group.has_ended.wait()
        result = group.results.get(transfer_id)
        if isinstance(result, ZledgerError):
            raise result
        if result is not None:
            return result
        seconds = time.monotonic() - start_time
        call = replace(call, may_have_applied=group.may_have_applied, elapsed_seconds=seconds)
        return self._execute_call(call, timeout)

    def _join_group(
        self, key: GroupKey, new_group: _Group, transfer_id: str, body: bytes
    ) -> _Group:
        with self._lock:
            group = self._groups.get(key)
            if (
                group is None
                or group.has_ended.is_set()
                or len(group.bodies) >= MAX_ITEM_COUNT
                or transfer_id in group.bodies
            ):
                group = self._groups[key] = new_group
            group.bodies[transfer_id] = body
            return group

    def _close_group(self, key: GroupKey, group: _Group) -> None:
        """Release the interpreter's lock for as long as that lets other threads join."""
        item_count = 0
        while item_count < len(group.bodies) < MAX_ITEM_COUNT:
            item_count = len(group.bodies)
            time.sleep(0)
        with self._lock:
            if self._groups.get(key) is group:
                del self._groups[key]

    def _send_group(self, group: _Group, region: str, deadline: float) -> None:
        if len(group.bodies) == 1:
            return
        # Without `receipts=shared`, each outcome has its own receipt, as in a single reply.
        body = b'{"items":[%b]}' % b",".join(group.bodies.values())
        call = Call(region, "/v1/transfers/batch", body=body, is_write=True, is_coalesced=True)
        group.may_have_applied = True
        try:
            reply = self._execute_call(call, deadline - time.monotonic())
            group.results = _split_reply(reply, list(group.bodies))
        except (RefusedError, UnavailableError, OutcomeUnknownError) as error:
            self._suspension_ends[region] = time.monotonic() + SUSPENSION_SECONDS
            group.may_have_applied = isinstance(error, OutcomeUnknownError)
            # An error reply can be about another item, so only a timeout is a call's result.
            if not isinstance(error, RefusedError) and time.monotonic() >= deadline:
                group.results = {it: type(error)(*error.args) for it in group.bodies}


def _split_reply(reply: bytes, transfer_ids: list[str]) -> dict[str, bytes | ZledgerError]:
    """Return for each id what its single request would have got."""
    results: dict[str, bytes | ZledgerError] = {}
    try:
        for transfer_id, item in zip(transfer_ids, json.loads(reply)["results"], strict=True):
            if item["id"] != transfer_id:
                raise OutcomeUnknownError(f"the result for {transfer_id} has the id {item['id']}")
            if "error" in item:
                results[transfer_id] = RefusedError(FailedItem.model_validate(item).error)
            else:
                results[transfer_id] = json.dumps(item, separators=(",", ":")).encode()
    except (KeyError, TypeError, ValueError) as error:
        raise OutcomeUnknownError(f"cannot decode the reply to a batch: {error!r}") from error
    return results
