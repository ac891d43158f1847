package verifier

import (
	"encoding/binary"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	maxDetailsBytes = 4096
	digestVariant   = 7
)

type openDetails struct {
	Salt [16]byte
	Text string
	Base reference
}

type concealedDetails struct {
	Digest tlog.Hash
	Base   reference
}

func (d openDetails) isInRange() bool {
	return len(d.Text) >= 1 && len(d.Text) <= maxDetailsBytes && !d.Base.hasDetails()
}

func (d concealedDetails) isInRange() bool { return !d.Base.hasDetails() }

func (r reference) hasDetails() bool { return r.WithDetails != nil || r.WithDigest != nil }

// getBase returns the reference without its details.
func (r reference) getBase() reference {
	switch {
	case r.WithDetails != nil:
		return r.WithDetails.Base
	case r.WithDigest != nil:
		return r.WithDigest.Base
	default:
		return r
	}
}

// getDetails returns the text of the details, or nil if there is none.
func (r reference) getDetails() *string {
	if r.WithDetails == nil {
		return nil
	}
	return &r.WithDetails.Text
}

func countVarintBytes(value uint64) int { return len(binary.AppendUvarint(nil, value)) }

// hashConcealed returns the hash of value with the digest in place of the open details of inner,
// whose fields follow offset bytes of those of value.
func hashConcealed(value hashedValue, inner transfer, offset int) tlog.Hash {
	details := inner.Reference.WithDetails
	if details == nil {
		return computeHash(value)
	}
	// The first byte of getFields is a version, which a nested value does not have.
	end := offset + len(inner.getFields()) - 1
	if inner.DeadlineMs != nil {
		end -= countVarintBytes(*inner.DeadlineMs)
	}
	fields, start := value.getFields(), end-len(inner.Reference.getFields()[1:])
	digest := tlog.RecordHash(append(details.Salt[:], details.Text...))
	data := append([]byte{value.getTag()}, fields[:start]...)
	data = append(append(data, digestVariant), digest[:]...)
	data = append(data, details.Base.getFields()[1:]...)
	return tlog.RecordHash(append(data, fields[end:]...))
}

// computeEventHash returns the leaf of an event that shares none.
func computeEventHash(e event) tlog.Hash {
	switch {
	case e.Request != nil && e.Request.Request.Transfer != nil:
		return hashConcealed(e, *e.Request.Request.Transfer, 2)
	case e.Decision != nil:
		return hashConcealed(e, e.Decision.Transfer, 1+countVarintBytes(e.Decision.Sequence))
	case e.Refund != nil:
		return hashConcealed(e, e.Refund.Transfer, 1+countVarintBytes(e.Refund.Sequence))
	case e.Cancellation != nil:
		return hashConcealed(e, e.Cancellation.Transfer, 1+countVarintBytes(e.Cancellation.Sequence))
	default:
		return computeHash(e)
	}
}
