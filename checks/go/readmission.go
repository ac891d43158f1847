package verifier

import "math"

// This file transcribes the formats of a readmission in docs/formats.md.

// extensionMarker replaces an extendedHeight's integer if a summary and the integer follow.
const extensionMarker = math.MaxUint64

type extendedHeight struct {
	readmissions *readmissionSummary
	height       uint64
}

type epochStart struct {
	Region      region
	Epoch       uint32
	Base        treeHead
	StartHeight uint64
}

type readmissionSummary struct {
	Epochs          []epochStart
	Shortfalls      map[currency]tally
	AbandonedCounts map[region]uint64
}

type adoption struct {
	Start epochStart
	Heads []certifiedHead
}

func (readmissionSummary) getVersion() byte { return 4 }

type readmissionRequest struct {
	Region      region
	Epoch       uint32
	Base        treeHead
	Attestation string
}

type transferKey struct {
	Bank uint16
	ID   [16]byte
}

type shortfallClearance struct {
	Transfers     []transferKey
	Justification string
}

type channelVerdict struct {
	Destination region
	Ending      struct {
		enum
		Refund, Release *struct{}
	}
	Exceptions    []transferKey
	Justification string
}

type rebuildStep struct {
	enum
	Begin *struct {
		Request  readmissionRequest
		Operator [32]byte
	}
	DictateOutcomes *outcomeParcel
	CloseParcel     *streamName
	DecideHolds     *struct {
		Source     region
		Start, End uint64
		Verdict    struct {
			enum
			Refund, Deliver *struct{}
		}
		Justification string
	}
	RecordReceipt    *[]uint8
	RecordShortfalls *[]struct {
		Transfer transfer
		Amount   amount
	}
	Complete         *[]uint64
	RecordLostWrites *[]struct{ Kind, Detail string }
	AbandonHolds     *struct {
		Destination region
		Count       uint64
	}
	ResetTime *struct{}
}

// getEpoch returns the last epoch that the head lists for its own region, or 0.
func (h head) getEpoch() uint32 { return h.getEpochOf(h.Region) }

// getEpochOf returns the last epoch that the head lists for subject, or 0.
func (h head) getEpochOf(subject region) (epoch uint32) {
	if summary := h.AccountsHeight.readmissions; summary != nil {
		for _, start := range summary.Epochs {
			if start.Region == subject {
				epoch = start.Epoch
			}
		}
	}
	return epoch
}

// getVersion returns 4 for the kind "lost".
func (k alarmKind) getVersion() byte {
	if k == 3 {
		return 4
	}
	return formatVersion
}
