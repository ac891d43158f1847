"""Verifies receipts, proofs and signed notes as docs/formats.md specifies them."""

import base64
from collections.abc import Iterable
from contextlib import suppress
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
    MemberSet,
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
    """The ledger id, and each region's chain of member sets."""

    def __init__(self, document: Json, member_sets: Iterable[MemberSet] = ()) -> None:
        """Read the contents of `trust-root.json`, and add each valid one of `member_sets`."""
        keys = {
            region["name"]: [bytes.fromhex(key) for key in region["replica_keys"]]
            for region in document["regions"]
        }
        fields = [bytes([document["version"]]), encode_integer(len(keys))]
        for region in document["regions"]:
            name, banks = region["name"].encode(), region["banks"]
            fields += [encode_integer(len(name)), name, *map(encode_integer, [len(banks), *banks])]
            fields += [encode_integer(len(keys[region["name"]])), *keys[region["name"]]]
        if (credentials := document.get("credentials")) is not None:
            fields.append(encode_integer(len(credentials)))
            for credential in credentials:
                role = credential["principal"].encode()
                fields += [bytes.fromhex(credential["id"]), encode_integer(len(role)), role]
                fields.append(encode_integer(credential["expires_at_ms"]))
        self.ledger_id = hash_value(GENESIS_TAG, b"".join(fields), document["version"])
        self._chains = {
            name: [MemberSet(name, 0, b"", 0, dict(enumerate(items)), self.ledger_id, [])]
            for name, items in keys.items()
        }
        for member_set in member_sets:
            with suppress(EvidenceError):
                self.add_member_set(member_set)

    def add_member_set(self, new: MemberSet) -> None:
        """Verify that `new` is a known set, or the endorsed successor of the latest one."""
        chain = self._chains[new.region]
        if not 1 <= new.number <= len(chain):
            raise EvidenceError(f"{new.region}'s set {new.number} follows set {len(chain) - 1}")
        old = chain[new.number - 1]
        if new.previous != old.hash or new.height <= old.height:
            raise EvidenceError(f"{new} does not extend {old}")
        self._verify_majority(old, new.signatures, new.hash)
        if new.number == len(chain):
            chain.append(new)
        elif new.hash != chain[new.number].hash:
            raise EvidenceError(f"{new} forks from {chain[new.number]}")

    def verify_receipt(self, receipt: Receipt) -> bytes:
        """Verify the events' range proof and the header's signature, and return the signing key."""
        header, signature = receipt.header, receipt.signature
        leaves = [chained.hash for chained in receipt.events]
        verify_range(leaves, receipt.events[0].position.event_index, receipt.path, *header.events)
        sets, message = (
            self._list_sets(header.region, header.height),
            self._encode_message(header.hash),
        )
        for key in dict.fromkeys(member_set.keys.get(signature.replica) for member_set in sets):
            if key and _is_signed(key, message, signature.value):
                return key
        raise EvidenceError(f"the signature of {header.region}-{signature.replica} is bad")

    def verify_head(self, head: Head) -> None:
        """Verify that a majority of the member set at its height signed `head`."""
        member_set = self._list_sets(head.region, head.blocks.size)[0]
        self._verify_majority(member_set, head.signatures, head.hash)

    def verify_note(self, note: str, number: int, root: bytes) -> None:
        """Verify a C2SP signed note of checkpoint `number` with `root`, by a key of any set."""
        origin = f"zledger/{self.ledger_id.hex()}"
        text = f"{origin}\n{number}\n{base64.b64encode(root).decode()}\n"
        lines = note.removeprefix(text + "\n").splitlines()
        if not note.startswith(text + "\n") or not lines:
            raise EvidenceError(f"the note {note!r} is not a signed {text!r}")
        for line in lines:
            _, name, encoded = line.split(" ")
            region, replica = name.removeprefix(origin + "/").split("/")
            keys = {key for s in self._chains[region] if (key := s.keys.get(int(replica)))}
            prefix, blob = f"{name}\n".encode() + ED25519_NOTE_KEY_TYPE, base64.b64decode(encoded)
            key = next((k for k in keys if sha256(prefix + k).digest()[:4] == blob[:4]), None)
            if not key or not _is_signed(key, text.encode(), blob[4:]):
                raise EvidenceError(f"the key id {blob[:4].hex()} or signature of {name} is bad")

    def get_keys(self, region: str, number: int) -> Iterable[bytes]:
        """Return the keys of the set with `number`; -1 is the latest."""
        return self._chains[region][number].keys.values()

    def _list_sets(self, region: str, height: int) -> list[MemberSet]:
        """Return the set at `height`, and the later ones."""
        chain = self._chains[region]
        return chain[sum(member_set.height < height for member_set in chain[1:]) :]

    def _encode_message(self, value_hash: bytes) -> bytes:
        return bytes([SIGNED_MESSAGE_TAG, VERSION]) + self.ledger_id + value_hash

    def _verify_majority(
        self, voters: MemberSet, signatures: list[Signature], value_hash: bytes
    ) -> None:
        signers = [signature.replica for signature in signatures]
        if signers != sorted(set(signers)) or 2 * len(signers) <= len(voters.keys):
            raise EvidenceError(f"the signers {signers} are no majority of {voters.region}")
        for replica, value in signatures:
            key = voters.keys.get(replica)
            if not key or not _is_signed(key, self._encode_message(value_hash), value):
                raise EvidenceError(f"the signature of {voters.region}-{replica} is bad")


def _is_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(message, signature)
    except BadSignatureError:
        return False
    return True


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
    destination = get_region(first.request.credit_account)
    _verify_outcome(proof, root)
    _verify_refund(proof)
    expected_regions = _list_expected_regions(proof, unavailable_regions)
    regions = [step["region"] for step in list_steps(proof)]
    if regions != expected_regions:
        raise EvidenceError(f"the steps are in {regions}, expected {expected_regions}")
    for event in later:
        is_same = event.destination == destination or event.request == first.request
        if not is_same or not event.sequence <= first.sequence < event.sequence + event.count:
            raise EvidenceError(f"the step {event} does not belong to {first}")


def _verify_refund(proof: Proof) -> None:
    """Verify a refund in `proof` against its decision, and the heads in its checkpoint."""
    events = [step.chained.event for step in proof.steps]
    if not (refund := next((event for event in events if event.kind == "refund"), None)):
        return
    checkpoint, sequence, transfer = proof.checkpoint, refund.sequence, refund.request
    source, destination = map(get_region, (transfer.account, transfer.credit_account))
    outgoing = _get_channel(checkpoint, source, destination)
    is_source_stopped = _get_channel(checkpoint, source, source).is_stopped
    is_stopped = outgoing.is_stopped or is_source_stopped
    # The reason of each decision, which is None for a credit.
    decisions = [event.reason for event in events if event.kind in ENDINGS_BY_DECISION]
    if proof.outcome:
        decisions.append(proof.outcome.refusals.get(sequence))
    is_counted = sequence < outgoing.resolved_count
    if refund.reason == "channel_stopped" and decisions:
        # A verdict refunds with this reason, whatever that of the unknown refusal was.
        if None in decisions or not (is_stopped or destination in checkpoint.heads[source].epochs):
            raise EvidenceError(f"{refund} follows {decisions}, expected a refusal and an alarm")
    elif refund.reason == "channel_stopped":
        # A source with an alarm about itself may have used the sequence number twice.
        is_decided = sequence < _get_channel(checkpoint, destination, source).decided_count
        if not is_stopped or (is_decided and not is_source_stopped):
            raise EvidenceError(f"{refund} is not of an undecided hold on a stopped channel")
    elif decisions != [refund.reason] and (decisions or not is_counted):
        raise EvidenceError(f"{refund} follows the decisions {decisions}, expected its refusal")
    if is_counted or (is_stopped and checkpoint.heads[source].is_concealed):
        return
    # Only a stopped channel skips a hold. The counter stays at that hold, while the flows go on.
    ending_count = sum(
        count
        for (_, name), (count, _) in outgoing.flows.items()
        if name in ("released", "refunded")
    )
    count, amount = outgoing.flows.get((transfer.currency, "refunded"), (0, 0))
    has_skipped_hold = is_stopped and outgoing.resolved_count < min(sequence, ending_count)
    if not has_skipped_hold or count == 0 or amount < transfer.amount:
        raise EvidenceError(f"the head of {source} does not count {refund}")


def _list_expected_regions(proof: Proof, unavailable_regions: list[str]) -> list[str]:
    """Return the region of each step that the checkpoint's counters require."""
    checkpoint = proof.checkpoint
    first, *later = (step.chained.event for step in proof.steps)
    source, destination = map(get_region, (first.request.account, first.request.credit_account))
    regions = [source]
    if first.kind == "hold" and [event.kind for event in later] == ["cancellation"]:
        regions.append(source)
    elif first.kind == "hold" or first.kind in ENDINGS_BY_DECISION:
        outgoing = _get_channel(checkpoint, source, destination)
        if first.sequence >= outgoing.sent_count:
            raise EvidenceError(
                f"checkpoint {checkpoint.number} does not cover the hold of {first}"
            )
        is_decided = first.sequence < _get_channel(checkpoint, destination, source).decided_count
        if is_decided and destination not in unavailable_regions:
            regions.append(destination)
        has_refund = any(event.kind == "refund" for event in later)
        if has_refund or first.sequence < outgoing.resolved_count:
            regions.append(source)
    return regions


def _verify_outcome(proof: Proof, root: bytes) -> None:
    if not (outcome := proof.outcome):
        return
    first, *later = (step.chained.event for step in proof.steps)
    source, destination = map(get_region, (first.request.account, first.request.credit_account))
    earlier, path = outcome.earlier or (proof.checkpoint, proof.checkpoint_path)
    verify_range([earlier.hash], earlier.number - 1, path, proof.checkpoint.number, root)
    tree = _get_channel(earlier, destination, source).outcomes
    verify_range([outcome.hash], outcome.parcel_index, outcome.path, *tree)
    # `_verify_refund` compares a refund's reason with the parcel.
    reasons = {event.reason for event in later if event.kind != "refund"}
    reasons.add(outcome.refusals.get(first.sequence))
    if first.kind != "hold" or first.sequence not in outcome.sequences or len(reasons) > 1:
        raise EvidenceError(f"the parcel {outcome} does not belong to {first} and {later}")


def _get_channel(checkpoint: Checkpoint, region: str, peer: str) -> Channel:
    head = checkpoint.heads.get(region)
    empty = Channel(TreeHead(0, b""), 0, 0, 0, {}, is_stopped=False, cancelled={})
    return head.channels[peer] if head else empty
