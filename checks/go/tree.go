package verifier

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

var emptyTree = treeHead{Root: sha256.Sum256(nil)}

func verifyPath(leaf tlog.Hash, index uint64, path []tlog.Hash, tree treeHead) error {
	return tlog.CheckRecord(path, int64(tree.Size), tree.Root, int64(index), leaf)
}

func verifyConsistency(oldTree, newTree treeHead, proof []tlog.Hash) error {
	if oldTree == emptyTree && len(proof) == 0 {
		return nil
	}
	return tlog.CheckTree(proof, int64(newTree.Size), newTree.Root, int64(oldTree.Size), oldTree.Root)
}

// verifyRange verifies that leaves start at firstIndex in tree.
func verifyRange(leaves []tlog.Hash, firstIndex uint64, proof []tlog.Hash, tree treeHead) error {
	if len(leaves) == 1 {
		return verifyPath(leaves[0], firstIndex, proof, tree)
	}
	root, err := computeRangeRoot(leaves, firstIndex, proof, tree.Size)
	if err == nil && root != tree.Root {
		return errors.New("the range proof does not lead to the root")
	}
	return err
}

// computeRangeRoot returns the root of the tree of size that has leaves from firstIndex.
func computeRangeRoot(leaves []tlog.Hash, firstIndex uint64, proof []tlog.Hash, size uint64) (tlog.Hash, error) {
	count := uint64(len(leaves))
	if count == 0 || firstIndex >= size || count > size-firstIndex {
		return tlog.Hash{}, fmt.Errorf("%d leaves from index %d are not in a tree of %d", count, firstIndex, size)
	}
	usedCount := 0
	readHash := func() (hash tlog.Hash) {
		if usedCount++; usedCount <= len(proof) {
			hash = proof[usedCount-1]
		}
		return hash
	}
	var reconstructRoot func(start, end uint64) tlog.Hash
	reconstructRoot = func(start, end uint64) tlog.Hash {
		if end-start == 1 {
			return leaves[start-firstIndex]
		}
		middle := start + 1<<(bits.Len64(end-start-1)-1)
		switch {
		case firstIndex+count <= middle:
			return tlog.NodeHash(reconstructRoot(start, middle), readHash())
		case firstIndex >= middle:
			right := reconstructRoot(middle, end)
			return tlog.NodeHash(readHash(), right)
		default:
			return tlog.NodeHash(reconstructRoot(start, middle), reconstructRoot(middle, end))
		}
	}
	root := reconstructRoot(0, size)
	if usedCount != len(proof) {
		return tlog.Hash{}, fmt.Errorf("the range proof has %d hashes; expected %d", len(proof), usedCount)
	}
	return root, nil
}
