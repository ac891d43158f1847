"""Concurrent transfers share a request, and each call keeps its own result."""

import json
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace

import httpx
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, build_transfer, run_zledger

from zledger import (
    Client,
    Config,
    Outcome,
    OutcomeUnknownError,
    RefusedError,
    Status,
    UnavailableError,
)
from zledger._coalescing import Coalescer
from zledger._region import Region
from zledger._transport import Call, _Attempts

CALL_COUNT = 3
STATUSES = {"invalid_request": 400, "overloaded": 429, "outcome_unknown": 503, "unavailable": 503}


def run_concurrently(
    monkeypatch: pytest.MonkeyPatch, coalescer: Coalescer, send: Callable[[int], object]
) -> list[object]:
    """Return the result or error of `send` for each index. All calls join one group."""

    def wait_for_all_calls(_seconds: float) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        (group,) = coalescer._groups.values()  # noqa: SLF001
        while len(group.bodies) < CALL_COUNT and time.monotonic() < deadline:
            time.sleep(0.001)

    def run_call(index: int) -> object:
        barrier.wait()
        return send(index)

    barrier = threading.Barrier(CALL_COUNT)
    coalescer._last_thread_id = None  # noqa: SLF001
    waiting_time = SimpleNamespace(monotonic=time.monotonic, sleep=wait_for_all_calls)
    with monkeypatch.context() as patch, ThreadPoolExecutor(CALL_COUNT) as pool:
        patch.setattr("zledger._coalescing.time", waiting_time)
        futures = [pool.submit(run_call, index) for index in range(CALL_COUNT)]
        return [future.exception() or future.result() for future in futures]


@pytest.mark.parametrize(
    ("batch_replies", "expected", "expected_single_count"),
    [
        (["ok"], [bytes] * 3, 0),
        (["no_connection", "ok"], [bytes] * 3, 0),
        (["invalid_request"], [RefusedError, bytes, bytes], 3),
        (["overloaded", "ok"], [RefusedError, bytes, bytes], 3),
        (["outcome_unknown"], [OutcomeUnknownError, bytes, bytes], 3),
        (["reordered"], [OutcomeUnknownError, bytes, bytes], 3),
        (["interrupt"], [OutcomeUnknownError, bytes, bytes], 2),
        (["unavailable"], [RefusedError, bytes, bytes], 3),
        (["no_connection"], [UnavailableError] * 3, 0),
        (["no_reply", "no_connection"], [OutcomeUnknownError] * 3, 0),
    ],
)
def test_result_of_each_call_after_its_batch(
    monkeypatch: pytest.MonkeyPatch,
    batch_replies: list[str],
    expected: list[type],
    expected_single_count: int,
) -> None:
    """The last of `batch_replies` repeats. Alone, the transfer with the id 0 is refused."""
    paths: list[str] = []

    def send_reply(request: httpx.Request) -> httpx.Response:
        document = json.loads(request.content)
        assert (request.headers.get("prefer") == "wait=0") == ("items" in document)
        if "items" in document:
            code = batch_replies[min(len(paths), len(batch_replies) - 1)]
            document = {"results": document["items"][:: -1 if code == "reordered" else 1]}
        else:
            code = "invalid_request" if document["id"] == "0" else "ok"
        paths.append(request.url.path)
        if code == "interrupt":
            raise KeyboardInterrupt
        if code == "no_reply":
            request.extensions["trace"]("http11.send_request_headers.started")
            raise httpx.ReadError(code)
        if code == "no_connection":
            raise httpx.ConnectError(code)
        if code in STATUSES:
            document = {"status": STATUSES[code], "code": code, "detail": ""}
        stream = httpx.ByteStream(json.dumps(document).encode())
        return httpx.Response(STATUSES.get(code, 200), stream=stream)

    def send_transfer(index: int) -> bytes:
        call = Call("sg", "/single", body=b'{"id":"%d"}' % index, is_write=True)
        timeout = 3 if batch_replies[-1] == "no_connection" else TIMEOUT_SECONDS
        reply = coalescer.execute_transfer(call, str(index), timeout)
        assert json.loads(reply) == {"id": str(index)}
        return reply

    region = Region(["https://a.invalid", "https://b.invalid"], 0)
    with httpx.Client(transport=httpx.MockTransport(send_reply)) as http:
        coalescer = Coalescer(lambda *call: _Attempts(http, region, *call).run_until_final())
        results = run_concurrently(monkeypatch, coalescer, send_transfer)
    for result, expected_type in zip(results, expected, strict=True):
        assert isinstance(result, expected_type | KeyboardInterrupt)
    assert paths.count("/single") == expected_single_count


def test_shared_request_gives_each_call_its_receipt_or_conflict(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    payer, payee = cluster.open_account("sg", 1, "10"), cluster.open_account("sg", 1)
    requests = [build_transfer(payer, payee, amount) for amount in ("1", "2", "100")]
    config, receipt_file = Config.load(cluster.directory, "bank-1"), tmp_path / "receipts.jsonl"
    with Client(config, timeout=TIMEOUT_SECONDS, receipt_file=receipt_file) as client:
        client.send_transfer(requests[0].model_copy(update={"amount": Decimal(3)}))
        coalescer = client._coalescer.get_value()  # noqa: SLF001
        conflict, *outcomes = run_concurrently(
            monkeypatch, coalescer, lambda index: client.send_transfer(requests[index])
        )
        settled, rejected = map(client.send_transfer, requests[1:])
        with pytest.raises(RefusedError, match="id_conflict") as single_conflict:
            client.send_transfer(requests[0])
    assert isinstance(conflict, RefusedError)
    assert conflict.problem == single_conflict.value.problem
    assert (settled.status, rejected.status) == (Status.SETTLED, Status.REJECTED)
    assert settled.position.height == rejected.position.height
    for outcome, resent in zip(outcomes, (settled, rejected), strict=True):
        assert isinstance(outcome, Outcome)
        assert (outcome.id, outcome.position) == (resent.id, resent.position)
    assert len(receipt_file.read_bytes().splitlines()) == 5
    run_zledger("audit", "verify-receipt", receipt_file, "--trust-root", config.trust_root)
