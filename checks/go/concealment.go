package verifier

import (
	"encoding/binary"
	"math"
	"sort"

	"golang.org/x/mod/sumdb/tlog"
)

// This file implements the section "Concealed sums" of docs/formats.md.

// The size of the tree of holds in a head's own channel says what its root is.
const (
	saltMarker       = math.MaxUint64
	commitmentMarker = math.MaxUint64 - 1
)

func (h head) hasSalt() bool     { return h.getChannel(h.Region).Holds.Size == saltMarker }
func (h head) isConcealed() bool { return h.getChannel(h.Region).Holds.Size == commitmentMarker }

func (h head) getVersion() byte {
	if h.hasSalt() || h.isConcealed() {
		return 4
	}
	return formatVersion
}

// isInRange refuses a concealed head that has sums.
func (h head) isInRange() bool {
	summary := h.AccountsHeight.readmissions
	hasSums := len(h.Totals) > 0 || summary != nil && len(summary.Shortfalls) > 0
	for _, side := range h.Channels {
		hasSums = hasSums || len(side.Flows) > 0
		for _, cancelled := range side.getCancelled() {
			hasSums = hasSums || cancelled.getAmount().Sign() != 0
		}
	}
	return !(h.isConcealed() && hasSums)
}

func (c cut) hasConcealedHead() bool {
	for index := range c {
		if c.getHead(region(index)).isConcealed() {
			return true
		}
	}
	return false
}

// removeSums returns a cut that has only the counters and conditions of c.
func (c cut) removeSums() (counters cut) {
	for _, certified := range c {
		if certified != nil {
			h := head{Region: certified.Head.Region}
			for _, side := range certified.Head.Channels {
				isStopped := side.isStopped()
				if side.Flows, side.Condition = nil, (condition{}); isStopped {
					side.Condition.Stopped = &struct{}{}
				}
				h.Channels = append(h.Channels, side)
			}
			certified = &certifiedHead{Head: h}
		}
		counters = append(counters, certified)
	}
	return counters
}

// getFields returns the version and the fields of the form that is hashed.
func (h head) getFields() []byte {
	if !h.hasSalt() {
		return h.encoding
	}
	e := encoder{4, byte(h.Region)}
	e.writeTree(h.Blocks)
	e.writeIntegers(h.TimeMs)
	if summary := h.AccountsHeight.readmissions; summary != nil {
		e.writeIntegers(extensionMarker, uint64(len(summary.Epochs)))
		for _, start := range summary.Epochs {
			e = append(e, byte(start.Region))
			e.writeIntegers(uint64(start.Epoch))
			e.writeTree(start.Base)
			e.writeIntegers(start.StartHeight)
		}
		e.writeIntegers(0, uint64(len(summary.AbandonedCounts)))
		for destination := 0; destination <= math.MaxUint8; destination++ {
			if count, isListed := summary.AbandonedCounts[region(destination)]; isListed {
				e = append(e, byte(destination))
				e.writeIntegers(count)
			}
		}
	}
	e.writeIntegers(h.AccountsHeight.height, 0, uint64(len(h.Channels)))
	for index, side := range h.Channels {
		if index == int(h.Region) {
			side.Holds = treeHead{commitmentMarker, tlog.RecordHash(append([]byte{h.getTag()}, h.encoding...))}
		}
		e.writeConcealedChannel(side)
	}
	e.writeTree(h.Checkpoints)
	return e
}

// getFields returns the version and the fields of the checkpoint with concealed heads.
func (c checkpoint) getFields() []byte {
	e := append(encoder{c.encoding[0]}, c.Ledger[:]...)
	e.writeIntegers(uint64(len(c.RegionNames)))
	for _, name := range c.RegionNames {
		e.writeIntegers(uint64(len(name)))
		e = append(e, name...)
	}
	e.writeIntegers(c.Number, c.Term)
	e = append(e, c.Previous[:]...)
	e.writeIntegers(c.TimeMs, uint64(len(c.Cut)))
	for _, certified := range c.Cut {
		if e.writeFlag(certified != nil); certified != nil {
			e = append(e, certified.Head.getFields()[1:]...)
			e.writeIntegers(uint64(len(certified.Signatures)))
			for _, signed := range certified.Signatures {
				e = append(append(e, signed.Replica), signed.Signature[:]...)
			}
		}
	}
	return e
}

type encoder []byte

func (e *encoder) writeIntegers(values ...uint64) {
	for _, value := range values {
		*e = binary.AppendUvarint(*e, value)
	}
}

func (e *encoder) writeFlag(flag bool) {
	e.writeIntegers(map[bool]uint64{true: 1}[flag])
}

func (e *encoder) writeTree(tree treeHead) {
	e.writeIntegers(tree.Size)
	*e = append(*e, tree.Root[:]...)
}

func (e *encoder) writeConcealedChannel(side channel) {
	e.writeTree(side.Holds)
	e.writeTree(side.Outcomes)
	e.writeIntegers(side.SentCount, side.ResolvedCount, side.DecidedCount, 0)
	cancelled := side.getCancelled()
	if cancelled == nil {
		e.writeFlag(side.isStopped())
		return
	}
	e.writeIntegers(2)
	e.writeFlag(side.isStopped())
	e.writeIntegers(uint64(len(cancelled)))
	var codes []int
	for code := range cancelled {
		codes = append(codes, int(code))
	}
	sort.Ints(codes)
	for _, code := range codes {
		e.writeIntegers(uint64(code), cancelled[currency(code)].Count, 0)
	}
}
