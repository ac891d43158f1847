package verifier

import (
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
	Credentials []struct {
		ID          hexHash
		Principal   string
		ExpiresAtMs int `json:"expires_at_ms"`
	}
	ledgerID tlog.Hash
	sets     map[region][]memberSet
}

func parseTrustRoot(data []byte) (*trustRoot, error) {
	var root trustRoot
	if err := json.Unmarshal(data, &root); err != nil {
		return nil, err
	}
	fields := []byte{root.Version, root.Version} // The version byte, and the first field.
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
	if root.Version >= 2 {
		appendInteger(len(root.Credentials))
		for _, credential := range root.Credentials {
			fields = append(fields, credential.ID[:]...)
			appendInteger(len(credential.Principal))
			fields = append(fields, credential.Principal...)
			appendInteger(credential.ExpiresAtMs)
		}
	}
	root.ledgerID = computeHash(genesis{encoding: fields})
	root.sets = root.createInitialSets()
	return &root, nil
}

func (root *trustRoot) verifyReceipt(data []byte) error {
	var decoded receipt
	if err := decodeValue(data, &decoded); err != nil {
		return err
	}
	return root.verifyDecodedReceipt(&decoded, decoded.Header.Height)
}

func (root *trustRoot) verifyDecodedReceipt(decoded *receipt, keyHeight uint64) error {
	if err := verifyEvents(decoded.Events, decoded.FirstIndex, decoded.Proof, decoded.Header.Events); err != nil {
		return err
	}
	return root.verifySignature(decoded.Header, decoded.Header.Region, keyHeight, decoded.Signature)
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
	for index, info := range root.Regions {
		sets := root.sets[region(index)]
		for replica, voter := range sets[len(sets)-1].Members {
			if !voter.IsVoter {
				continue
			}
			name := fmt.Sprintf("%s/%s/%d", origin, info.Name, replica)
			key, err := note.NewEd25519VerifierKey(name, voter.Key[:])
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
