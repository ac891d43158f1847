package verifier

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const signedDigestTag = 12

// hexHash is a hash or a public key in JSON.
type hexHash tlog.Hash

func (hash *hexHash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(tlog.HashSize) {
		return fmt.Errorf("%q is not %d bytes in hexadecimal", text, tlog.HashSize)
	}
	_, err := hex.Decode(hash[:], text)
	return err
}

// trustRoot verifies everything that replicas sign.
type trustRoot struct {
	Version uint8
	Regions []struct {
		Name        string
		Banks       []uint16
		ReplicaKeys []hexHash `json:"replica_keys"`
	}
	ledgerID tlog.Hash
}

func parseTrustRoot(data []byte) (*trustRoot, error) {
	var root trustRoot
	if err := json.Unmarshal(data, &root); err != nil {
		return nil, err
	}
	fields := []byte{root.Version}
	appendInteger := func(value int) { fields = binary.AppendUvarint(fields, uint64(value)) }
	appendInteger(len(root.Regions))
	for _, info := range root.Regions {
		appendInteger(len(info.Name))
		fields = append(fields, info.Name...)
		appendInteger(len(info.Banks))
		for _, bank := range info.Banks {
			appendInteger(int(bank))
		}
		appendInteger(len(info.ReplicaKeys))
		for _, key := range info.ReplicaKeys {
			fields = append(fields, key[:]...)
		}
	}
	root.ledgerID = computeHash(genesis{encoding: fields})
	return &root, nil
}

func (root *trustRoot) verifySignature(value hashedValue, signer region, signed signature) error {
	if int(signer) >= len(root.Regions) || int(signed.Replica) >= len(root.Regions[signer].ReplicaKeys) {
		return fmt.Errorf("the trust root has no replica %d in region %d", signed.Replica, signer)
	}
	key, hash := root.Regions[signer].ReplicaKeys[signed.Replica], computeHash(value)
	message := append(append([]byte{signedDigestTag, formatVersion}, root.ledgerID[:]...), hash[:]...)
	if !ed25519.Verify(key[:], message, signed.Signature[:]) {
		return fmt.Errorf("the signature of replica %d in region %d is invalid", signed.Replica, signer)
	}
	return nil
}

func (root *trustRoot) verifyCertifiedHead(certified *certifiedHead) error {
	signer, signatures := certified.Head.Region, certified.Signatures
	for index, signed := range signatures {
		if index > 0 && signed.Replica <= signatures[index-1].Replica {
			return errors.New("the signers are not in increasing order")
		}
		if err := root.verifySignature(certified.Head, signer, signed); err != nil {
			return err
		}
	}
	if len(signatures) == 0 || 2*len(signatures) <= len(root.Regions[signer].ReplicaKeys) {
		return fmt.Errorf("%d signatures are not a majority of region %d", len(signatures), signer)
	}
	return nil
}

func (root *trustRoot) verifyReceipt(data []byte) error {
	var decoded receipt
	if err := decodeValue(data, &decoded); err != nil {
		return err
	}
	return root.verifyDecodedReceipt(&decoded)
}

func (root *trustRoot) verifyDecodedReceipt(decoded *receipt) error {
	var leaves []tlog.Hash
	for _, leaf := range decoded.Events {
		leaves = append(leaves, computeHash(leaf))
	}
	if err := verifyRange(leaves, uint64(decoded.FirstIndex), decoded.Proof, decoded.Header.Events); err != nil {
		return err
	}
	return root.verifySignature(decoded.Header, decoded.Header.Region, decoded.Signature)
}

func (root *trustRoot) verifyCheckpoint(decoded *checkpoint) error {
	if decoded.Ledger != root.ledgerID {
		return errors.New("the checkpoint belongs to another ledger")
	}
	for _, certified := range decoded.Cut {
		if certified != nil {
			if err := root.verifyCertifiedHead(certified); err != nil {
				return err
			}
		}
	}
	return decoded.Cut.verifyBalance()
}

// openNote returns the tree of checkpoints that a replica signed in text.
func (root *trustRoot) openNote(text string) (treeHead, error) {
	origin := "zledger/" + hex.EncodeToString(root.ledgerID[:])
	var verifiers []note.Verifier
	for _, info := range root.Regions {
		for replica := range info.ReplicaKeys {
			name := fmt.Sprintf("%s/%s/%d", origin, info.Name, replica)
			key, err := note.NewEd25519VerifierKey(name, info.ReplicaKeys[replica][:])
			if err != nil {
				return treeHead{}, err
			}
			verifier, err := note.NewVerifier(key)
			if err != nil {
				return treeHead{}, err
			}
			verifiers = append(verifiers, verifier)
		}
	}
	opened, err := note.Open([]byte(text), note.VerifierList(verifiers...))
	if err != nil {
		return treeHead{}, err
	}
	lines := strings.Split(opened.Text, "\n")
	if len(lines) != 4 || lines[0] != origin {
		return treeHead{}, fmt.Errorf("the note is not three lines that start with %s", origin)
	}
	size, err := strconv.ParseUint(lines[1], 10, 64)
	if err != nil {
		return treeHead{}, err
	}
	hash, err := tlog.ParseHash(lines[2])
	return treeHead{size, hash}, err
}
