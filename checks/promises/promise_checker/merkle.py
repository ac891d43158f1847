"""RFC 6962 trees, written as the recursive definitions of the RFC."""

from collections.abc import Sequence
from hashlib import sha256


class EvidenceError(Exception):
    """A receipt, proof or checkpoint is malformed or does not verify."""


def hash_leaf(data: bytes) -> bytes:
    """Return the hash of a leaf."""
    return sha256(b"\x00" + data).digest()


def hash_children(left: bytes, right: bytes) -> bytes:
    """Return the hash of an inner node."""
    return sha256(b"\x01" + left + right).digest()


def _get_left_size(size: int) -> int:
    return 1 << ((size - 1).bit_length() - 1)


def verify_range(
    leaves: Sequence[bytes], first_index: int, path: Sequence[bytes], size: int, root: bytes
) -> None:
    """Verify that `leaves` start at `first_index` in the tree with `size` and `root`.

    For one leaf, `path` is the RFC 6962 audit path.
    """
    if (computed_root := compute_range_root(leaves, first_index, path, size)) != root:
        raise EvidenceError(
            f"{len(leaves)} leaves from index {first_index} of {size} "
            f"give root {computed_root.hex()}, expected {root.hex()}"
        )


def compute_range_root(
    leaves: Sequence[bytes], first_index: int, path: Sequence[bytes], size: int
) -> bytes:
    """Return the root of the tree with `size` in which `leaves` start at `first_index`."""
    end_index = first_index + len(leaves)
    description = f"leaves {first_index}..{end_index} of {size}"
    if not first_index < end_index <= size:
        raise EvidenceError(f"{description} are out of range")
    siblings = iter(path)

    def take_sibling() -> bytes:
        sibling = next(siblings, None)
        if sibling is None:
            raise EvidenceError(f"the path for {description} is too short")
        return sibling

    def compute_subtree(start: int, end: int) -> bytes:
        if end - start == 1:
            return leaves[start - first_index]
        split = start + _get_left_size(end - start)
        if end_index <= split:
            return hash_children(compute_subtree(start, split), take_sibling())
        if first_index >= split:
            right = compute_subtree(split, end)
            return hash_children(take_sibling(), right)
        return hash_children(compute_subtree(start, split), compute_subtree(split, end))

    computed_root = compute_subtree(0, size)
    if next(siblings, None) is not None:
        raise EvidenceError(f"the path for {description} is too long")
    return computed_root
