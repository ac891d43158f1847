"""The range verifier against the definition of the tree."""

import unittest
from itertools import combinations

from promise_checker.merkle import EvidenceError, hash_children, hash_leaf, verify_range


def split_leaves(leaves: list[bytes]) -> tuple[list[bytes], list[bytes]]:
    split = max(2**level for level in range(8) if 2**level < len(leaves))
    return leaves[:split], leaves[split:]


def compute_root(leaves: list[bytes]) -> bytes:
    if len(leaves) == 1:
        return leaves[0]
    return hash_children(*map(compute_root, split_leaves(leaves)))


def prove_range(leaves: list[bytes], proven: list[bytes]) -> list[bytes]:
    if len(leaves) == 1:
        return []
    inside = [half for half in split_leaves(leaves) if set(half) & set(proven)]
    outside = [compute_root(half) for half in split_leaves(leaves) if half not in inside]
    return [node for half in inside for node in prove_range(half, proven)] + outside


class RangeTest(unittest.TestCase):
    def test_hash_of_empty_leaf_is_that_of_rfc_6962(self) -> None:
        expected = "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d"
        self.assertEqual(hash_leaf(b"").hex(), expected)

    def test_every_range_verifies_and_no_altered_one_does(self) -> None:
        other = hash_leaf(b"other")
        for size in range(1, 12):
            leaves = [hash_leaf(bytes([index])) for index in range(size)]
            root = compute_root(leaves)
            for start, end in combinations(range(size + 1), 2):
                proven = leaves[start:end]
                path = prove_range(leaves, proven)
                verify_range(proven, start, path, size, root)
                altered = [
                    ([other, *proven[1:]], start, path),
                    (proven, start + 1, path),
                    (proven, start, [*path, other]),
                    (proven, start, path[:-1] if path else [other]),
                ]
                for arguments in altered:
                    with self.assertRaises(EvidenceError):
                        verify_range(*arguments, size, root)
