package verifier

import (
	"encoding/binary"
	"fmt"
	"math"
	"reflect"

	"golang.org/x/mod/sumdb/tlog"
)

// This file implements the section "Shared leaves" of docs/formats.md.

const decisionBatchTag, decisionBatchVersion = 26, 4

// verifyEvents verifies that events start at firstIndex in tree.
func verifyEvents(events []event, firstIndex uint32, proof []tlog.Hash, tree treeHead) error {
	var leaves []tlog.Hash
	for len(leaves) < len(events) {
		rest := events[len(leaves):]
		if rest[0].BatchedDecision == nil {
			leaves = append(leaves, computeEventHash(rest[0]))
			continue
		}
		index := uint64(firstIndex) + uint64(len(leaves))
		leaf, err := computeSharedLeaf(rest, index)
		if err != nil {
			return fmt.Errorf("the batch proof of event %d: %w", index, err)
		}
		for count := rest[0].BatchedDecision.Proof.RunLength; count > 0; count-- {
			leaves = append(leaves, leaf)
		}
	}
	return verifyRange(leaves, uint64(firstIndex), proof, tree)
}

// computeSharedLeaf returns the leaf of the run that events[0] starts at index.
func computeSharedLeaf(events []event, index uint64) (leaf tlog.Hash, err error) {
	proof, sequence := events[0].BatchedDecision.Proof, events[0].getDecision().Sequence
	offset, outcomes := uint64(proof.Offset), outcomeParcel{Count: proof.BatchSize, Refusals: proof.Refusals.Items}
	switch {
	case proof.BatchSize > maxParcelSize || !outcomes.hasValidOffsets():
		return leaf, fmt.Errorf("batch_size %d or the refusals %v are invalid", proof.BatchSize, outcomes.Refusals)
	case uint64(proof.RunLength) > uint64(len(events)):
		return leaf, fmt.Errorf("run_length %d exceeds the %d remaining events", proof.RunLength, len(events))
	case offset > index || offset > sequence || index > math.MaxUint32:
		return leaf, fmt.Errorf("offset %d does not fit the index or the sequence %d", offset, sequence)
	}
	reasons := map[uint32]*reason{}
	for itemIndex, item := range outcomes.Refusals {
		reasons[item.Offset] = &outcomes.Refusals[itemIndex].Reason
	}
	var transfers []tlog.Hash
	for runOffset, member := range events[:proof.RunLength] {
		decided := member.getDecision()
		if runOffset > 0 && member.Decision == nil ||
			decided.Sequence < sequence || decided.Sequence-sequence != uint64(runOffset) ||
			!reflect.DeepEqual(decided.Refusal, reasons[proof.Offset+uint32(runOffset)]) {
			return leaf, fmt.Errorf("event %d of the run is not the batch's next decision", runOffset)
		}
		transfers = append(transfers, hashConcealed(decided.Transfer, decided.Transfer, 0))
	}
	root, err := computeRangeRoot(transfers, offset, proof.Hashes, uint64(proof.BatchSize))
	if err != nil {
		return leaf, err
	}
	data := []byte{decisionBatchTag, decisionBatchVersion}
	for _, integer := range []uint64{index - offset, sequence - offset, uint64(proof.BatchSize)} {
		data = binary.AppendUvarint(data, integer)
	}
	// The first byte of getFields is a version, which a nested value does not have.
	data = append(append(data, root[:]...), proof.Refusals.getFields()[1:]...)
	return tlog.RecordHash(append(data, proof.RecordHash[:]...)), nil
}
