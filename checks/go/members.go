package verifier

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

const maxVoterCount = 9

type memberSet struct {
	encoding
	Region   region
	Number   uint32
	Previous tlog.Hash
	Height   uint64
	Members  map[uint8]member
}

type member struct {
	Key       [32]byte
	IsVoter   bool
	Endpoints *endpoints
}

type endpoints struct{ PeerAddress, WanAddress, APIURL string }

type endorsedMemberSet struct {
	Set        memberSet
	Signatures []signature
}

type memberChange struct {
	enum
	AddLearner      *enrollment
	Promote, Remove *uint8
	RotateKey       *enrollment
}

type enrollment struct {
	Region    region
	Key       [32]byte
	Endpoints *endpoints
	Signature signature
}

func (memberSet) getTag() byte         { return 70 }
func (endorsedMemberSet) getTag() byte { return 71 }
func (certifiedHead) getTag() byte     { return 41 }

func (set memberSet) countVoters() (count int) {
	for _, listed := range set.Members {
		if listed.IsVoter {
			count++
		}
	}
	return count
}

// createInitialSets returns set 0 of each region.
func (root *trustRoot) createInitialSets() map[region][]memberSet {
	sets := map[region][]memberSet{}
	for index, info := range root.Regions {
		members := map[uint8]member{}
		for replica, key := range info.ReplicaKeys {
			members[uint8(replica)] = member{Key: key, IsVoter: true}
		}
		sets[region(index)] = []memberSet{{Region: region(index), Members: members}}
	}
	return sets
}

// listSetsFrom returns the set at height, and all later ones.
func (root *trustRoot) listSetsFrom(signer region, height uint64) []memberSet {
	sets := root.sets[signer]
	for len(sets) > 1 && sets[1].Height < height {
		sets = sets[1:]
	}
	return sets
}

func (root *trustRoot) isSignedIn(set memberSet, value hashedValue, signed signature) bool {
	voter, hash := set.Members[signed.Replica], computeHash(value)
	message := append(append([]byte{signedDigestTag, formatVersion}, root.ledgerID[:]...), hash[:]...)
	return voter.IsVoter && ed25519.Verify(voter.Key[:], message, signed.Signature[:])
}

func (root *trustRoot) verifySignature(value hashedValue, signer region, height uint64, signed signature) error {
	for _, set := range root.listSetsFrom(signer, height) {
		if root.isSignedIn(set, value, signed) {
			return nil
		}
	}
	return fmt.Errorf("the signature of replica %d in region %d is invalid", signed.Replica, signer)
}

func (root *trustRoot) verifyMajority(set memberSet, value hashedValue, signatures []signature) error {
	for index, signed := range signatures {
		if index > 0 && signed.Replica <= signatures[index-1].Replica {
			return errors.New("the signers are not in increasing order")
		}
		if !root.isSignedIn(set, value, signed) {
			return fmt.Errorf("the signature of replica %d in region %d is invalid", signed.Replica, set.Region)
		}
	}
	if 2*len(signatures) <= set.countVoters() {
		return fmt.Errorf("%d signatures are not a majority of region %d", len(signatures), set.Region)
	}
	return nil
}

func (root *trustRoot) verifyCertifiedHead(certified *certifiedHead) error {
	sets := root.listSetsFrom(certified.Head.Region, certified.Head.Blocks.Size)
	if len(sets) == 0 {
		return fmt.Errorf("the trust root has no region %d", certified.Head.Region)
	}
	return root.verifyMajority(sets[0], certified.Head, certified.Signatures)
}

// verifyAlarmHead also accepts a majority of a set before the one at the head's height.
func (root *trustRoot) verifyAlarmHead(certified *certifiedHead) error {
	if certified.Head.isConcealed() {
		return errors.New("a concealed head is no evidence")
	}
	for _, set := range root.sets[certified.Head.Region] {
		if set.Height < certified.Head.Blocks.Size && root.verifyMajority(set, certified.Head, certified.Signatures) == nil {
			return nil
		}
	}
	return root.verifyCertifiedHead(certified)
}

func (root *trustRoot) verifySuccessor(endorsed endorsedMemberSet) error {
	set, known := endorsed.Set, root.sets[endorsed.Set.Region]
	if set.Number == 0 || int(set.Number) > len(known) {
		return fmt.Errorf("member set %d has no known predecessor", set.Number)
	}
	predecessor, previous := known[set.Number-1], root.ledgerID
	if set.Number > 1 {
		previous = computeHash(predecessor)
	}
	if set.Previous != previous || set.Height <= predecessor.Height || set.countVoters() < 1 || set.countVoters() > maxVoterCount {
		return fmt.Errorf("member set %d does not follow its predecessor", set.Number)
	}
	return root.verifyMajority(predecessor, set, endorsed.Signatures)
}

func (root *trustRoot) addMemberSet(data []byte) error {
	var endorsed endorsedMemberSet
	if err := decodeValue(data, &endorsed); err != nil {
		return err
	}
	if err := root.verifySuccessor(endorsed); err != nil {
		return err
	}
	set, known := endorsed.Set, root.sets[endorsed.Set.Region]
	if int(set.Number) == len(known) {
		root.sets[set.Region] = append(known, set)
	} else if !bytes.Equal(known[set.Number].encoding, set.encoding) {
		return fmt.Errorf("region %d has two member sets with number %d", set.Region, set.Number)
	}
	return nil
}

func (root *trustRoot) provesMemberFork(accused region, first, second endorsedMemberSet) bool {
	return first.Set.Region == accused && second.Set.Region == accused && first.Set.Number == second.Set.Number &&
		!bytes.Equal(first.Set.encoding, second.Set.encoding) &&
		root.verifySuccessor(first) == nil && root.verifySuccessor(second) == nil
}
