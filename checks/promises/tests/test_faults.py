"""Tests which failures of a command abort the fault schedule, and the messages of an abort."""

from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import IsolatedAsyncioTestCase, TestCase
from unittest.mock import Mock

from promise_checker.cluster import Cluster, ClusterError, list_error_messages
from promise_checker.faults import MAX_LEADERSHIP_TRANSFER_RETRIES, Injector

OTHER_LEADER_ERROR = "after 10s, the leader of va is Some(0)"
STARVED_LINE = "handed over the leadership successor=0 cause=Starved\n"


class MockCluster(Cluster):
    """Each command fails with the next of `failures`: an error, and a line that va-5 logs."""

    def __init__(self, directory: Path) -> None:
        super().__init__(Path("zledger"), directory, 7, None)
        self.failures: list[tuple[str, str]] = []
        self.commands: list[tuple[str, ...]] = []
        self.log_path = directory / "replicas/va-5/server.log"
        self.log_path.parent.mkdir(parents=True)
        self.log_path.write_text(STARVED_LINE)  # An earlier handover must not permit a retry.

    async def administer(self, *arguments: str) -> None:
        self.commands.append(arguments)
        if self.failures:
            error, line = self.failures.pop(0)
            self.log_path.write_text(self.log_path.read_text() + line)
            raise ClusterError(error)


class LeadershipTransferTest(IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.cluster = MockCluster(Path(self.enterContext(TemporaryDirectory())))
        self.injector = Injector(self.cluster, Mock(), "seed")

    async def assert_abort(self, *failures: tuple[str, str]) -> None:
        """Assert that the last of `failures` is raised."""
        self.cluster.failures = list(failures)
        with self.assertRaises(ClusterError):
            await self.injector.transfer_leadership("va", 5)
        self.assertEqual(len(self.cluster.commands), len(failures))

    async def test_starved_handover_is_retried(self) -> None:
        self.cluster.failures = [(OTHER_LEADER_ERROR, STARVED_LINE)]
        await self.injector.transfer_leadership("va", 5)
        self.assertEqual(self.cluster.commands, [("transfer-leadership", "va", "5")] * 2)

    async def test_other_leader_without_handover_aborts(self) -> None:
        await self.assert_abort((OTHER_LEADER_ERROR, ""))

    async def test_handover_with_other_cause_aborts(self) -> None:
        await self.assert_abort((OTHER_LEADER_ERROR, STARVED_LINE.replace("Starved", "Stalled")))

    async def test_other_error_aborts(self) -> None:
        await self.assert_abort(("va rejected the command", STARVED_LINE))

    async def test_each_retry_needs_its_own_handover(self) -> None:
        await self.assert_abort((OTHER_LEADER_ERROR, STARVED_LINE), (OTHER_LEADER_ERROR, ""))

    async def test_retries_are_limited(self) -> None:
        attempt_count = MAX_LEADERSHIP_TRANSFER_RETRIES + 1
        await self.assert_abort(*[(OTHER_LEADER_ERROR, STARVED_LINE)] * attempt_count)


class ErrorMessageTest(TestCase):
    def test_nested_groups_keep_their_messages(self) -> None:
        inner = ExceptionGroup("inner", [ClusterError("first"), ClusterError("second")])
        outer = ExceptionGroup("outer", [inner, ClusterError("third")])
        self.assertEqual(list_error_messages(outer), ["first", "second", "third"])
