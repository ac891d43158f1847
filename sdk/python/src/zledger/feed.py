"""The documents of the event feed. msgspec decodes them eight times as fast as pydantic does."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from datetime import datetime
from decimal import Decimal
from typing import Annotated, Any, Self
from uuid import UUID

import msgspec
from pydantic import BaseModel

from .errors import InvalidReplyError
from .models import Iso20022Payment, Position, ReturnLink

# The objects of a whole page would exceed the CPU's cache, and be returned to the kernel each time.
DECODED_EVENT_COUNT = 256

_AwareDatetime = Annotated[datetime, msgspec.Meta(tz=True)]


class _Position(msgspec.Struct, frozen=True, gc=False):
    region: str
    height: int
    index: int


class _UntypedModel(BaseModel, extra="allow"):
    """Applies pydantic's serialization to any fields."""


class FeedEvent(msgspec.Struct, frozen=True, gc=False, kw_only=True):
    """Something that happened to one of a bank's accounts. `cursor` resumes the feed after it.

    The `model_` methods are those of the other replies, which are pydantic models.
    """

    sequence: int
    cursor: str
    kind: str
    time: _AwareDatetime
    original_time: _AwareDatetime | None = None
    _position: _Position = msgspec.field(name="position")
    id: UUID
    account: str
    counterparty: str | None = None
    amount: Decimal | None = None
    currency: str | None = None
    reference: str | None = None
    details: str | None = None
    _iso20022: dict[str, object] | None = msgspec.field(default=None, name="iso20022")
    _return_of: dict[str, object] | None = msgspec.field(default=None, name="return_of")
    reason: str | None = None

    def __eq__(self, other: object) -> bool:
        """Compare the parsed fields, because `_iso20022` has several encodings of one value."""
        return isinstance(other, FeedEvent) and self.model_dump() == other.model_dump()

    def __ne__(self, other: object) -> bool:
        """Override the comparison of `Struct`."""
        return not self == other

    def __hash__(self) -> int:
        """Hash the cursor, which identifies the event."""
        return hash(self.cursor)

    @property
    def region(self) -> str:
        """The region of `position`."""
        return self._position.region

    @property
    def position(self) -> Position:
        """The ledger event. Several events of a feed can share one."""
        return Position(**msgspec.structs.asdict(self._position))

    @property
    def iso20022(self) -> Iso20022Payment | None:
        """The ids of a transfer that was sent as an ISO 20022 payment."""
        return None if self._iso20022 is None else Iso20022Payment.model_validate(self._iso20022)

    @property
    def return_of(self) -> ReturnLink | None:
        """The link of a return to its original."""
        return None if self._return_of is None else ReturnLink.model_validate(self._return_of)

    @classmethod
    def model_validate(cls, fields: Mapping[str, object]) -> Self:
        """Build an event from the result of `model_dump`."""
        return msgspec.convert(_UntypedModel.model_validate(fields).model_dump(), cls)

    @classmethod
    def model_validate_json(cls, text: str | bytes) -> Self:
        """Parse one event, such as a line of a stream."""
        return msgspec.json.decode(text, type=cls)

    def model_dump(self, **options: Any) -> dict[str, Any]:  # noqa: ANN401 (pydantic's options)
        """Return the fields, like `BaseModel.model_dump`."""
        return self._convert_to_model().model_dump(**options)

    def model_dump_json(self, **options: Any) -> str:  # noqa: ANN401 (pydantic's options)
        """Return the fields, like `BaseModel.model_dump_json`."""
        return self._convert_to_model().model_dump_json(**options)

    def _convert_to_model(self) -> BaseModel:
        return _UntypedModel.model_validate({name: getattr(self, name) for name in _FIELD_NAMES})


class FeedPage(msgspec.Struct, frozen=True):
    """Consecutive events of one bank in one region."""

    events: list[msgspec.Raw]
    next_cursor: str
    has_more: bool

    def decode_events(self) -> Iterator[list[FeedEvent]]:
        """Yield the events in lists, none of which is empty."""
        for start in range(0, len(self.events), DECODED_EVENT_COUNT):
            with _report_invalid_reply():
                texts = self.events[start : start + DECODED_EVENT_COUNT]
                events = list(map(_EVENT_DECODER.decode, texts))
            yield events


_EVENT_DECODER = msgspec.json.Decoder(FeedEvent)
_FIELD_NAMES = [field.encode_name for field in msgspec.structs.fields(FeedEvent)]


def parse_feed_page(body: bytes) -> FeedPage:
    """Decode a reply. An unknown field is ignored, so that a newer server works."""
    with _report_invalid_reply():
        return msgspec.json.decode(body, type=FeedPage)


@contextmanager
def _report_invalid_reply() -> Iterator[None]:
    try:
        yield
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidReplyError(str(error)) from error
