package verifier

import (
	"fmt"
	"math"
	"math/big"
)

// getHead returns a head of zeros for a region that has none.
func (c cut) getHead(index region) head {
	if int(index) >= len(c) || c[index] == nil {
		return head{}
	}
	return c[index].Head
}

func (c cut) getChannel(owner, peer region) channel { return c.getHead(owner).getChannel(peer) }

// verifyBalance implements the section "Verifying a checkpoint".
func (c cut) verifyBalance() error {
	if c.hasConcealedHead() {
		c = c.removeSums()
	}
	if c.verifyBalanceWithout(nil) == nil {
		return nil
	}
	isStopped := map[region]bool{}
	for peer := range c {
		stoppedCount := 0
		for owner := range c {
			isReadmitting := c.getHead(region(owner)).getEpochOf(region(peer)) > c.getHead(region(peer)).getEpoch()
			if isReadmitting || c.getChannel(region(owner), region(peer)).isStopped() {
				stoppedCount++
			}
		}
		isStopped[region(peer)] = 2*stoppedCount > len(c)
	}
	return c.verifyBalanceWithout(isStopped)
}

func (c cut) verifyBalanceWithout(isExcluded map[region]bool) error {
	// By currency, available + in_flight + redeemed - issued.
	surplus := sums{}
	for index, certified := range c {
		source := region(index)
		if isExcluded[source] {
			continue
		}
		if certified != nil {
			if certified.Head.Region != source || len(certified.Head.Channels) != len(c) {
				return fmt.Errorf("the head at index %d has another region or channel count", index)
			}
			if !certified.Head.hasCorrectHeld() {
				return fmt.Errorf("region %d violates held = sent - released - refunded", source)
			}
		}
		for code, regional := range c.getHead(source).Totals {
			surplus.add(code, new(big.Int).SetUint64(regional.Available), regional.Redeemed.Int)
			surplus.subtract(code, regional.Issued.Int)
		}
		for peer := range c {
			out, in := c.getChannel(source, region(peer)), c.getChannel(region(peer), source)
			if !isExcluded[region(peer)] && !isConsistent(out, in) {
				return fmt.Errorf("the channel from region %d to %d is inconsistent", source, peer)
			}
			// Both sides add their own terms, so the formula for an excluded peer is the same.
			for code, own := range out.Flows {
				surplus.add(code, own.Sent.Amount.Int)
				surplus.subtract(code, own.Refunded.Amount.Int, own.Credited.Amount.Int)
			}
		}
	}
	if !surplus.isZero() {
		return fmt.Errorf("available + in_flight differs from issued - redeemed by %v", surplus)
	}
	return nil
}

func (h head) hasCorrectHeld() bool {
	difference := sums{}
	for code, regional := range h.Totals {
		difference.subtract(code, new(big.Int).SetUint64(regional.Held))
	}
	for _, out := range h.Channels {
		for code, cancelled := range out.getCancelled() {
			if !out.Flows[code].Refunded.isAtLeast(cancelled) {
				return false
			}
		}
		for code, own := range out.Flows {
			if !own.Sent.isAtLeast(own.Released, own.Refunded) {
				return false
			}
			difference.add(code, own.Sent.Amount.Int)
			difference.subtract(code, own.Released.Amount.Int, own.Refunded.Amount.Int)
		}
	}
	return difference.isZero()
}

func isConsistent(out, in channel) bool {
	for _, side := range []channel{out, in} {
		for code := range side.Flows {
			outgoing, incoming := out.Flows[code], in.Flows[code]
			if !incoming.Credited.isAtLeast(outgoing.Released) ||
				!incoming.Refused.add(out.getCancelled()[code]).isAtLeast(outgoing.Refunded) ||
				!outgoing.Sent.isAtLeast(incoming.Credited, outgoing.Refunded) {
				return false
			}
		}
	}
	return out.ResolvedCount <= in.DecidedCount && in.DecidedCount <= out.SentCount
}

// isAtLeast compares both the count and the amount with the sum of parts.
func (t tally) isAtLeast(parts ...tally) bool {
	rest := new(big.Int).Set(t.getAmount())
	for _, part := range parts {
		if part.Count > t.Count {
			return false
		}
		t.Count -= part.Count
		rest.Sub(rest, part.getAmount())
	}
	return rest.Sign() >= 0
}

func (t tally) add(other tally) tally {
	count := t.Count + other.Count
	if count < t.Count {
		count = math.MaxUint64
	}
	return tally{count, uint128{new(big.Int).Add(t.getAmount(), other.getAmount())}}
}

// getAmount returns 0 for the tally of an absent map entry.
func (t tally) getAmount() *big.Int {
	if t.Amount.Int == nil {
		return new(big.Int)
	}
	return t.Amount.Int
}

type sums map[currency]*big.Int

func (s sums) add(code currency, terms ...*big.Int) {
	if s[code] == nil {
		s[code] = new(big.Int)
	}
	for _, term := range terms {
		s[code].Add(s[code], term)
	}
}

func (s sums) subtract(code currency, terms ...*big.Int) {
	for _, term := range terms {
		s.add(code, new(big.Int).Neg(term))
	}
}

func (s sums) isZero() bool {
	for _, sum := range s {
		if sum.Sign() != 0 {
			return false
		}
	}
	return true
}
