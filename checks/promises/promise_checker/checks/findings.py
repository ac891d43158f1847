"""What a check examined and found."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from promise_checker.history import History
from promise_checker.merkle import EvidenceError
from promise_checker.model import Model


class Findings:
    """The violations of one check, and how many items of each subject it examined."""

    def __init__(self, subjects: tuple[str, ...]) -> None:
        """Require at least one examined item of each of `subjects` for a pass."""
        self.examined_counts = Counter(dict.fromkeys(subjects, 0))
        self.violations: list[tuple[str, str]] = []

    def expect_true(self, subject: str, condition: object, *context: object) -> None:
        """Count an item of `subject`, and report `context` unless `condition` is true."""
        self.examined_counts[subject] += 1
        if not condition:
            self.violations.append((subject, "; ".join(map(str, context))))

    def expect_equal(
        self, subject: str, actual: object, expected: object, *context: object
    ) -> None:
        """Count an item of `subject`, and report both values if they differ."""
        is_equal = actual == expected
        difference = "" if is_equal else f"got {actual}, expected {expected}"
        self.expect_true(subject, is_equal, *context, difference)

    @contextmanager
    def expect_valid(self, subject: str, *context: object) -> Iterator[None]:
        """Count an item of `subject`, and report an `EvidenceError` of the block."""
        self.examined_counts[subject] += 1
        try:
            yield
        except EvidenceError as error:
            self.violations.append((subject, "; ".join(map(str, (*context, error)))))

    def get_verdict(self) -> str:
        """Return `fail`, `pass`, or `unknown` if a required subject had nothing to examine."""
        if self.violations:
            return "fail"
        return "pass" if all(self.examined_counts.values()) else "unknown"


class Check(NamedTuple):
    """One promise. `subjects` are the kinds of item that it must find in a record."""

    promise: str
    function: Callable[[History, Model, Findings], None]
    subjects: tuple[str, ...]
    needs_model: bool = False

    def get_name(self) -> str:
        """Return the name under which the check is reported."""
        return self.function.__name__.removeprefix("check_")
