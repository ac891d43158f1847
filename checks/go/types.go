package verifier

import (
	"math"
	"reflect"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

// This file transcribes the section "Types" of docs/formats.md. A pointer is an optional value.

type genesis struct {
	encoding
	Version uint8
	Regions []struct {
		Name        string
		Banks       []uint16
		ReplicaKeys [][32]byte
	}
}

type (
	region    uint8
	amount    uint64
	currency  uint16
	action    uint32
	reason    uint32
	linkMode  uint32
	stream    uint32
	auditTree uint32
	alarmKind uint32
)

type account struct {
	Prefix uint32
	Number uint64
}

type treeHead struct {
	Size uint64
	Root tlog.Hash
}

type signature struct {
	Replica   uint8
	Signature [64]byte
}

type event struct {
	enum
	encoding
	Request *struct {
		Request request
		Outcome outcome
	}
	Decision     *decision
	Release      *holdRange
	Refund       *refund
	Control      *control
	Cancellation *refund    `version:"4"`
	Skip         *holdRange `version:"4"`

	BatchedDecision *batchedDecision `version:"4"`
}

type decision struct {
	Sequence uint64
	Transfer transfer
	Refusal  *reason
}

type batchedDecision struct {
	Decision decision
	Proof    batchProof
}

type batchProof struct {
	Offset, RunLength, BatchSize uint32
	Refusals                     refusalList
	RecordHash                   tlog.Hash
	Hashes                       []tlog.Hash
}

type refusalList struct {
	encoding
	Items []refusalAtOffset
}

type refusalAtOffset struct {
	Offset uint32
	Reason reason
}

// getDecision returns the fields of a Decision or a BatchedDecision, or nil.
func (e event) getDecision() *decision {
	if e.BatchedDecision != nil {
		return &e.BatchedDecision.Decision
	}
	return e.Decision
}

type holdRange struct {
	Destination   region
	FirstSequence uint64
	Count         uint32
}

type refund struct {
	Sequence uint64
	Transfer transfer
	Reason   reason
}

type request struct {
	enum
	Transfer    *transfer
	OpenAccount *struct {
		Account  account
		Currency currency
	}
	ChangeAccount *statusChange
	Issue, Redeem *supplyChange
	IssueBulk     *bulkIssuance
	Administer    *struct {
		ID       [16]byte
		Operator [32]byte
		Action   adminAction
	}
	Cancel *struct {
		Sequence uint64
		Transfer transfer
	} `version:"4"`
	Attributed *attributedRequest `version:"4"`
}

type attributedRequest struct {
	Credential [32]byte
	Reference  *string
	Operation  struct {
		enum
		Transfer, OpenAccount *excluded
		ChangeAccount         *statusChange
		Issue, Redeem         *supplyChange
		IssueBulk             *bulkIssuance
	}
}

// excluded is a variant that must not occur.
type excluded struct{}

func (excluded) isInRange() bool { return false }

type statusChange struct {
	ID           [16]byte
	Account      account
	Action       action
	IsByOperator bool
}

type supplyChange struct {
	ID       [16]byte
	Account  account
	Amount   amount
	Currency currency
}

type bulkIssuance struct {
	ID       [16]byte
	Currency currency
	Items    []supplyItem
}

type supplyItem struct {
	Account account
	Amount  amount
}

type adminAction struct {
	enum
	SetLinkSettings *struct {
		SilenceTimeoutMs, EnterRttMs, RttWindowMs, LeaveRttMs, HoldDownMs           uint64
		HoldDownFactor, MaxHoldDownMs, RelapseDecayMs, FlushAgeMs, MaxBufferedCount uint64
	}
	LimitDrain *struct {
		Source             *region
		TransfersPerSecond uint32
		DurationMs         uint64
	}
	ResumeDrain     *struct{ Source *region }
	IssueCredential *struct {
		Credential [32]byte
		Principal  struct {
			enum
			Bank                        *uint16
			Treasury, Operator, Auditor *struct{}
			Reader                      *uint16   `version:"4"`
			Monitor                     *struct{} `version:"4"`
		}
		Holder      string
		ExpiresAtMs uint64
		Replaces    *[32]byte
	}
	RevokeCredential   *[32]byte
	ChangeDirectory    *[]directoryChange
	ChangeMembers      *memberChange
	TransferLeadership *struct{ Replica *uint8 }

	ActivateProtocolVersion *activation `version:"2"`
	ResetTime               *struct{}   `version:"2"`

	RecordInitialCredentials *credentialListing `version:"2"`
	SetLimits                *limitChange       `version:"2"`
	ResumeLocalWrites        *struct{}          `version:"2"`
	SetDetour                *detourChange      `version:"4"`
	SetSuspension            *suspensionChange  `version:"4"`

	ApproveReadmission *readmissionRequest `version:"4"`
	ClearShortfalls    *shortfallClearance `version:"4"`
	DecideHolds        *channelVerdict     `version:"4"`
	SetRecoveryQuorum  *recoveryQuorum     `version:"4"`
	DeclareLoss        *lossDeclaration    `version:"4"`

	Approve              *approvalSubject `version:"4"`
	SetApprovalThreshold *thresholdChange `version:"4"`
}

type approvalSubject struct {
	enum
	Issuance *struct {
		Currency currency
		Items    []supplyItem
	}
	Redemption *struct {
		Currency currency
		Item     supplyItem
	}
	Threshold *thresholdChange
	Directory *[]directoryChange `version:"5"`
}

type thresholdChange struct {
	Currency currency
	Amount   *uint64
}

type lossDeclaration struct {
	Region        region
	Justification string
}

type recoveryQuorum struct {
	VoterCount *uint8
}

type suspensionChange struct {
	Bank        uint16
	IsSuspended bool
}

type detourChange struct {
	Peer      *region
	IsAllowed bool
}

type initialCredential struct {
	ID          [32]byte
	Principal   string
	ExpiresAtMs uint64
}

type credentialListing struct{ Credentials []initialCredential }

func (value credentialListing) getVersion() byte {
	for _, credential := range value.Credentials {
		if credential.Principal == "monitor" || strings.HasSuffix(credential.Principal, "-reader") {
			return 4
		}
	}
	return 2
}

type limitChange struct {
	Bank   *uint16
	Values []struct {
		Limit limit
		Value *uint64
	}
}

type limit uint32

func (value limit) isInRange() bool { return value < 8 }

type activation struct{ Version uint8 }

func (value activation) getVersion() byte { return value.Version }

func (value genesis) getVersion() byte {
	return value.Version
}

type directoryChange struct {
	enum
	AddBank *struct {
		Bank       uint16
		HomeRegion region
	}
	AddIdentifier, RemoveIdentifier *struct {
		Bank       uint16
		Identifier string
	}
	SetSettlementAccount *struct {
		Account  account
		Currency currency
	}
	RemoveSettlementAccount *struct {
		Bank     uint16
		Currency currency
	}
	SetDebitScope *struct {
		Bank  uint16
		Scope struct {
			enum
			Home, HomeChecked, Any *struct{}
		}
	} `version:"4"`
}

type transfer struct {
	encoding
	ID                          [16]byte
	DebitAccount, CreditAccount account
	Amount                      amount
	Currency                    currency
	Reference                   reference
	DeadlineMs                  *uint64
}

type reference struct {
	enum
	encoding
	None    *struct{}
	Text    *string
	Payment *payment `version:"2"`
	Literal *string  `version:"2"`

	PaymentWithOrigin *paymentWithOrigin `version:"3"`
	Return            *returnDetails     `version:"4"`
	WithDetails       *openDetails       `version:"4"`
	WithDigest        *concealedDetails  `version:"4"`
	Floor             *balanceFloor      `version:"4"`
}

type balanceFloor struct {
	MinAvailable amount
	Text         *string
}

type paymentWithOrigin struct {
	Payment       payment
	MessageDigest [8]byte
	ContentDigest [8]byte
	SettlementDay *uint32
	IsFlagged     bool
	SiblingCount  uint16
}

// link names an earlier transfer and its event, and numbers the transfers that name it.
type link struct {
	ID     [16]byte
	Height uint64
	Index  uint32
	Number uint8
}

type returnDetails struct {
	Original         link
	ReturnableAmount uint64
	ReturnID         string
	ReasonCode, Text *string
	Payment          *payment
	IsFlagged        bool
}

type payment struct {
	Type struct {
		enum
		Customer, Institution *struct{}
		Return                *struct{} `version:"4"`
	}
	EndToEndID                   string
	InstructionID, TransactionID *string
	UETR                         *[16]byte
	Digest                       [8]byte
	RejectionCode                *string
}

// getText returns the readable form of the reference, or nil if there is none.
func (r reference) getText() *string {
	switch {
	case r.Payment != nil:
		return &r.Payment.EndToEndID
	case r.PaymentWithOrigin != nil:
		return &r.PaymentWithOrigin.Payment.EndToEndID
	case r.Return != nil:
		return r.Return.Text
	case r.Floor != nil:
		return r.Floor.Text
	case r.Literal != nil:
		return r.Literal
	default:
		return r.Text
	}
}

type outcome struct {
	enum
	Settled  *struct{}
	Held     *struct{ Sequence uint64 }
	Rejected *reason
}

type control struct {
	enum
	RecordHeads *struct {
		Head         certifiedHead
		Dependencies []certifiedHead
	}
	SetLinkState *struct {
		Peer                           region
		Mode                           linkMode
		ChangedAtMs                    uint64
		RelapseCount                   uint32
		TargetCount, AutonomousEntries uint64
	}
	WriteGlobalLog *struct {
		Term       uint64
		Vote       *region
		FirstIndex uint64
		Entries    []globalEntry
	}
	CommitGlobalLog, SetReadableCheckpoint *uint64
	RaiseAlarm                             *alarm
	RecordAttestation                      *struct {
		Region              region
		Incarnation, TimeMs uint64
		Reason              string
		Signature           signature
	}
	SetGlobalBase        *struct{ Number, Term uint64 }
	RecordMemberSet      *endorsedMemberSet
	RecordFinalHead      *certifiedHead             `version:"3"`
	CountDownDrainLimits *uint32                    `version:"4"`
	CaptureState         *struct{ IsRetained bool } `version:"4"`
	RecordStateRoot      *certifiedStateRoot        `version:"4"`
	SetHeadConfirmed     *struct {
		Peer        region
		IsConfirmed bool
	} `version:"4"`
	Rebuild            *rebuildStep `version:"4"`
	AdoptReadmission   *adoption    `version:"4"`
	StopLocalWrites    *struct{}    `version:"4"`
	RecordDebitedBanks *struct {
		Peer  region
		Banks []uint16
	} `version:"4"`
	SetHeadSecret *tlog.Hash `version:"4"`
	CiteVerdict   *region    `version:"4"`
}

type certifiedStateRoot struct {
	Region            region
	Height            uint64
	State             tlog.Hash
	Accounts          treeHead
	Summary, Sections treeHead
	Signatures        []signature
}

type globalEntry struct {
	Term     uint64
	Proposal *struct {
		TimeMs uint64
		Cut    cut
	}
}

type blockHeader struct {
	encoding
	Region   region
	Height   uint64
	Previous tlog.Hash
	TimeMs   uint64
	IsSealed bool
	Events   treeHead
}

type head struct {
	encoding
	Region         region
	Blocks         treeHead
	TimeMs         uint64
	AccountsHeight extendedHeight
	Totals         map[currency]totals
	Channels       []channel
	Checkpoints    treeHead
}

type totals struct {
	Issued, Redeemed uint128
	Available, Held  uint64
}

type channel struct {
	Holds, Outcomes                        treeHead
	SentCount, ResolvedCount, DecidedCount uint64
	Flows                                  map[currency]flows
	Condition                              condition
}

type condition struct {
	enum
	Running, Stopped  *struct{}
	WithCancellations *cancellations `version:"4"`
}

type cancellations struct {
	IsStopped bool
	Cancelled map[currency]tally
}

func (side channel) isStopped() bool {
	extended := side.Condition.WithCancellations
	return side.Condition.Stopped != nil || extended != nil && extended.IsStopped
}

// getCancelled returns the refunds that the destination has yet to refuse.
func (side channel) getCancelled() map[currency]tally {
	if extended := side.Condition.WithCancellations; extended != nil {
		return extended.Cancelled
	}
	return nil
}

type cancellationMask struct{ Cancelled, Expired [maxParcelSize / 8]byte }

type flows struct{ Sent, Released, Refunded, Credited, Refused tally }

type tally struct {
	Count  uint64
	Amount uint128
}

type certifiedHead struct {
	Head       head
	Signatures []signature
}

type holdParcel struct {
	encoding
	FirstSequence, TimeMs uint64
	Transfers             []transfer
	TimeChanges           []struct {
		Index          uint8
		ZigzagOffsetMs uint64
	}
}

// readFields reads either layout of a parcel. Only the one that starts with a marker has time changes.
func (parcel *holdParcel) readFields(d *decoder, fields []reflect.Value) {
	if d.readValue(fields[0]); parcel.FirstSequence != math.MaxUint64 {
		d.readValues(fields[1:3])
		return
	}
	d.readValues(fields)
	d.raiseVersion(3)
	d.require(len(parcel.TimeChanges) > 0, "the version 3 layout has no time changes")
}

type outcomeParcel struct {
	encoding
	FirstSequence uint64
	Count         uint32
	Refusals      []refusalAtOffset
}

type cut []*certifiedHead

type checkpoint struct {
	encoding
	Ledger       tlog.Hash
	RegionNames  []string
	Number, Term uint64
	Previous     tlog.Hash
	TimeMs       uint64
	Cut          cut
}

type receipt struct {
	Header     blockHeader
	Signature  signature
	FirstIndex uint32
	Events     []event
	Proof      []tlog.Hash
}

type transferProof struct {
	Checkpoint     checkpoint
	CheckpointPath []tlog.Hash
	Steps          []eventProof
	Outcome        *outcomeProof
}

type outcomeProof struct {
	Parcel  outcomeParcel
	Index   uint64
	Path    []tlog.Hash
	Earlier *struct {
		Checkpoint checkpoint
		Path       []tlog.Hash
	}
}

type eventProof struct {
	Event      event
	Index      uint32
	EventPath  []tlog.Hash
	Header     blockHeader
	HeaderPath []tlog.Hash
}

type statement struct {
	encoding
	Region              region
	Nonce               tlog.Hash
	Blocks, Checkpoints treeHead
}

type signedStatement struct {
	Statement statement
	Signature signature
}

type witness struct {
	enum
	encoding
	Receipt   *receipt
	Head      *certifiedHead
	Statement *signedStatement
}

type challenge struct {
	encoding
	Salt      tlog.Hash
	Witnesses []tlog.Hash
}

type evidence struct {
	enum
	Rollback *struct {
		Witness   witness
		Challenge challenge
		Statement signedStatement
	}
	Fork *struct {
		Tree      auditTree
		Witness   witness
		Statement signedStatement
		Prefix    prefixProof
	}
	ContradictedReceipt *struct {
		Receipt   receipt
		Statement signedStatement
		Header    blockHeader
		Path      []tlog.Hash
	}
	Alarm *alarm
}

type prefixProof struct {
	Root   tlog.Hash
	Hashes []tlog.Hash
}

type alarm struct {
	Region region
	Kind   alarmKind
	Heads  []certifiedHead
	Proof  *struct {
		enum
		Prefix *struct {
			Tree  headTree
			Proof prefixProof
		}
		Parcels    *parcelProof
		MemberSets *struct{ First, Second endorsedMemberSet }
	}
}

type parcelProof struct {
	Name       streamName
	FirstIndex uint64
	Parcels    [][]uint8
	Hashes     []tlog.Hash
}

type headTree struct {
	enum
	Blocks      *struct{}
	Stream      *streamName
	Checkpoints *struct{}
}

type streamName struct {
	Peer   region
	Stream stream
}

func (genesis) getTag() byte       { return 1 }
func (event) getTag() byte         { return 4 }
func (blockHeader) getTag() byte   { return 5 }
func (head) getTag() byte          { return 6 }
func (checkpoint) getTag() byte    { return 7 }
func (holdParcel) getTag() byte    { return 8 }
func (outcomeParcel) getTag() byte { return 9 }
func (receipt) getTag() byte       { return 10 }
func (transferProof) getTag() byte { return 11 }
func (transfer) getTag() byte      { return 27 }
func (statement) getTag() byte     { return 33 }
func (challenge) getTag() byte     { return 35 }
func (witness) getTag() byte       { return 36 }
func (evidence) getTag() byte      { return 37 }

func (a account) isInRange() bool   { return a.getBank() < 16384 && a.Number < 1e14 }
func (a amount) isInRange() bool    { return 1 <= a && a <= 1e18 }
func (a action) isInRange() bool    { return a <= 2 }
func (r reason) isInRange() bool    { return r <= reasonApprovalRequired }
func (m linkMode) isInRange() bool  { return m <= 2 }
func (s stream) isInRange() bool    { return s <= 1 }
func (t auditTree) isInRange() bool { return t <= 1 }
func (k alarmKind) isInRange() bool { return k <= 3 }

func (c cancellations) isInRange() bool { return len(c.Cancelled) > 0 }

const (
	reasonDeadlineExpired  reason = 5
	reasonChannelStopped   reason = 15
	reasonCancelled        reason = 16
	reasonApprovalRequired reason = 20
)

func (r reason) getVersion() byte {
	if r >= reasonCancelled {
		return 4
	}
	if r == reasonChannelStopped {
		return 3
	}
	return formatVersion
}

func (cancellationMask) getTag() byte     { return 25 }
func (cancellationMask) getVersion() byte { return 4 }

func (a account) getRegion() region { return region(a.Prefix % 8) }
func (a account) getBank() uint32   { return a.Prefix / 8 }
