"""One client across forks, and one credential across processes."""

import multiprocessing
from dataclasses import replace
from pathlib import Path

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, build_transfer, run_zledger, wait_until

from zledger import Client, Config, RefusedError, Status, UnavailableError


def test_forked_workers_get_their_own_replies(cluster: LocalCluster) -> None:
    accounts = [cluster.open_account("sg", 1, "1") for _ in range(4)]
    payee = cluster.open_account("sg", 1)
    with Client(cluster.load_pinned_config("bank-1", "sg", 0), timeout=TIMEOUT_SECONDS) as client:
        client.get_account(payee)
        inherited = client._transport._http.get_value()  # noqa: SLF001

        def use_client(account: str) -> None:
            assert client._transport._http.get_value() is not inherited  # noqa: SLF001
            assert {client.get_account(account).id for _ in range(200)} == {account}
            outcome = client.send_transfer(build_transfer(account, payee, "1"))
            assert outcome.status is Status.SETTLED
            client.close()

        context = multiprocessing.get_context("fork")
        workers = [context.Process(target=use_client, args=[it], daemon=True) for it in accounts]
        # The workers inherit this lock while it is held.
        with client._trust_root._lock.get_value():  # noqa: SLF001
            for worker in workers:
                worker.start()
        for worker in workers:
            worker.join(TIMEOUT_SECONDS)
        assert [worker.exitcode for worker in workers] == [0] * 4
        assert client.get_account(payee).available == 4


def test_min_checkpoint_outlives_the_client(cluster: LocalCluster) -> None:
    account, first = cluster.open_account("sg", 2), cluster.create_client("bank-2")

    def is_mirrored() -> bool:
        try:
            return first.get_account(account, region="fra").id == account
        except RefusedError:
            return False

    wait_until("the account is mirrored", is_mirrored)
    checkpoint = first.get_account(account, region="fra").checkpoint
    assert cluster.create_client("bank-2").min_checkpoint == checkpoint

    def has_command_read_a_later_checkpoint() -> bool:
        run_zledger("account", "show", account, "--region=fra", "--cluster", cluster.directory)
        return first.min_checkpoint != checkpoint

    wait_until("the command raises the same number", has_command_read_a_later_checkpoint)


def test_stored_min_checkpoint_is_sent(cluster: LocalCluster, tmp_path: Path) -> None:
    config = replace(Config.load(cluster.directory, "bank-1"), state_directory=tmp_path)
    with Client(config, timeout=TIMEOUT_SECONDS) as client, pytest.raises(RefusedError):
        client.get_account("sg:1:404404", region="fra")
    [path] = tmp_path.glob("*/bank-1.min-checkpoint")
    path.write_text("1000000000\n")
    with Client(config, timeout=2) as client, pytest.raises(UnavailableError):
        client.get_account("sg:1:404404", region="fra")
