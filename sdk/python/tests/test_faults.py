"""Retries, timeouts and unknown outcomes while replicas fail."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from local_cluster import LocalCluster, build_transfer, run_zledger, wait_until

from zledger import Client, Config, Outcome, OutcomeUnknownError, Status, UnavailableError
from zledger._transport import Call, Transport


def test_no_request_fails_while_leaders_are_killed_and_paused(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    payer, payee = cluster.open_account("sg", 1, "100000000"), cluster.open_account("sg", 1)
    receipt_path = tmp_path / "receipts.jsonl"
    bank, is_done = cluster.create_client("bank-1", receipt_path), threading.Event()
    outcomes: list[object] = []

    def send_load(batch_size: int) -> None:
        while not is_done.is_set():
            requests = [build_transfer(payer, payee, "1") for _ in range(batch_size)]
            outcomes.extend([bank.send_transfer(requests[0]), *bank.send_transfers(requests)[1:]])
            acknowledged_count = len(outcomes)
            assert bank.get_account(payee).available >= acknowledged_count

    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(send_load, batch_size) for batch_size in (1, 2, 5, 20)]

        def wait_for_progress() -> None:
            target = len(outcomes) + 100
            wait_until(
                "transfers settle",
                lambda: len(outcomes) >= target or any(worker.done() for worker in workers),
            )

        try:
            for start, end in [("kill", "restart")] * 3 + [("pause", "resume")]:
                leader = cluster.wait_for_leader("sg")
                wait_for_progress()
                with cluster.inject_fault(start, end, "sg", leader):
                    wait_for_progress()
        finally:
            is_done.set()
        for worker in workers:
            worker.result()

    assert all(isinstance(it, Outcome) and it.status is Status.SETTLED for it in outcomes)
    assert bank.get_account(payee).available == len(outcomes)
    trust_root = cluster.directory / "trust-root.json"
    verdict = run_zledger("audit", "verify-receipt", receipt_path, "--trust-root", trust_root)
    assert verdict.count(": settled in sg") >= len(outcomes)


def test_timeout_after_sending_is_unknown_and_a_resend_pays_once(cluster: LocalCluster) -> None:
    payer, payee = cluster.open_account("sg", 1, "10"), cluster.open_account("sg", 1)
    bank, request = cluster.create_client("bank-1"), build_transfer(payer, payee, "1")
    leader = cluster.wait_for_leader("sg")
    with (
        Client(cluster.load_pinned_config("bank-1", "sg", leader)) as pinned,
        ExitStack() as faults,
    ):
        pinned.get_account(payer)
        faults.enter_context(cluster.inject_fault("pause", "resume", "sg", leader))
        start_time = time.monotonic()
        with pytest.raises(OutcomeUnknownError, match=r"timed out after 0\.3 s"):
            pinned.with_timeout(0.3).send_transfer(request)
        assert 0.3 <= time.monotonic() - start_time < 2
    assert bank.send_transfer(request).status is Status.SETTLED
    assert bank.get_account(payee).available == 1


def test_write_that_reached_no_replica_is_unavailable(cluster: LocalCluster) -> None:
    cluster.wait_for_leader("sg")
    with (
        Client(cluster.load_pinned_config("bank-1", "sg", 0), timeout=0.3) as pinned,
        cluster.inject_fault("kill", "restart", "sg", 0),
        pytest.raises(UnavailableError, match="ConnectError"),
    ):
        pinned.send_transfer(build_transfer("sg:1:1", "sg:1:2", "1"))


def test_region_that_has_long_had_no_leader_refuses_definitely(cluster: LocalCluster) -> None:
    payer, payee = cluster.open_account("sg", 1, "10"), cluster.open_account("sg", 1)
    bank, survivor = cluster.create_client("bank-1"), cluster.wait_for_leader("sg")
    config = cluster.load_pinned_config("bank-1", "sg", survivor)
    with Client(config) as pinned, ExitStack() as faults:
        for index, _ in enumerate(Config.load(cluster.directory, "bank-1").regions["sg"]):
            if index != survivor:
                faults.enter_context(cluster.inject_fault("kill", "restart", "sg", index))

        def has_no_leader() -> bool:
            status = json.loads(run_zledger("status", "--json", "--cluster", cluster.directory))
            return status["summaries"]["sg"]["leader"] is None

        wait_until("the leader steps down", has_no_leader)
        # The read lasts longer than a replica waits for an election.
        with pytest.raises(UnavailableError):
            pinned.with_timeout(4).get_account(payer)
        with pytest.raises(UnavailableError):
            bank.with_timeout(10).send_transfer(build_transfer(payer, payee, "1"))
    cluster.wait_for_leader("sg")
    assert bank.get_account(payee).available == 0


def test_receipts_are_verified_across_a_key_rotation(cluster: LocalCluster, tmp_path: Path) -> None:
    payer, payee = cluster.open_account("fra", 3, "10"), cluster.open_account("fra", 3)
    receipt_path = tmp_path / "receipts.jsonl"
    bank = cluster.create_client("bank-3", receipt_path)
    bank.send_transfer(build_transfer(payer, payee, "1"))
    run_zledger("admin", "--cluster", cluster.directory, "rotate-key", "fra", "--timeout=60")
    assert bank.send_transfer(build_transfer(payer, payee, "1")).status is Status.SETTLED

    [sets_path] = tmp_path.glob("receipts.jsonl.member-sets-fra-*.json")
    trust_options = [
        "--trust-root",
        cluster.directory / "trust-root.json",
        "--member-sets",
        sets_path,
    ]
    verdict = run_zledger("audit", "verify-receipt", receipt_path, *map(str, trust_options))
    assert "verified results: 2;" in verdict


def test_keys_that_another_region_reports_are_saved(cluster: LocalCluster, tmp_path: Path) -> None:
    receipt_path = tmp_path / "receipts.jsonl"
    bank = cluster.create_client("bank-3", receipt_path)

    def list_sets(region: str) -> set[str]:
        output = run_zledger("admin", "--cluster", cluster.directory, "members", region, "--json")
        return set(json.loads(output)["sets"])

    bank.open_account("fra:3:900001", "EUR")
    run_zledger("admin", "--cluster", cluster.directory, "rotate-key", "fra", "--timeout=60")
    wait_until("sg knows the sets of fra", lambda: list_sets("sg") >= list_sets("fra"))
    bank.open_account("sg:3:900001", "EUR")
    bank.open_account("fra:3:900002", "EUR")
    trust_root = cluster.directory / "trust-root.json"
    verdict = run_zledger("audit", "verify-receipt", receipt_path, "--trust-root", trust_root)
    assert "verified results: 3;" in verdict


@pytest.mark.parametrize("has_connection", [True, False])
def test_paused_leader_is_left_without_any_timeout(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, *, has_connection: bool
) -> None:
    monkeypatch.setattr("zledger._transport.INITIAL_SILENCE_SECONDS", 600)
    payer, payee = cluster.open_account("sg", 1, "10"), cluster.open_account("sg", 1)
    leader = cluster.wait_for_leader("sg")
    monkeypatch.setattr("random.randrange", lambda _: leader)
    bank = cluster.create_client("bank-1").with_timeout(20)
    if has_connection:
        bank.get_account(payer)
    with cluster.inject_fault("pause", "resume", "sg", leader):
        assert bank.send_transfer(build_transfer(payer, payee, "1")).status is Status.SETTLED
    assert bank.get_account(payee).available == 1


def test_member_sets_are_read_again_once_a_rotation_has_returned(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The client reads the member sets for its next receipt, although it knows that one's key."""
    bank, account = cluster.create_client("bank-3"), cluster.open_account("fra", 3)
    follower = (cluster.wait_for_leader("fra") + 1) % 3
    bank.open_account(account, "EUR")
    options = (f"--cluster={cluster.directory}", "--timeout=60")
    run_zledger("admin", *options, "rotate-key", "fra", str(follower))
    execute_call, paths = Transport.execute_call, []

    def record_call(transport: Transport, call: Call, timeout: float) -> bytes:
        paths.append(call.path)
        return execute_call(transport, call, timeout)

    monkeypatch.setattr(Transport, "execute_call", record_call)
    bank.open_account(account, "EUR")
    assert paths[:2] == ["/v1/accounts", "/v1/member-sets"]
