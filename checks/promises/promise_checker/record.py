"""The record of a run: everything that was sent and received, and every fault, with times.

The checks read nothing else, so a saved record can be checked again. Times are seconds of one
monotonic clock. An exchange's interval contains the time at which the cluster handled it.
"""

import json
import lzma
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeAlias

Json: TypeAlias = Any

# Values of `Exchange.status` when there is no HTTP reply.
NO_REPLY = 0
NOT_SENT = -1
# A run of `zledger transfer import` has this method, and chooses its replicas itself.
IMPORT_METHOD = "IMPORT"
SDK_BATCH_METHOD = "SDK_BATCH"
RECONCILE_METHOD = "RECONCILE"  # A run of `zledger reconcile --require-final`.
ANY_REPLICA = -1


def get_unix_ms() -> int:
    """Return the time of the checker's wall clock, which no fault steps."""
    return time.time_ns() // 1_000_000


@dataclass
class Exchange:
    """One HTTP request and its reply."""

    start: float
    end: float
    credential: str
    region: str
    replica: int
    path: str
    body: Json = None
    method: str = "GET"
    status: int = NO_REPLY
    reply: Json = None
    is_final: bool = False  # Sent after the load and all faults ended.
    expected_status: int | None = None  # Set for a deliberately invalid request.
    is_first_attempt: bool = False  # Carries an id that was never sent before.
    is_truncated: bool = False  # `reply` is the part of a stream that arrived before it broke.
    certificate: str | None = None  # The name of a further certificate for `credential`.
    is_by_sdk: bool = False
    exit_code: int | None = None  # Set for a write that a command of the CLI sent.
    end_unix_ms: int = field(default_factory=get_unix_ms)

    def get_route(self) -> str:
        """Return how a transfer was sent: `json`, `iso20022`, `import`, `cli` or `sdk`."""
        if self.is_by_sdk:
            return "sdk"
        if self.exit_code is not None:
            return "cli"
        return "import" if self.method == IMPORT_METHOD else self.get_format()

    def get_format(self) -> str:
        """Return `json` or `iso20022`, whichever program sent the request."""
        return "iso20022" if self.path.startswith("/v1/iso20022") else "json"

    def __str__(self) -> str:
        """Identify the exchange in a violation message."""
        return (
            f"[{self.start:.3f}-{self.end:.3f} s] {self.credential} {self.method} {self.path} "
            f"at {self.region}-{self.replica} -> {self.status}"
        )


@dataclass
class Fault:
    """One `zledger dev` or `zledger admin` command, or an event that the checker observed.

    Those are `step-clock`, `installed-snapshot` and `archived`.
    """

    start: float
    end: float
    arguments: list[str]


@dataclass
class Window:
    """An interval in which the faults in effect require a behaviour of a region."""

    start: float
    end: float
    kind: str  # no_majority, isolated, cut_off, no_path, healed, or a key of `REQUIRED_PROGRESS`
    region: str
    replica: int | None = None
    start_unix_ms: int = field(default_factory=get_unix_ms)
    peer: str | None = None  # The region at the other end of a `detour`.

    def contains_exchange(self, exchange: Exchange) -> bool:
        """Return whether `exchange` went to this window's replicas and lies entirely within it."""
        return (
            self.start <= exchange.start <= exchange.end <= self.end
            and exchange.region == self.region
            and self.replica in (None, exchange.replica)
        )


@dataclass
class Loss:
    """The loss of every disk of a region, and its readmission."""

    restart_time: float  # No restored replica ran before it.
    region: str
    base_height: int  # The last block of the backup.
    verdict: str
    indeterminate_ids: list[str]


@dataclass
class Audit:
    """One run of a command that verifies the ledger."""

    command: str
    exit_code: int
    last_line: str
    error: str


@dataclass
class ResourceSample:
    """The resources of one replica's process at one stage of a soak."""

    stage: str
    region: str
    age_seconds: int
    resident_mib: int
    descriptor_count: int


@dataclass
class Record:
    """One run."""

    seed: int
    trust_root: Json = None
    exchanges: list[Exchange] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    windows: list[Window] = field(default_factory=list)
    crashes: list[Json] = field(default_factory=list)  # Replicas that exited by themselves.
    errors: list[str] = field(default_factory=list)  # What kept the run from completing.
    audits: list[Audit] = field(default_factory=list)
    resource_samples: list[ResourceSample] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    options: list[str] = field(default_factory=list)  # `archive` or `losses`, which select checks.


def save_record(record: Record, path: Path) -> None:
    """Write `record` as xz-compressed JSON."""
    path.write_bytes(lzma.compress(json.dumps(record, default=vars).encode(), preset=1))


def load_record(path: Path) -> Record:
    """Read a record that `save_record` wrote."""
    fields = json.loads(lzma.decompress(path.read_bytes()))
    item_types = {
        "exchanges": Exchange,
        "faults": Fault,
        "windows": Window,
        "audits": Audit,
        "resource_samples": ResourceSample,
        "losses": Loss,
    }
    for name, item_type in item_types.items():
        fields[name] = [item_type(**item) for item in fields.get(name, [])]
    return Record(**fields)
