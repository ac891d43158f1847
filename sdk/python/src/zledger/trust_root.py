"""The keys that receipts are verified against.

The trust root defines each region's first *member set*. A majority of each set signs the next one,
so later sets can come from any source.
"""

import threading
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from os import PathLike
from pathlib import Path
from typing import Literal, NamedTuple, Self

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from pydantic import BaseModel

from ._encoding import Reader, Tag, decode_base64, encode_integer, encode_list, hash_value
from ._process_local import ProcessLocal
from .errors import InvalidReceiptError, UnknownKeyError

SIGNATURE_BYTES = 64
MAX_VOTER_COUNT = 9


class _Region(BaseModel):
    name: str
    banks: list[int]
    replica_keys: list[str]

    def list_keys(self) -> list[bytes]:
        return [bytes.fromhex(key) for key in self.replica_keys]

    def encode_fields(self) -> bytes:
        name = self.name.encode()
        banks = encode_list([encode_integer(bank) for bank in self.banks])
        return encode_integer(len(name)) + name + banks + encode_list(self.list_keys())


class _Credential(BaseModel):
    id: str
    principal: str
    expires_at_ms: int

    def encode_fields(self) -> bytes:
        principal = encode_integer(len(self.principal.encode())) + self.principal.encode()
        return bytes.fromhex(self.id) + principal + encode_integer(self.expires_at_ms)


class _Genesis(BaseModel):
    version: Literal[1, 2, 3, 4, 5]
    regions: list[_Region]
    credentials: list[_Credential] | None = None

    def encode_fields(self) -> bytes:
        fields = bytes([self.version]) + encode_list([it.encode_fields() for it in self.regions])
        if self.credentials is None:
            return fields
        return fields + encode_list([it.encode_fields() for it in self.credentials])


@dataclass(frozen=True)
class Signature:
    """One replica's signature."""

    replica: int
    value: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        """Read the next value."""
        return cls(reader.read_byte(), reader.read_bytes(SIGNATURE_BYTES))


@dataclass(frozen=True)
class _MemberSet:
    """A region's voters for the blocks above `height`."""

    region: str
    number: int
    previous: bytes
    height: int
    voter_keys: Mapping[int, bytes]


class _EndorsedSet(NamedTuple):
    member_set: _MemberSet
    digest: bytes
    signatures: list[Signature]


# One region's sets by number, each with the `previous` of its successor.
_Chain = list[tuple[_MemberSet, bytes]]


class TrustRoot:
    """A ledger's `trust-root.json`. Obtain it separately from the servers that it checks."""

    def __init__(self, document: bytes) -> None:
        """Parse the contents of the file."""
        self._document = document
        genesis = _Genesis.model_validate_json(document)
        self.ledger_id = hash_value(Tag.GENESIS, genesis.encode_fields(), genesis.version)
        self.region_names = [region.name for region in genesis.regions]
        self._lock = ProcessLocal(threading.Lock)
        self._chains: dict[str, _Chain] = {}
        for region in genesis.regions:
            keys = dict(enumerate(region.list_keys()))
            first_set = _MemberSet(region.name, 0, self.ledger_id, 0, keys)
            self._chains[region.name] = [(first_set, self.ledger_id)]

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Read the file at `path`."""
        return cls(Path(path).read_bytes())

    def add_member_sets(self, sets: Iterable[str]) -> None:
        """Verify and add the `sets` of a reply of `GET /v1/member-sets`."""
        for endorsed in map(self._decode_set, sets):
            with self._lock.get_value():
                self._append_set(self._chains[endorsed.member_set.region], *endorsed)

    def verify_member_sets(self, sets: Iterable[str]) -> None:
        """Check that `sets` are valid chains from the first sets, and add none of them."""
        TrustRoot(self._document).add_member_sets(sets)

    def follow_region(self, region: str, sets: Iterable[str]) -> None:
        """Verify and add those of `sets`, a reply of `region`, that are its own.

        A restored region can have lost sets, which the other regions serve for good. Its new sets
        replace the known ones if a current key endorses them, which could sign any receipt itself.
        """
        own_sets = [it for it in map(self._decode_set, sets) if it.member_set.region == region]
        with self._lock.get_value():
            chain = list(self._chains[region])
            latest, _ = chain[-1]
            for new, digest, signatures in own_sets:
                if 0 < new.number < len(chain) and chain[new.number][1] != digest:
                    if not any(self._is_signed(latest, digest, it) for it in signatures):
                        raise InvalidReceiptError(
                            f"member set {new.number} of {region} differs from the known one, and "
                            "only retired keys endorse it; if the region was restored from a "
                            "backup, restart the client"
                        )
                    del chain[new.number :]
                self._append_set(chain, new, digest, signatures)
            self._chains[region] = chain

    def verify_signature(
        self, region: str, height: int, digest: bytes, signature: Signature
    ) -> None:
        """Check a signature about a block, by a voter of the set at `height` or of a later one."""
        for member_set, _ in reversed(self._chains[region]):
            if self._is_signed(member_set, digest, signature):
                return
            if member_set.height < height:
                break
        raise UnknownKeyError(
            f"no known key of replica {signature.replica} in {region} signed block {height}"
        )

    def _decode_set(self, encoded: str) -> _EndorsedSet:
        with decode_base64(encoded, Tag.ENDORSED_MEMBER_SET) as reader:
            member_set, digest = reader.read_hashed(
                Tag.MEMBER_SET, partial(self._read_member_set, reader)
            )
            signatures = reader.read_list(partial(Signature.decode, reader))
        return _EndorsedSet(member_set, digest, signatures)

    def _append_set(
        self, chain: _Chain, new: _MemberSet, digest: bytes, signatures: list[Signature]
    ) -> None:
        name = f"member set {new.number} of {new.region}"
        if new.number < len(chain):
            if chain[new.number][1] != digest:
                raise InvalidReceiptError(f"{name} differs from the known one")
            return
        old, link = chain[-1]
        if (new.number, new.previous) != (len(chain), link) or new.height <= old.height:
            raise InvalidReceiptError(f"{name} does not follow set {old.number}")
        if not 1 <= len(new.voter_keys) <= MAX_VOTER_COUNT:
            raise InvalidReceiptError(f"{name} has {len(new.voter_keys)} voters")
        replicas = [signature.replica for signature in signatures]
        if not (
            replicas == sorted(set(replicas))
            and 2 * len(replicas) > len(old.voter_keys)
            and all(self._is_signed(old, digest, signature) for signature in signatures)
        ):
            raise InvalidReceiptError(f"{name} is not signed by a majority of its predecessor")
        chain.append((new, digest))

    def _is_signed(self, member_set: _MemberSet, digest: bytes, signature: Signature) -> bool:
        if (key := member_set.voter_keys.get(signature.replica)) is None:
            return False
        message = Tag.SIGNED_DIGEST.encode_prefix() + self.ledger_id + digest
        try:
            VerifyKey(key).verify(message, signature.value)
        except BadSignatureError:
            return False
        return True

    def _read_member_set(self, reader: Reader) -> _MemberSet:
        region, number = reader.read_variant(self.region_names), reader.read_integer(32)
        previous, height = reader.read_hash(), reader.read_integer()
        voter_keys = {}
        for _ in range(reader.read_integer()):
            replica, key, is_voter = reader.read_byte(), reader.read_hash(), reader.read_boolean()
            _endpoints = reader.read_optional(lambda: [reader.read_text() for _ in range(3)])
            if is_voter:
                voter_keys[replica] = key
        return _MemberSet(region, number, previous, height, voter_keys)
