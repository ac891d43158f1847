"""Verification against the published test vectors, and the receipt file."""

import base64
import json
from contextlib import nullcontext
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest

from zledger import InvalidReceiptError, Outcome, Status, TrustRoot, verify_receipt
from zledger._encoding import Reader, compute_range_root
from zledger.events import read_block_time
from zledger.models import Position
from zledger.receipts import ProvenEvents, ReceiptFile

VECTOR_DIRECTORY = Path(__file__).parents[3] / "test-vectors"
TRUST_ROOT = TrustRoot.load(VECTOR_DIRECTORY / "trust-root.json")


def load_vectors(name: str) -> list[Any]:
    return list(json.loads((VECTOR_DIRECTORY / name).read_bytes()))


RECEIPTS = {vector["name"]: vector for vector in load_vectors("receipts.json")}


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


def test_every_changed_byte_and_length_is_refused() -> None:
    data = base64.b64decode(RECEIPTS["three events"]["receipt"])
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
