package verifier

import (
	"bytes"
	"errors"
	"math/big"

	"golang.org/x/mod/sumdb/tlog"
)

const maxParcelSize = 256

var (
	errNoFault = errors.New("the evidence proves no fault")
	kindNames  = []string{"fork", "rollback", "invalid_head", "lost"}
)

// commitment is what a verified witness commits to. The arrays are indexed by auditTree.
type commitment struct {
	region region
	trees  [2]treeHead
	// A receipt has only the size of the tree of blocks.
	hasRoots bool
}

// verifyWitness also accepts retired keys. Those of all sets are valid at height 0.
func (root *trustRoot) verifyWitness(w witness) (commitment, error) {
	switch {
	case w.Receipt != nil:
		header := w.Receipt.Header
		return commitment{header.Region, [2]treeHead{{Size: header.Height}}, false}, root.verifyDecodedReceipt(w.Receipt, 0)
	case w.Head != nil:
		h := w.Head.Head
		return commitment{h.Region, [2]treeHead{h.Blocks, h.Checkpoints}, true}, root.verifyAlarmHead(w.Head)
	default:
		s := w.Statement.Statement
		return commitment{s.Region, [2]treeHead{s.Blocks, s.Checkpoints}, true}, root.verifySignature(s, s.Region, 0, w.Statement.Signature)
	}
}

// verifyEvidence implements the section "Verifying evidence of a fault". It returns the region at
// fault and the kind of fault.
func (root *trustRoot) verifyEvidence(data []byte) (region, string, error) {
	var e evidence
	if err := decodeValue(data, &e); err != nil {
		return 0, "", err
	}
	var earlier witness
	var later *signedStatement
	var isFault func(old, current commitment) bool
	kind, mayDiffer := "fork", false
	switch {
	case e.Alarm != nil:
		return e.Alarm.Region, kindNames[e.Alarm.Kind], root.verifyAlarm(e.Alarm)
	case e.Rollback != nil:
		earlier, later, kind = e.Rollback.Witness, &e.Rollback.Statement, "rollback"
		isFault = func(old, current commitment) bool {
			return later.Statement.Nonce == computeHash(e.Rollback.Challenge) &&
				containsAny(e.Rollback.Challenge.Witnesses, computeHash(earlier)) &&
				(current.trees[0].Size < old.trees[0].Size || current.trees[1].Size < old.trees[1].Size)
		}
	case e.Fork != nil:
		earlier, later, mayDiffer = e.Fork.Witness, &e.Fork.Statement, e.Fork.Tree == 1
		isFault = func(old, current commitment) bool {
			return old.hasRoots && e.Fork.Prefix.provesFork(old.trees[e.Fork.Tree], current.trees[e.Fork.Tree])
		}
	default:
		fields := e.ContradictedReceipt
		earlier, later = witness{Receipt: &fields.Receipt}, &fields.Statement
		isFault = func(old, current commitment) bool {
			hash := computeHash(fields.Header)
			return verifyPath(hash, old.trees[0].Size-1, fields.Path, current.trees[0]) == nil &&
				hash != computeHash(fields.Receipt.Header)
		}
	}
	old, err := root.verifyWitness(earlier)
	if err != nil {
		return 0, "", err
	}
	current, err := root.verifyWitness(witness{Statement: later})
	if err == nil && (old.region != current.region && !mayDiffer || !isFault(old, current)) {
		err = errNoFault
	}
	return current.region, kind, err
}

func (proof prefixProof) provesFork(old, current treeHead) bool {
	return verifyConsistency(treeHead{old.Size, proof.Root}, current, proof.Hashes) == nil && proof.Root != old.Root
}

func (root *trustRoot) verifyAlarm(a *alarm) error {
	for index := range a.Heads {
		if a.Heads[index].Head.Region != a.Region {
			return errors.New("the alarm has a head of another region")
		}
		if err := root.verifyAlarmHead(&a.Heads[index]); err != nil {
			return err
		}
	}
	if len(a.Heads) == 0 && a.Proof != nil && a.Proof.MemberSets != nil && kindNames[a.Kind] == "fork" &&
		root.provesMemberFork(a.Region, a.Proof.MemberSets.First, a.Proof.MemberSets.Second) {
		return nil
	}
	if a.deriveKind(len(root.Regions)) != kindNames[a.Kind] {
		return errNoFault
	}
	return nil
}

// deriveKind returns "" if the heads and the proof show no fault.
func (a *alarm) deriveKind(regionCount int) string {
	if len(a.Heads) == 1 {
		only := a.Heads[0].Head
		if a.Proof == nil && !only.isValid(regionCount) ||
			a.Proof != nil && a.Proof.Parcels != nil && a.Proof.Parcels.provesInvalidParcel(only) {
			return "invalid_head"
		}
	}
	if len(a.Heads) != 2 {
		return ""
	}
	first, second := a.Heads[0].Head, a.Heads[1].Head
	switch {
	case first.getEpoch() != second.getEpoch():
	case a.Proof != nil:
		if p := a.Proof.Prefix; p != nil && p.Proof.provesFork(first.getTree(p.Tree), second.getTree(p.Tree)) {
			return "fork"
		}
	case second.Blocks.Size < first.Blocks.Size && !second.canPrecede(first):
		return "rollback"
	case second.Blocks.Size == first.Blocks.Size && !bytes.Equal(first.encoding, second.encoding),
		second.Blocks.Size > first.Blocks.Size && !first.canPrecede(second):
		return "fork"
	}
	return ""
}

func (h head) getChannel(peer region) channel {
	if int(peer) < len(h.Channels) {
		return h.Channels[peer]
	}
	return channel{}
}

// removeSalt returns the channel at index, with an empty tree where it stores the head's salt.
func (h head) removeSalt(index int) channel {
	side := h.getChannel(region(index))
	if index == int(h.Region) && h.hasSalt() {
		side.Holds = emptyTree
	}
	return side
}

func (h head) getTree(tree headTree) treeHead {
	if tree.Checkpoints != nil {
		return h.Checkpoints
	}
	if tree.Stream == nil {
		return h.Blocks
	}
	side := h.removeSalt(int(tree.Stream.Peer))
	return []treeHead{side.Holds, side.Outcomes}[tree.Stream.Stream]
}

func (h head) isValid(regionCount int) bool {
	surplus := sums{}
	for code, regional := range h.Totals {
		surplus.add(code, new(big.Int).SetUint64(regional.Available), new(big.Int).SetUint64(regional.Held), regional.Redeemed.Int)
		surplus.subtract(code, regional.Issued.Int)
	}
	for _, side := range h.Channels {
		for code, own := range side.Flows {
			surplus.add(code, own.Released.Amount.Int)
			surplus.subtract(code, own.Credited.Amount.Int)
		}
	}
	own := h.removeSalt(int(h.Region))
	isOwnEmpty := own.Holds == emptyTree && own.Outcomes == emptyTree && len(own.Flows) == 0 &&
		own.SentCount|own.ResolvedCount|own.DecidedCount == 0
	return len(h.Channels) == regionCount && isOwnEmpty && h.hasCorrectHeld() && surplus.isZero()
}

func (h head) canPrecede(later head) bool {
	canExtend := func(old, current treeHead) bool { return old.Size < current.Size || old == current }
	result := h.TimeMs <= later.TimeMs && canExtend(h.Checkpoints, later.Checkpoints)
	for index := 0; index < len(h.Channels) && index < len(later.Channels); index++ {
		old, current := h.removeSalt(index), later.removeSalt(index)
		result = result && canExtend(old.Holds, current.Holds) && canExtend(old.Outcomes, current.Outcomes) &&
			old.SentCount <= current.SentCount && old.ResolvedCount <= current.ResolvedCount &&
			old.DecidedCount <= current.DecidedCount
		for code, before := range old.Flows {
			after := current.Flows[code]
			result = result && after.Sent.isAtLeast(before.Sent) && after.Released.isAtLeast(before.Released) &&
				after.Refunded.isAtLeast(before.Refunded) && after.Credited.isAtLeast(before.Credited) &&
				after.Refused.isAtLeast(before.Refused)
		}
	}
	return result
}

func (proof *parcelProof) provesInvalidParcel(h head) bool {
	var leaves []tlog.Hash
	for _, parcel := range proof.Parcels {
		leaves = append(leaves, hashItem(parcel))
	}
	if verifyRange(leaves, proof.FirstIndex, proof.Hashes, h.getTree(headTree{Stream: &proof.Name})) != nil {
		return false
	}
	side := h.getChannel(proof.Name.Peer)
	limit, next := []uint64{side.SentCount, side.DecidedCount}[proof.Name.Stream], uint64(0)
	for offset, parcel := range proof.Parcels {
		first, count, isValid := decodeParcel(parcel, h.Region, proof.Name)
		isPredecessorKnown := offset > 0 || proof.FirstIndex == 0
		if !isValid || count < 1 || count > maxParcelSize || first > limit || count > limit-first ||
			isPredecessorKnown && first != next {
			return true
		}
		next = first + count
	}
	return false
}

// splitItem returns the encodings of a stream item's cancellation mask, if any, and of its parcel.
func splitItem(item []byte) (mask, parcel []byte) {
	const maskSize = 2 + 2*maxParcelSize/8
	if len(item) >= maskSize && item[0] == (cancellationMask{}).getTag() {
		return item[:maskSize:maskSize], item[maskSize:]
	}
	return nil, item
}

func hashItem(item []byte) tlog.Hash {
	mask, parcel := splitItem(item)
	leaf := tlog.RecordHash(parcel)
	if mask == nil {
		return leaf
	}
	return tlog.RecordHash(append(mask, leaf[:]...))
}

func isValidMask(data []byte, holdCount int) bool {
	var mask cancellationMask
	isValid, markedCount := decodeValue(data, &mask) == nil, 0
	for offset := 0; offset < maxParcelSize; offset++ {
		count := int(mask.Cancelled[offset/8]>>(offset%8)&1 + mask.Expired[offset/8]>>(offset%8)&1)
		isValid = isValid && (count == 0 || count == 1 && offset < holdCount)
		markedCount += count
	}
	return isValid && markedCount > 0
}

func decodeParcel(data []byte, sender region, name streamName) (first, count uint64, isValid bool) {
	if name.Stream == 0 {
		var holds holdParcel
		mask, parcel := splitItem(data)
		isValid = decodeValue(parcel, &holds) == nil && (mask == nil || isValidMask(mask, len(holds.Transfers)))
		for _, held := range holds.Transfers {
			isValid = isValid && held.DebitAccount.getRegion() == sender && held.CreditAccount.getRegion() == name.Peer
		}
		for index, change := range holds.TimeChanges {
			isOrdered := index == 0 || holds.TimeChanges[index-1].Index < change.Index
			isValid = isValid && isOrdered && int(change.Index) < len(holds.Transfers)
		}
		return holds.FirstSequence, uint64(len(holds.Transfers)), isValid
	}
	var outcomes outcomeParcel
	isValid = decodeValue(data, &outcomes) == nil && outcomes.hasValidOffsets()
	return outcomes.FirstSequence, uint64(outcomes.Count), isValid
}

func (parcel *outcomeParcel) hasValidOffsets() bool {
	for index, refusal := range parcel.Refusals {
		if refusal.Offset >= parcel.Count || index > 0 && parcel.Refusals[index-1].Offset >= refusal.Offset {
			return false
		}
	}
	return true
}
