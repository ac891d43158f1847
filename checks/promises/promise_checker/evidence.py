"""Verifies receipts, proofs and signed notes as docs/formats.md specifies them."""

import base64
from hashlib import sha256

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from .formats import (
    GENESIS_TAG,
    SIGNED_MESSAGE_TAG,
    VERSION,
    Checkpoint,
    Head,
    Proof,
    Receipt,
    Signature,
    encode_integer,
    hash_value,
)
from .history import get_region
from .merkle import EvidenceError, verify_range
from .record import Json

ED25519_NOTE_KEY_TYPE = b"\x01"


class TrustRoot:
    """The replicas' public keys and the ledger id."""

    def __init__(self, document: Json) -> None:
        """Read the contents of `trust-root.json`."""
        self._keys = {
            region["name"]: [bytes.fromhex(key) for key in region["replica_keys"]]
            for region in document["regions"]
        }
        fields = [bytes([document["version"]]), encode_integer(len(self._keys))]
        for region in document["regions"]:
            name, banks, keys = region["name"].encode(), region["banks"], self._keys[region["name"]]
            fields += [encode_integer(len(name)), name, *map(encode_integer, [len(banks), *banks])]
            fields += [encode_integer(len(keys)), *keys]
        self.ledger_id = hash_value(GENESIS_TAG, b"".join(fields))

    def verify_receipt(self, receipt: Receipt) -> None:
        """Verify that a replica signed the header, and that the events are in its block."""
        self._verify_signed_hash(receipt.header.region, receipt.signature, receipt.header.hash)
        leaves = [chained.hash for chained in receipt.events]
        first_index = receipt.events[0].position.event_index
        verify_range(leaves, first_index, receipt.path, *receipt.header.events)

    def verify_head(self, head: Head) -> None:
        """Verify that a majority of the region's replicas signed `head`."""
        signers = [signature.replica for signature in head.signatures]
        if signers != sorted(set(signers)) or 2 * len(signers) <= len(self._keys[head.region]):
            raise EvidenceError(f"the signers {signers} of {head.region}'s head are no majority")
        for signature in head.signatures:
            self._verify_signed_hash(head.region, signature, head.hash)

    def verify_note(self, note: str, number: int, root: bytes) -> None:
        """Verify a C2SP signed note of checkpoint `number` with `root`."""
        origin = f"zledger/{self.ledger_id.hex()}"
        text = f"{origin}\n{number}\n{base64.b64encode(root).decode()}\n"
        lines = note.removeprefix(text + "\n").splitlines()
        if not note.startswith(text + "\n") or not lines:
            raise EvidenceError(f"the note {note!r} is not a signed {text!r}")
        for line in lines:
            _, name, encoded = line.split(" ")
            region, replica = name.removeprefix(origin + "/").split("/")
            key, blob = self._keys[region][int(replica)], base64.b64decode(encoded)
            if blob[:4] != sha256(f"{name}\n".encode() + ED25519_NOTE_KEY_TYPE + key).digest()[:4]:
                raise EvidenceError(f"the key id {blob[:4].hex()} is not that of {name}")
            self._verify_signature(region, Signature(int(replica), blob[4:]), text.encode())

    def _verify_signed_hash(self, region: str, signature: Signature, value_hash: bytes) -> None:
        message = bytes([SIGNED_MESSAGE_TAG, VERSION]) + self.ledger_id + value_hash
        self._verify_signature(region, signature, message)

    def _verify_signature(self, region: str, signature: Signature, message: bytes) -> None:
        try:
            VerifyKey(self._keys[region][signature.replica]).verify(message, signature.value)
        except (BadSignatureError, IndexError) as error:
            raise EvidenceError(f"the signature of {region}-{signature.replica} is bad") from error


def verify_proof(proof: Proof, root: bytes, unavailable_regions: list[str]) -> None:
    """Verify that the steps are under the checkpoint with `root`, and that none is omitted."""
    checkpoint = proof.checkpoint
    number = checkpoint.number
    verify_range([checkpoint.hash], number - 1, proof.checkpoint_path, number, root)
    for (header, position, _, leaf), event_path, header_path in proof.steps:
        verify_range([leaf], position.event_index, event_path, *header.events)
        if not (head := checkpoint.heads.get(header.region)):
            raise EvidenceError(f"checkpoint {number} has no head of {header.region}")
        verify_range([header.hash], header.height - 1, header_path, *head.blocks)
    first, *later = (step.chained.event for step in proof.steps)
    source, destination = map(get_region, (first.request.account, first.request.credit_account))
    expected_regions = [source]
    if first.kind == "hold":
        is_decided = first.sequence < _count_decided(checkpoint, source, destination)
        if is_decided and destination not in unavailable_regions:
            expected_regions.append(destination)
        if first.sequence < checkpoint.heads[source].channels[destination].resolved_count:
            expected_regions.append(source)
    regions = [step.chained.header.region for step in proof.steps]
    if regions != expected_regions:
        raise EvidenceError(f"the steps are in {regions}, expected {expected_regions}")
    for event in later:
        is_same = event.destination == destination or event.request == first.request
        if not is_same or not event.sequence <= first.sequence < event.sequence + event.count:
            raise EvidenceError(f"the step {event} does not belong to {first}")


def _count_decided(checkpoint: Checkpoint, source: str, destination: str) -> int:
    head = checkpoint.heads.get(destination)
    return head.channels[source].decided_count if head else 0
