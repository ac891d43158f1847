"""Runs `zledger dev up`, and injects faults with the other `dev` commands."""

import asyncio
import json
import os
import re
import shutil
import signal
import tomllib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from .record import Json

# In each region. The last one only pads the log, and is no part of the workload.
BANK_COUNT = 3
# Small, so that replicas restart from snapshots and are killed while writing them.
SNAPSHOT_INTERVAL = 2_000
STATE_ROOT_OPTIONS = ("--state-root-interval", str(10 * SNAPSHOT_INTERVAL))
START_TIMEOUT_SECONDS = 120
COMMAND_TIMEOUT_SECONDS = 60
ADMIN_TIMEOUT_SECONDS = 30
# Adds the target of the link `clock-offset` in a replica's directory to its wall clock.
CLOCK_SHIM = Path(__file__).parents[3] / "crates/cli/tests/cluster/clocks/shim.c"
# Stands in for `zledger server --config FILE`, so that each replica has its own release.
LAUNCHER = '#!/bin/sh\nexec "${3%/*}/zledger" "$@"\n'
STARVED_HANDOVER_PATTERN = re.compile(rb"handed over the leadership successor=\d+ cause=Starved\n")


class ClusterError(Exception):
    """A `zledger` command failed, or the cluster did not make progress."""


def list_error_messages(error: BaseException) -> list[str]:
    """Return the message of each exception in `error`, which may be a nested exception group."""
    if isinstance(error, BaseExceptionGroup):
        return [message for nested in error.exceptions for message in list_error_messages(nested)]
    return [str(error)]


def format_load() -> str:
    """Describe the machine's load, which tells whether a timeout may be a shortage of CPU."""
    return f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores"


class Cluster:
    """A local cluster of three regions in `directory`."""

    def __init__(
        self, binary: Path, directory: Path, replica_count: int, previous_binary: Path | None
    ) -> None:
        """Describe the cluster without starting it. `previous_binary`, if any, creates it."""
        self.directory = directory
        self.binary = binary
        self.previous_binary = previous_binary
        self.has_frequent_state_roots = False
        self._replica_count = replica_count
        self._process: asyncio.subprocess.Process | None = None

    async def start_processes(self) -> None:
        """Create or resume the cluster, and wait until it serves."""
        if not self.previous_binary or self.directory.exists():
            await self._start_supervisor(self.binary)
            return
        # A supervisor starts the replicas with whatever is at its own path.
        installed_binary = self.get_scratch_path("zledger")
        shutil.copy(self.previous_binary, installed_binary)
        await self._start_supervisor(installed_binary)
        for directory in (self.directory / "replicas").iterdir():
            (directory / "zledger").symlink_to(self.previous_binary)
        installed_binary.unlink()
        installed_binary.write_text(LAUNCHER)
        installed_binary.chmod(0o700)

    async def _start_supervisor(self, binary: Path) -> None:
        library = self.get_scratch_path("clock-shim.so")
        compiler = await asyncio.create_subprocess_exec(
            "cc", "-shared", "-fPIC", "-O2", "-o", library, CLOCK_SHIM
        )
        if await compiler.wait():
            raise ClusterError(f"cannot compile {CLOCK_SHIM}")
        manifest = self.directory / "cluster.json"
        manifest.unlink(missing_ok=True)
        log_path = self.directory.with_suffix(".log")
        with log_path.open("ab") as log:
            self._process = await asyncio.create_subprocess_exec(
                binary,
                *("dev", "up", "--dir", self.directory, "--peer-proxies"),
                *("--replicas", str(self._replica_count), "--banks", str(BANK_COUNT)),
                *("--spares", "1"),
                *("--snapshot-interval", str(SNAPSHOT_INTERVAL)),
                *(STATE_ROOT_OPTIONS if self.has_frequent_state_roots else ()),
                stdout=log,
                stderr=log,
                env=os.environ | {"LD_PRELOAD": str(library)},
            )
        for _ in range(START_TIMEOUT_SECONDS * 10):
            if manifest.exists():
                return
            if self._process.returncode is not None:
                break
            await asyncio.sleep(0.1)
        raise ClusterError(f"`dev up` exited or did not serve in time; see {log_path}")

    async def stop_processes(self) -> None:
        """Kill every replica. The next start looks like a reboot to them."""
        if self._process and self._process.returncode is None:
            self._process.send_signal(signal.SIGINT)
            await self._process.wait()

    def replace_link(self, region: str, replica: int, name: str, target: str) -> None:
        """Atomically point the symbolic link `name` in a replica's directory at `target`."""
        directory = self._get_replica_directory(region, replica)
        (directory / "new-link").symlink_to(target)
        (directory / "new-link").rename(directory / name)

    def clear_runtime_directory(self, region: str, replica: int) -> None:
        """Remove what a reboot removes from a replica that does not run."""
        config = self._get_config_path(region, replica).read_text()
        for path in Path(tomllib.loads(config)["runtime_directory"]).iterdir():
            path.unlink()

    def remove_commit_record(self, region: str, replica: int) -> None:
        """Hide a rollback of a replica that does not run, as a restore of its machine does."""
        for path in self._get_replica_directory(region, replica).glob("commit-index-*"):
            path.unlink()

    def destroy_disk(self, region: str, replica: int) -> None:
        """Remove the data of a replica that does not run, as the loss of its host would."""
        shutil.rmtree(self._get_replica_directory(region, replica) / "data")
        self.clear_runtime_directory(region, replica)

    def configure_archive(self) -> None:
        """Make each replica, from its next start, keep only what it cannot archive."""
        destination = self.get_scratch_path("archive")
        destination.mkdir(exist_ok=True)
        for path in self.directory.glob("replicas/*/server.toml"):
            with path.open("a") as config:
                config.write("[archive]\nlocal_log_bytes = 0\n[[archive.destinations]]\n")
                config.write(f"directory = {json.dumps(str(destination))}\nreplicated = true\n")

    def _get_config_path(self, region: str, replica: int) -> Path:
        return self._get_replica_directory(region, replica) / "server.toml"

    def count_installations(self, region: str, replica: int) -> int:
        """Return how many snapshots a replica has installed. Only its log shows that."""
        return self._read_log(region, replica).count(b"installed a snapshot")

    def count_starved_handovers(self, region: str, replica: int) -> int:
        """Return how often a replica has handed over the leadership with the cause `Starved`."""
        return len(STARVED_HANDOVER_PATTERN.findall(self._read_log(region, replica)))

    def _read_log(self, region: str, replica: int) -> bytes:
        return (self._get_replica_directory(region, replica) / "server.log").read_bytes()

    def _get_replica_directory(self, region: str, replica: int) -> Path:
        return self.directory / "replicas" / f"{region}-{replica}"

    async def run_command(self, name: str, *arguments: str) -> bytes:
        """Run `zledger dev NAME ARGUMENTS`, and return its output."""
        return await self._require_success("dev", name, "--dir", str(self.directory), *arguments)

    async def administer(self, *arguments: str) -> None:
        """Run `zledger admin ARGUMENTS` with its default credential."""
        await self.run_operator("admin", *arguments)

    async def run_operator(
        self, *arguments: str, timeout_seconds: int = ADMIN_TIMEOUT_SECONDS
    ) -> bytes:
        """Run a command that calls the cluster and must succeed, and return its output."""
        options = f"--cluster={self.directory}", f"--timeout={timeout_seconds}"
        return await self._require_success(
            *arguments, *options, timeout_seconds=2 * timeout_seconds
        )

    async def restore_backup(self, backup: str, region: str, replica: int) -> int:
        """Write the data directory of a replica that has none, and return its last height."""
        config = f"--config={self._get_config_path(region, replica)}"
        report = await self._require_success("backup", "restore", backup, config, "--json")
        return int(json.loads(report)["last_height"])

    async def create_certificate(self, role: str, name: str) -> Path:
        """Return a new certificate for `role`, in a directory `name` that also has its key."""
        directory, option = self.get_scratch_path(f"certificates/{name}"), f"--client={role}"
        await self._require_success("certificate", "request", option, f"--directory={directory}")
        request, authority = str(directory / f"{role}.csr"), f"--authority={self.directory}"
        await self._require_success("certificate", "sign", request, option, authority)
        return directory / f"{role}.pem"

    def get_scratch_path(self, name: str) -> Path:
        """Return a path next to the cluster's directory, which is deleted with it."""
        return self.directory.parent / name

    async def run_client(self, *arguments: str) -> tuple[int, bytes, str]:
        """Run a client command, and return its exit code, output and error output."""
        return await self.run_binary(*arguments, f"--cluster={self.directory}")

    @asynccontextmanager
    async def keep_client(self, *arguments: str) -> AsyncIterator[None]:
        """Run a client command during the block, and then kill it."""
        process = await asyncio.create_subprocess_exec(
            self.binary,
            *(*arguments, f"--cluster={self.directory}"),
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            yield
        finally:
            if process.returncode is None:
                process.kill()
            _output, error = await process.communicate()
        if process.returncode != -signal.SIGKILL:
            raise ClusterError(f"`{' '.join(arguments)}` exited by itself: {error.decode()}")

    async def _require_success(
        self, *arguments: str, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
    ) -> bytes:
        exit_code, output, error = await self.run_binary(
            *arguments, timeout_seconds=timeout_seconds
        )
        if exit_code:
            raise ClusterError(f"`{' '.join(arguments)}` failed: {error}")
        return output

    async def run_binary(
        self, *arguments: str, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
    ) -> tuple[int, bytes, str]:
        """Run `zledger ARGUMENTS`, and return its exit code, output and error output."""
        process = await asyncio.create_subprocess_exec(
            self.binary, *arguments, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
        )
        try:
            output, error = await asyncio.wait_for(process.communicate(), timeout_seconds)
        except TimeoutError as timeout:
            process.kill()
            message = f"`{' '.join(arguments)}` took over {timeout_seconds} s at {format_load()}"
            raise ClusterError(message) from timeout
        return await process.wait(), output, error.decode()

    async def list_crashes(self) -> list[Json]:
        """Return the replicas that exited by themselves since the last start."""
        status = json.loads(await self.run_command("status", "--json"))
        return [replica for replica in status["replicas"] if replica["exits"]]
