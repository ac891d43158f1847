"""Verifies receipts, proofs and signed notes as docs/formats.md specifies them."""

import base64
from hashlib import sha256

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from .formats import (
    GENESIS_TAG,
    SIGNED_MESSAGE_TAG,
    VERSION,
    Channel,
    Checkpoint,
    Head,
    Proof,
    Receipt,
    Signature,
    TreeHead,
    encode_integer,
    hash_value,
)
from .history import get_region
from .merkle import EvidenceError, verify_range
from .record import Json

ED25519_NOTE_KEY_TYPE = b"\x01"
ENDINGS_BY_DECISION = {"credit": "release", "refusal": "refund"}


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


def list_steps(proof: Proof) -> list[Json]:
    """Return the readable steps: the events, and what the other region's head proves."""
    steps: list[Json] = [
        {"kind": event.kind.replace("applied", "settlement"), "region": header.region}
        | {"height": position.height, "index": position.event_index}
        for (header, position, event, _hash), _event_path, _header_path in proof.steps
    ]
    first = proof.steps[0].chained.event
    source, destination = map(get_region, (first.request.account, first.request.credit_account))
    if proof.outcome:
        kind = "refusal" if first.sequence in proof.outcome.refusals else "credit"
        steps.insert(1, {"kind": kind, "region": destination})
    if first.kind in ENDINGS_BY_DECISION:
        steps.insert(0, {"kind": "hold", "region": source})
        if first.sequence < _get_channel(proof.checkpoint, source, destination).resolved_count:
            steps.append({"kind": ENDINGS_BY_DECISION[first.kind], "region": source})
    return steps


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
    _verify_outcome(proof, root)
    expected_regions = [source]
    if first.kind == "hold" or first.kind in ENDINGS_BY_DECISION:
        outgoing = _get_channel(checkpoint, source, destination)
        if first.sequence >= outgoing.sent_count:
            raise EvidenceError(f"checkpoint {number} does not cover the hold of {first}")
        is_decided = first.sequence < _get_channel(checkpoint, destination, source).decided_count
        if is_decided and destination not in unavailable_regions:
            expected_regions.append(destination)
        if first.sequence < outgoing.resolved_count:
            expected_regions.append(source)
    regions = [step["region"] for step in list_steps(proof)]
    if regions != expected_regions:
        raise EvidenceError(f"the steps are in {regions}, expected {expected_regions}")
    for event in later:
        is_same = event.destination == destination or event.request == first.request
        if not is_same or not event.sequence <= first.sequence < event.sequence + event.count:
            raise EvidenceError(f"the step {event} does not belong to {first}")


def _verify_outcome(proof: Proof, root: bytes) -> None:
    if not (outcome := proof.outcome):
        return
    first, *later = (step.chained.event for step in proof.steps)
    source, destination = map(get_region, (first.request.account, first.request.credit_account))
    earlier, path = outcome.earlier or (proof.checkpoint, proof.checkpoint_path)
    verify_range([earlier.hash], earlier.number - 1, path, proof.checkpoint.number, root)
    tree = _get_channel(earlier, destination, source).outcomes
    verify_range([outcome.hash], outcome.parcel_index, outcome.path, *tree)
    reasons = {outcome.refusals.get(first.sequence), *(event.reason for event in later)}
    if first.kind != "hold" or first.sequence not in outcome.sequences or len(reasons) > 1:
        raise EvidenceError(f"the parcel {outcome} does not belong to {first} and {later}")


def _get_channel(checkpoint: Checkpoint, region: str, peer: str) -> Channel:
    head = checkpoint.heads.get(region)
    return head.channels[peer] if head else Channel(TreeHead(0, b""), 0, 0, 0, {}, is_stopped=False)
