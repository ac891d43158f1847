"""The keys that receipts are verified against."""

from os import PathLike
from pathlib import Path
from typing import Literal, Self

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from pydantic import BaseModel

from ._encoding import Reader, Tag, encode_integer, encode_list, hash_value
from .errors import InvalidReceiptError

SIGNATURE_BYTES = 64


class _Region(BaseModel):
    name: str
    banks: list[int]
    replica_keys: list[str]

    def encode_fields(self) -> bytes:
        name = self.name.encode()
        banks = encode_list([encode_integer(bank) for bank in self.banks])
        keys = encode_list([bytes.fromhex(key) for key in self.replica_keys])
        return encode_integer(len(name)) + name + banks + keys


class _Genesis(BaseModel):
    version: Literal[1]
    regions: list[_Region]


class TrustRoot:
    """A ledger's `trust-root.json`. Obtain it separately from the servers that it checks."""

    def __init__(self, document: bytes) -> None:
        """Parse the contents of the file."""
        genesis = _Genesis.model_validate_json(document)
        regions = encode_list([region.encode_fields() for region in genesis.regions])
        self.ledger_id = hash_value(Tag.GENESIS, bytes([genesis.version]) + regions)
        self.region_names = [region.name for region in genesis.regions]
        self._keys = {
            (region.name, replica): VerifyKey(bytes.fromhex(key))
            for region in genesis.regions
            for replica, key in enumerate(region.replica_keys)
        }

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Read the file at `path`."""
        return cls(Path(path).read_bytes())

    def verify_signature(self, reader: Reader, region: str, digest: bytes) -> int:
        """Read a `Signature` of `digest` by a replica of `region`, and return that replica."""
        replica, signature = reader.read_byte(), reader.read_bytes(SIGNATURE_BYTES)
        if (key := self._keys.get((region, replica))) is None:
            raise InvalidReceiptError(f"the trust root has no replica {replica} in {region}")
        try:
            key.verify(Tag.SIGNED_DIGEST.encode_prefix() + self.ledger_id + digest, signature)
        except BadSignatureError:
            message = f"the signature is not that of replica {replica} in {region}"
            raise InvalidReceiptError(message) from None
        return replica
