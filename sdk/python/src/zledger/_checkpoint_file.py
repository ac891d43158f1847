"""Keeps a credential's `min_checkpoint` for all processes, in the file that the commands use."""

import fcntl
import os
import tempfile
from pathlib import Path


class CheckpointFile:
    """A file that holds one checkpoint number in decimal."""

    def __init__(self, state_directory: Path, ledger_id: bytes, credential_name: str) -> None:
        # A recreated cluster has another ledger id, and restarts at checkpoint 1.
        directory = state_directory.absolute() / ledger_id.hex()
        self._path = directory / f"{credential_name}.min-checkpoint"

    def read_number(self) -> int:
        """Return the stored number, or 0 if there is no file."""
        try:
            return int(self._path.read_text())
        except FileNotFoundError:
            return 0
        except ValueError as error:
            raise OSError(f"{self._path} does not hold a checkpoint number") from error

    def raise_number(self, number: int | None) -> None:
        """Return once the stored number is at least `number`, durably."""
        if number is None or number <= self.read_number():
            return
        try:
            self._write_number(number)
        except OSError as error:
            error.add_note("cannot keep min_checkpoint; set another Config.state_directory")
            raise

    def _write_number(self, number: int) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        directory = os.open(self._path.parent, os.O_RDONLY)
        try:
            fcntl.flock(directory, fcntl.LOCK_EX)
            if number > self.read_number():
                with tempfile.NamedTemporaryFile("w", dir=self._path.parent, delete=False) as file:
                    file.write(f"{number}\n")
                    file.flush()
                    os.fchmod(file.fileno(), 0o644)
                    os.fsync(file.fileno())
                Path(file.name).replace(self._path)
                os.fsync(directory)
        finally:
            # Closing would not release the lock if a forked process had inherited the descriptor.
            fcntl.flock(directory, fcntl.LOCK_UN)
            os.close(directory)
