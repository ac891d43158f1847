"""The leaves of events, which the decisions on one channel batch can share."""

from collections.abc import Sequence
from typing import NamedTuple

from ._encoding import Tag, compute_range_root, encode_integer, encode_list, hash_value
from .errors import InvalidReceiptError

BATCH_VERSION = 4
MAX_BATCH_SIZE = 256


class BatchProof(NamedTuple):
    """Leads from a run of decisions to their leaf. `refusals` has offsets and reason numbers."""

    offset: int
    run_length: int
    batch_size: int
    refusals: list[tuple[int, int]]
    record_hash: bytes
    hashes: list[bytes]


class Decision(NamedTuple):
    """The parts of a decision that a shared leaf covers. Only a run's first one has a `proof`."""

    sequence: int
    transfer_hash: bytes
    reason_number: int | None
    proof: BatchProof | None


def compute_event_leaves(
    hashes: Sequence[bytes], decisions: Sequence[Decision | None], first_index: int
) -> list[bytes]:
    """Return the leaves of the events with `hashes`. `decisions` has `None` for other events."""
    leaves: list[bytes] = []
    while (start := len(leaves)) < len(hashes):
        if (first := decisions[start]) and (proof := first.proof):
            run = decisions[start : start + proof.run_length]
            leaf = _compute_shared_leaf(proof, run, first_index + start, first.sequence)
            leaves += [leaf] * len(run)
        else:
            leaves.append(hashes[start])
    return leaves


def _compute_shared_leaf(
    proof: BatchProof, run: Sequence[Decision | None], index: int, sequence: int
) -> bytes:
    """Return the hash of the `DecisionBatch` of `run`, which starts at `index` and `sequence`."""
    offsets = [offset for offset, _ in proof.refusals]
    if (
        proof.batch_size > MAX_BATCH_SIZE
        or not 1 <= proof.run_length == len(run)
        or offsets != sorted({offset for offset in offsets if offset < proof.batch_size})
        or proof.offset > min(index, sequence)
    ):
        raise InvalidReceiptError(f"the batch proof of event {index} is malformed")
    first_index, first_sequence = index - proof.offset, sequence - proof.offset
    reason_numbers, transfer_hashes = dict(proof.refusals), []
    for offset, decision in enumerate(run, proof.offset):
        if (
            decision is None
            or (decision.proof and offset > proof.offset)
            or decision.sequence != first_sequence + offset
            or decision.reason_number != reason_numbers.get(offset)
        ):
            raise InvalidReceiptError(
                f"event {first_index + offset} is not the decision at offset {offset} of its batch"
            )
        transfer_hashes.append(decision.transfer_hash)
    fields = [
        *map(encode_integer, (first_index, first_sequence, proof.batch_size)),
        compute_range_root(transfer_hashes, proof.offset, proof.hashes, proof.batch_size),
        encode_list([b"".join(map(encode_integer, refusal)) for refusal in proof.refusals]),
        proof.record_hash,
    ]
    return hash_value(Tag.DECISION_BATCH, b"".join(fields), BATCH_VERSION)
