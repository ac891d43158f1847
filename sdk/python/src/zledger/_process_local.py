"""Values that a forked process must not share with its parent."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

Value = TypeVar("Value")


class ProcessLocal(Generic[Value]):
    """One value for each process, created on first use.

    An inherited connection would deliver one process's reply to another, and an inherited lock can
    be held by a thread that the child does not have. Comparing process ids also detects the forks
    of C code, which run no hook of `os.register_at_fork`.
    """

    def __init__(self, create_value: Callable[[], Value]) -> None:
        self._create_value = create_value
        self._values: dict[int, Value] = {}

    def get_value(self) -> Value:
        process_id = os.getpid()
        if process_id not in self._values:
            # Of several threads' values, `setdefault` keeps the first.
            self._values.setdefault(process_id, self._create_value())
            for ancestor_id in set(self._values) - {process_id}:
                self._values.pop(ancestor_id, None)
        return self._values[process_id]
