package verifier

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// proofDocument is the reply of GET /v1/transfers/{id}/proof.
type proofDocument struct {
	Version            uint64
	Checkpoint         uint64
	Root               hexHash
	Transfer           readableTransfer
	Steps              []readableStep
	UnavailableRegions []string `json:"unavailable_regions"`
	Proof              []byte
}

type readableTransfer struct {
	ID            string     `json:"id"`
	DebitAccount  string     `json:"debit_account"`
	CreditAccount string     `json:"credit_account"`
	Amount        string     `json:"amount"`
	Currency      string     `json:"currency"`
	Reference     *string    `json:"reference,omitempty"`
	Details       *string    `json:"details,omitempty"`
	MinAvailable  *string    `json:"min_available,omitempty"`
	Deadline      *time.Time `json:"deadline,omitempty"`
}

type readableStep struct {
	Kind, Region string
	Height       *uint64
	Index        *uint32
}

// statuses has the status that each legal sequence of steps establishes.
var statuses = map[string]string{
	"settlement": "settled", "rejection": "rejected",
	"hold": "held", "hold credit": "held", "hold refusal": "held",
	"hold release": "settled", "hold credit release": "settled",
	"hold refund": "refunded", "hold refusal refund": "refunded", "hold cancellation": "refunded",
}

// provenStatus is what a valid proof establishes.
type provenStatus struct {
	Status string
	// MayOmitEnding is set if the proof has no release or refund, and does not exclude one.
	MayOmitEnding bool
}

// verifyProof implements the section "Verifying a transfer proof".
func verifyProof(document proofDocument, root tlog.Hash) (provenStatus, error) {
	var proof transferProof
	if err := decodeValue(document.Proof, &proof); err != nil {
		return provenStatus{}, err
	}
	if err := proof.verifyPaths(root); err != nil {
		return provenStatus{}, err
	}
	steps, err := proof.listSteps(root)
	if err != nil {
		return provenStatus{}, err
	}
	var kinds []string
	for _, step := range steps {
		kinds = append(kinds, step.Kind)
	}
	status, isLegal := statuses[strings.Join(kinds, " ")]
	if !isLegal {
		return provenStatus{}, fmt.Errorf("the steps %q are not the history of one transfer", kinds)
	}
	if err := proof.verifyCompleteness(kinds, document.UnavailableRegions); err != nil {
		return provenStatus{}, err
	}
	expected := document
	expected.Version, expected.Checkpoint, expected.Root = 1, proof.Checkpoint.Number, hexHash(root)
	expected.Transfer, expected.Steps = proof.renderTransfer(), steps
	if !reflect.DeepEqual(document, expected) {
		return provenStatus{}, fmt.Errorf("the readable fields differ from %+v and %+v", expected.Transfer, expected.Steps)
	}
	return provenStatus{status, status == "held" && proof.isBehindSkippedHold()}, nil
}

// isBehindSkippedHold returns whether the source has ended holds behind an earlier, open one.
func (proof *transferProof) isBehindSkippedHold() bool {
	sent, result := proof.getRequest()
	side := proof.Checkpoint.Cut.getChannel(sent.DebitAccount.getRegion(), sent.CreditAccount.getRegion())
	var endingCount uint64
	for _, own := range side.Flows {
		endingCount += own.Released.Count + own.Refunded.Count
	}
	for _, cancelled := range side.getCancelled() {
		endingCount -= cancelled.Count
	}
	source := proof.Checkpoint.Cut.getHead(sent.DebitAccount.getRegion())
	if source.isConcealed() {
		if endingCount = 0; side.isStopped() || source.getChannel(source.Region).isStopped() {
			endingCount = side.SentCount
		}
	}
	return side.ResolvedCount < result.Held.Sequence && side.ResolvedCount < endingCount
}

func (proof *transferProof) verifyPaths(root tlog.Hash) error {
	leaf := proof.Checkpoint
	if err := verifyPath(computeHash(leaf), leaf.Number-1, proof.CheckpointPath, treeHead{leaf.Number, root}); err != nil {
		return fmt.Errorf("checkpoint %d: %w", leaf.Number, err)
	}
	for index, step := range proof.Steps {
		header, blocks := step.Header, leaf.Cut.getHead(step.Header.Region).Blocks
		if err := verifyEvents([]event{step.Event}, step.Index, step.EventPath, header.Events); err != nil {
			return fmt.Errorf("the event of step %d: %w", index, err)
		}
		if err := verifyPath(computeHash(header), header.Height-1, step.HeaderPath, blocks); err != nil {
			return fmt.Errorf("the header of step %d: %w", index, err)
		}
	}
	return leaf.Cut.verifyBalance()
}

// getRequest returns what the first step says about the transfer's request, or nil.
func (proof *transferProof) getRequest() (*transfer, outcome) {
	if first := proof.Steps[0].Event; first.Request != nil {
		return first.Request.Request.Transfer, first.Request.Outcome
	} else if decided := first.getDecision(); decided != nil {
		return &decided.Transfer, outcome{Held: &struct{ Sequence uint64 }{decided.Sequence}}
	}
	return nil, outcome{}
}

// listSteps returns the steps that have events, and those that the other region's head proves.
func (proof *transferProof) listSteps(root tlog.Hash) (steps []readableStep, err error) {
	if len(proof.Steps) == 0 {
		return nil, errors.New("the proof has no step")
	}
	sent, result := proof.getRequest()
	if sent == nil {
		return nil, errors.New("the first step is not of a transfer")
	}
	source, destination := sent.DebitAccount.getRegion(), sent.CreditAccount.getRegion()
	var refusal *reason
	if proof.Outcome != nil {
		if refusal, err = proof.verifyOutcome(root); err != nil {
			return nil, err
		}
	}
	for index, kind := range proof.classifyEvents(refusal) {
		step := &proof.Steps[index]
		steps = append(steps, readableStep{kind, proof.getRegionName(step.Header.Region), &step.Header.Height, &step.Index})
		if index == 0 && proof.Outcome != nil {
			kind := map[bool]string{false: "credit", true: "refusal"}[refusal != nil]
			steps = append(steps, readableStep{Kind: kind, Region: proof.getRegionName(destination)})
		}
	}
	if proof.Steps[0].Event.getDecision() == nil {
		return steps, nil
	}
	counters, name := proof.Checkpoint.Cut.getChannel(source, destination), proof.getRegionName(source)
	if len(steps) > 1 || source == destination || result.Held.Sequence >= counters.SentCount {
		return nil, errors.New("a first decision must be the only step, on a hold that the checkpoint covers")
	}
	steps = []readableStep{{Kind: "hold", Region: name}, steps[0]}
	if result.Held.Sequence < counters.ResolvedCount {
		kind := map[string]string{"credit": "release", "refusal": "refund"}[steps[1].Kind]
		steps = append(steps, readableStep{Kind: kind, Region: name})
	}
	return steps, nil
}

// verifyOutcome returns the reason why the outcome parcel refuses the hold, or nil for a credit.
func (proof *transferProof) verifyOutcome(root tlog.Hash) (*reason, error) {
	parcel, heads := proof.Outcome.Parcel, proof.Checkpoint.Cut
	if earlier := proof.Outcome.Earlier; earlier != nil {
		leaf, tree := earlier.Checkpoint, treeHead{proof.Checkpoint.Number, root}
		if err := verifyPath(computeHash(leaf), leaf.Number-1, earlier.Path, tree); err != nil {
			return nil, fmt.Errorf("the earlier checkpoint %d: %w", leaf.Number, err)
		}
		heads = leaf.Cut
	}
	sent, result := proof.getRequest()
	tree := heads.getChannel(sent.CreditAccount.getRegion(), sent.DebitAccount.getRegion()).Outcomes
	if err := verifyPath(computeHash(parcel), proof.Outcome.Index, proof.Outcome.Path, tree); err != nil {
		return nil, fmt.Errorf("the outcome parcel: %w", err)
	}
	if result.Held == nil || result.Held.Sequence < parcel.FirstSequence ||
		result.Held.Sequence-parcel.FirstSequence >= uint64(parcel.Count) ||
		parcel.Count > maxParcelSize || !parcel.hasValidOffsets() {
		return nil, errors.New("the outcome parcel has no valid decision on the transfer")
	}
	for _, refusal := range parcel.Refusals {
		if parcel.FirstSequence+uint64(refusal.Offset) == result.Held.Sequence {
			return &refusal.Reason, nil
		}
	}
	return nil, nil
}

// classifyEvents returns "invalid" for an event that does not meet the conditions of its kind.
// refusal is that of the outcome parcel, if any.
func (proof *transferProof) classifyEvents(refusal *reason) (kinds []string) {
	sent, result := proof.getRequest()
	source, destination := sent.DebitAccount.getRegion(), sent.CreditAccount.getRegion()
	isHeld := func(sequence uint64, other transfer) bool {
		return result.Held != nil && sequence == result.Held.Sequence && reflect.DeepEqual(other, *sent)
	}
	for index, step := range proof.Steps {
		kind, expectedRegion := "invalid", source
		switch e, decided := step.Event, step.Event.getDecision(); {
		case index == 0 && result.Rejected != nil:
			kind = "rejection"
		case index == 0 && result.Settled != nil && source == destination:
			kind = "settlement"
		case index == 0 && e.Request != nil && result.Held != nil && source != destination:
			kind = "hold"
		case decided != nil && isHeld(decided.Sequence, decided.Transfer):
			if kind, expectedRegion, refusal = "credit", destination, decided.Refusal; refusal != nil {
				kind = "refusal"
			}
		case e.Release != nil && result.Held != nil && e.Release.Destination == destination &&
			e.Release.FirstSequence <= result.Held.Sequence &&
			result.Held.Sequence-e.Release.FirstSequence < uint64(e.Release.Count):
			kind = "release"
		case e.Refund != nil && isHeld(e.Refund.Sequence, e.Refund.Transfer) &&
			(refusal == nil || *refusal == e.Refund.Reason || e.Refund.Reason == reasonChannelStopped):
			kind = "refund"
		case e.Cancellation != nil && isHeld(e.Cancellation.Sequence, e.Cancellation.Transfer) &&
			(e.Cancellation.Reason == reasonCancelled || e.Cancellation.Reason == reasonDeadlineExpired):
			kind = "cancellation"
		}
		if step.Header.Region != expectedRegion {
			kind = "invalid"
		}
		kinds = append(kinds, kind)
	}
	return kinds
}

func (proof *transferProof) verifyCompleteness(kinds, unavailableRegions []string) error {
	sent, result := proof.getRequest()
	if result.Held == nil || containsAny(kinds, "cancellation") {
		return nil
	}
	source, destination := sent.DebitAccount.getRegion(), sent.CreditAccount.getRegion()
	isResolved := result.Held.Sequence < proof.Checkpoint.Cut.getChannel(source, destination).ResolvedCount
	isDecided := result.Held.Sequence < proof.Checkpoint.Cut.getChannel(destination, source).DecidedCount
	if isResolved && !containsAny(kinds, "release", "refund") {
		return errors.New("the release or refund is omitted")
	}
	isDeclared := containsAny(unavailableRegions, proof.getRegionName(destination))
	if isDecided && !containsAny(kinds, "credit", "refusal") && !isDeclared {
		return errors.New("the decision is omitted")
	}
	return nil
}

func (proof *transferProof) getRegionName(index region) string {
	if names := proof.Checkpoint.RegionNames; int(index) < len(names) {
		return names[index]
	}
	return fmt.Sprintf("unknown region %d", index)
}

func (proof *transferProof) renderTransfer() readableTransfer {
	sent, _ := proof.getRequest()
	formatAccount := func(a account) string {
		return fmt.Sprintf("%s:%d:%d", proof.getRegionName(a.getRegion()), a.getBank(), a.Number)
	}
	unit := currencies[sent.Currency]
	formatAmount := func(value amount) string {
		digits := fmt.Sprintf("%0*d", unit.decimalCount+1, value)
		point := len(digits) - unit.decimalCount
		return strings.TrimSuffix(digits[:point]+"."+digits[point:], ".")
	}
	readable := readableTransfer{
		ID:            fmt.Sprintf("%x-%x-%x-%x-%x", sent.ID[:4], sent.ID[4:6], sent.ID[6:8], sent.ID[8:10], sent.ID[10:]),
		DebitAccount:  formatAccount(sent.DebitAccount),
		CreditAccount: formatAccount(sent.CreditAccount),
		Amount:        formatAmount(sent.Amount),
		Currency:      unit.code,
		Reference:     sent.Reference.getBase().getText(),
		Details:       sent.Reference.getDetails(),
	}
	if floor := sent.Reference.getBase().Floor; floor != nil {
		text := formatAmount(floor.MinAvailable)
		readable.MinAvailable = &text
	}
	if sent.DeadlineMs != nil {
		deadline := time.UnixMilli(int64(*sent.DeadlineMs)).UTC()
		readable.Deadline = &deadline
	}
	return readable
}

func containsAny[T comparable](list []T, candidates ...T) bool {
	for _, item := range list {
		for _, candidate := range candidates {
			if item == candidate {
				return true
			}
		}
	}
	return false
}
