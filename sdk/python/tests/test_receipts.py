"""Verification against the published test vectors, and the receipt file."""

import base64
import json
from contextlib import nullcontext
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
from nacl.signing import SigningKey

from zledger import InvalidReceiptError, Outcome, Status, TrustRoot, verify_receipt
from zledger._encoding import (
    Reader,
    Tag,
    compute_range_root,
    encode_integer,
    encode_list,
    hash_value,
)
from zledger.events import read_block_time
from zledger.models import Position
from zledger.receipts import ProvenEvents, ReceiptFile
from zledger.trust_root import Signature

VECTOR_DIRECTORY = Path(__file__).parents[3] / "test-vectors"
TRUST_ROOT = TrustRoot.load(VECTOR_DIRECTORY / "trust-root.json")


def load_vectors(name: str) -> list[Any]:
    return list(json.loads((VECTOR_DIRECTORY / name).read_bytes()))


RECEIPTS = {vector["name"]: vector for vector in load_vectors("receipts.json")} | {
    vector["name"]: vector
    for name in ("batches.json", "cancellations.json")
    for vector in load_vectors(name)
    if vector["file"] == "receipts.json"
}


@pytest.mark.parametrize("name", RECEIPTS)
def test_receipt_vector(name: str) -> None:
    if RECEIPTS[name]["valid"]:
        assert verify_receipt(RECEIPTS[name]["receipt"], TRUST_ROOT).events
    else:
        with pytest.raises(InvalidReceiptError):
            verify_receipt(RECEIPTS[name]["receipt"], TRUST_ROOT)


def test_block_time_omits_the_epoch() -> None:
    # 1000 ms in epoch 1, which is bit 48.
    time = read_block_time(Reader(bytes.fromhex("e8878080808040")))
    assert time.isoformat() == "1970-01-01T00:00:01+00:00"


def test_member_set_vectors() -> None:
    for vector in load_vectors("member-sets.json"):
        if "head" in vector or "evidence" in vector:
            continue
        trust_root = TrustRoot.load(VECTOR_DIRECTORY / "trust-root.json")
        with nullcontext() if vector["valid"] else pytest.raises(InvalidReceiptError):
            trust_root.add_member_sets(vector["sets"])
            if "receipt" in vector:
                verify_receipt(vector["receipt"], trust_root)


def test_range_proof_vectors() -> None:
    for vector in load_vectors("range-proofs.json"):
        leaves, proof = ([*map(bytes.fromhex, vector[key])] for key in ("leaves", "proof"))
        try:
            root = compute_range_root(leaves, vector["first_index"], proof, vector["tree"]["size"])
        except InvalidReceiptError:
            root = b""
        assert (root.hex() == vector["tree"]["root"]) == vector["valid"], vector["name"]


def test_events_with_a_shared_leaf_are_ordinary_decisions() -> None:
    events = verify_receipt(RECEIPTS["inner run"]["receipt"], TRUST_ROOT).events
    credit, refusal = (True, Status.SETTLED, None), (True, Status.REFUNDED, "account_not_found")
    assert [(it.is_decision, it.status, it.reason) for it in events] == [credit, refusal] * 2


@pytest.mark.parametrize("name", ["three events", "runs of two adjacent batches"])
def test_every_changed_byte_and_length_is_refused(name: str) -> None:
    data = base64.b64decode(RECEIPTS[name]["receipt"])
    variants = [data + b"\0", *(data[:length] for length in range(len(data)))]
    for index, byte in enumerate(data):
        variants += [data[:index] + bytes([byte ^ bit]) + data[index + 1 :] for bit in (1, 128)]
    for variant in variants:
        with pytest.raises(InvalidReceiptError):
            verify_receipt(base64.b64encode(variant).decode(), TRUST_ROOT)


def test_valid_receipt_does_not_prove_another_request_status_or_position() -> None:
    text = RECEIPTS["one event"]["receipt"]
    receipt, events = verify_receipt(text, TRUST_ROOT), ProvenEvents([text], TRUST_ROOT)
    event = receipt.events[0]
    position = Position(region=receipt.region, height=receipt.height, index=receipt.first_index)
    outcome = Outcome(id="", status=event.status, reason=event.reason, position=position)
    events.check_result(outcome, event.operation, event.fields)

    with pytest.raises(InvalidReceiptError, match="another request"):
        events.check_result(outcome, event.operation, {**event.fields, "amount": Decimal(7)})
    changes: list[tuple[dict[str, object], str]] = [
        ({"status": Status.REJECTED, "reason": "account_frozen"}, "its receipt has"),
        ({"position": position.model_copy(update={"height": 99})}, "no receipt covers"),
    ]
    for change, message in changes:
        with pytest.raises(InvalidReceiptError, match=message):
            events.check_result(outcome.model_copy(update=change), event.operation, event.fields)


def test_receipt_file_drops_a_line_that_a_crash_tore(tmp_path: Path) -> None:
    path = tmp_path / "receipts.jsonl"
    path.write_bytes(b'{"a":1}\n{"b"')
    ReceiptFile(path).append_reply(b'{"c":3}\n')
    assert path.read_bytes() == b'{"a":1}\n{"c":3}\n'


def test_receipt_file_drops_the_zeros_of_a_power_cut(tmp_path: Path) -> None:
    path = tmp_path / "receipts.jsonl"
    for tail in (b"\0\0", b"\n\0\0", b'\n{"b"\0\0', b'\n{"b\0\0:2}\n'):
        path.write_bytes(b'{"a":1}' + tail)
        ReceiptFile(path).append_reply(b'{"c":3}')
        assert path.read_bytes() == b'{"a":1}\n{"c":3}\n'


def test_receipt_file_keeps_a_whole_reply_without_a_newline(tmp_path: Path) -> None:
    path = tmp_path / "receipts.jsonl"
    for contents in (b'{"a":1}', b'{"a":1}\n{"b":2}', b'{\n  "a": 1\n}'):
        path.write_bytes(contents)
        ReceiptFile(path).append_reply(b'{"c":3}')
        assert path.read_bytes() == contents + b'\n{"c":3}\n'


def test_archived_receipt_file_is_created_again_with_its_member_sets(tmp_path: Path) -> None:
    path, sets_path = tmp_path / "receipts", tmp_path / "receipts.member-sets-sg-1.json"
    file = ReceiptFile(path)
    file.save_member_sets("sg", 1, b'{"number":1,"sets":["a"]}')
    path.unlink()
    sets_path.unlink()
    file.append_reply(b"{}")
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"{}\n", 0o600)
    assert json.loads(sets_path.read_bytes())["sets"] == ["a"]


def test_member_sets_that_a_region_has_lost_are_not_overwritten(tmp_path: Path) -> None:
    file = ReceiptFile(tmp_path / "receipts")
    for sets in (["a"], ["a", "x"], ["b", "x"], ["b", "x"], ["a"], ["c"]):
        file.save_member_sets("sg", 1, json.dumps({"number": 1, "sets": sets}).encode())
    paths = tmp_path.glob("receipts.member-sets-sg-*.json")
    saved = sorted(json.loads(path.read_bytes())["sets"] for path in paths)
    assert saved == [["a", "x"], ["b", "x"], ["c"]]


class SigningLedger:
    """Two regions, each of whose replicas 0 to 2 starts with the key of that seed."""

    def __init__(self) -> None:
        keys = [self.create_key(seed).verify_key.encode().hex() for seed in range(3)]
        regions = [{"name": name, "banks": [], "replica_keys": keys} for name in ("sg", "fra")]
        self.trust_root = TrustRoot(json.dumps({"version": 1, "regions": regions}).encode())

    @staticmethod
    def create_key(seed: int) -> SigningKey:
        return SigningKey(bytes([seed]) * 32)

    def sign_digest(self, seed: int, digest: bytes) -> bytes:
        message = Tag.SIGNED_DIGEST.encode_prefix() + self.trust_root.ledger_id + digest
        return self.create_key(seed).sign(message).signature

    def endorse_set(self, seeds: list[int]) -> str:
        """Return set 1 of `sg` with the keys of `seeds`, which replicas 0 and 1 endorse."""
        members = [
            bytes([index]) + self.create_key(seed).verify_key.encode() + b"\1\0"
            for index, seed in enumerate(seeds)
        ]
        fields = b"\0\1" + self.trust_root.ledger_id + b"\5" + encode_list(members)
        digest = hash_value(Tag.MEMBER_SET, fields)
        signatures = encode_list([bytes([it]) + self.sign_digest(it, digest) for it in range(2)])
        prefix = Tag.ENDORSED_MEMBER_SET.encode_prefix()
        return base64.b64encode(prefix + fields + signatures).decode()

    def is_accepted(self, replica: int, seed: int) -> bool:
        signature = Signature(replica, self.sign_digest(seed, bytes(32)))
        try:
            self.trust_root.verify_signature("sg", 9, bytes(32), signature)
        except InvalidReceiptError:
            return False
        return True


def test_reply_of_another_region_changes_no_key() -> None:
    ledger = SigningLedger()
    ledger.trust_root.follow_region("fra", [ledger.endorse_set([0, 1])])
    assert ledger.is_accepted(2, 2)
    ledger.trust_root.follow_region("sg", [ledger.endorse_set([0, 1, 12])])
    ledger.trust_root.follow_region("fra", [ledger.endorse_set([0, 1])])
    assert (ledger.is_accepted(2, 2), ledger.is_accepted(2, 12)) == (False, True)


def test_fork_is_followed_unless_only_retired_keys_endorse_it() -> None:
    ledger = SigningLedger()
    ledger.trust_root.follow_region("sg", [ledger.endorse_set([0, 1, 2, 3])])
    ledger.trust_root.follow_region("sg", [ledger.endorse_set([10, 11, 2, 13])])
    assert (ledger.is_accepted(3, 3), ledger.is_accepted(3, 13)) == (False, True)
    with pytest.raises(InvalidReceiptError, match="only retired keys"):
        ledger.trust_root.follow_region("sg", [ledger.endorse_set([0, 1, 2, 3])])
    ledger.trust_root.follow_region("sg", [])
    assert (ledger.is_accepted(0, 0), ledger.is_accepted(3, 13)) == (False, True)


@pytest.mark.parametrize(
    ("signer", "is_decision", "debit", "credit", "error"),
    [
        ("sg", False, "sg", "fra", None),
        ("sg", True, "fra", "sg", None),
        ("fra", False, "sg", "sg", "not of region sg"),
        ("fra", True, "sg", "fra", "not of region sg"),
        ("sg", False, "fra", "sg", "an account of another region"),
        ("sg", True, "sg", "fra", "an account of another region"),
    ],
)
def test_reply_of_a_region_needs_its_own_receipt_about_its_own_account(
    signer: str, debit: str, credit: str, error: str | None, *, is_decision: bool
) -> None:
    ledger = SigningLedger()
    get_index = ledger.trust_root.region_names.index
    accounts = bytes([get_index(debit), 1, get_index(credit), 2])
    transfer = bytes(16) + accounts + b"\1" + encode_integer(978) + b"\0\0"
    event = (b"\1\0" if is_decision else b"\0\0") + transfer + b"\0"
    header = bytes([get_index(signer), 1]) + bytes(32) + b"\1\0\1" + hash_value(Tag.EVENT, event)
    signature = ledger.sign_digest(0, hash_value(Tag.BLOCK_HEADER, header))
    receipt = Tag.RECEIPT.encode_prefix() + header + b"\0" + signature + b"\0\1" + event + b"\0"
    text = base64.b64encode(receipt).decode()
    assert verify_receipt(text, ledger.trust_root).region == signer
    with pytest.raises(InvalidReceiptError, match=error) if error else nullcontext():
        ProvenEvents([text], ledger.trust_root, "sg")
