package verifier

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

const vectorDirectory = "../../test-vectors"

// vector has the fields of every file.
type vector struct {
	MayOmitEnding                                       bool `json:"may_omit_ending"`
	File, Name, Type, Bytes, Note, Status, Region, Kind string
	Valid                                               bool
	Hash, Root                                          hexHash
	Tree                                                readableTree
	OldTree                                             readableTree `json:"old_tree"`
	NewTree                                             readableTree `json:"new_tree"`
	FirstIndex                                          uint64       `json:"first_index"`
	Leaves, Proof                                       []hexHash
	Receipt, Checkpoint, Evidence                       []byte
	Head                                                []byte
	Sets                                                [][]byte
	Document                                            proofDocument
}

type readableTree struct {
	Size uint64
	Root hexHash
}

func (tree readableTree) convertTree() treeHead { return treeHead{tree.Size, tlog.Hash(tree.Root)} }

func convertHashes(hashes []hexHash) (converted []tlog.Hash) {
	for _, hash := range hashes {
		converted = append(converted, tlog.Hash(hash))
	}
	return converted
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T comparable](t *testing.T, subject string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", subject, actual, expected)
	}
}

func readJSONFile(t *testing.T, path string, target any) {
	data, err := os.ReadFile(path)
	requireSuccess(t, err)
	requireSuccess(t, json.Unmarshal(data, target))
}

func loadTrustRoot(t *testing.T, directory string) *trustRoot {
	data, err := os.ReadFile(filepath.Join(directory, "trust-root.json"))
	requireSuccess(t, err)
	root, err := parseTrustRoot(data)
	requireSuccess(t, err)
	return root
}

// checkVerdicts requires that verify succeeds on exactly the valid vectors of the file.
func checkVerdicts(t *testing.T, fileName string, verify func(*testing.T, *trustRoot, vector) error) {
	var vectors []vector
	readJSONFile(t, filepath.Join(vectorDirectory, fileName), &vectors)
	for _, extraName := range []string{"cancellations.json", "readmissions.json", "concealment.json", "batches.json"} {
		var extraVectors []vector
		readJSONFile(t, filepath.Join(vectorDirectory, extraName), &extraVectors)
		for _, v := range extraVectors {
			if v.File == fileName {
				vectors = append(vectors, v)
			}
		}
	}
	root, verdicts := loadTrustRoot(t, vectorDirectory), map[bool]bool{}
	for _, v := range vectors {
		verdicts[v.Valid] = true
		t.Run(v.Name, func(t *testing.T) {
			if err := verify(t, root, v); (err == nil) != v.Valid {
				t.Errorf("the error is %v, but valid is %v", err, v.Valid)
			}
		})
	}
	requireEqual(t, "the number of distinct verdicts", len(verdicts), 2)
}

func TestValueVectors(t *testing.T) {
	checkVerdicts(t, "values.json", func(t *testing.T, root *trustRoot, v vector) error {
		target := map[string]hashedValue{
			"Genesis": &genesis{}, "Event": &event{}, "BlockHeader": &blockHeader{}, "Head": &head{},
			"Checkpoint": &checkpoint{}, "HoldParcel": &holdParcel{}, "OutcomeParcel": &outcomeParcel{},
		}[v.Type]
		data, err := hex.DecodeString(v.Bytes)
		requireSuccess(t, err)
		if err := decodeValue(data, target); err != nil || !v.Valid {
			return err
		}
		requireEqual(t, "the hash", computeHash(target), tlog.Hash(v.Hash))
		if v.Type == "Genesis" {
			requireEqual(t, "the ledger id", root.ledgerID, tlog.Hash(v.Hash))
		}
		return nil
	})
}

func TestEveryVariantOfTheVectorsIsDecoded(t *testing.T) {
	var vectors []vector
	readJSONFile(t, filepath.Join(vectorDirectory, "variants.json"), &vectors)
	requireEqual(t, "the presence of vectors", len(vectors) > 0, true)
	for _, v := range vectors {
		t.Run(v.Name, func(t *testing.T) {
			target := map[string]taggedValue{
				"Event": &event{}, "Checkpoint": &checkpoint{}, "HoldParcel": &holdParcel{},
				"OutcomeParcel": &outcomeParcel{}, "Receipt": &receipt{},
				"TransferProof": &transferProof{}, "Evidence": &evidence{},
			}[v.Type]
			data, err := hex.DecodeString(v.Bytes)
			requireSuccess(t, err)
			requireSuccess(t, decodeValue(data, target))
		})
	}
}

func TestListingOfAReadOnlyRoleHasVersion4(t *testing.T) {
	var vectors []vector
	readJSONFile(t, filepath.Join(vectorDirectory, "variants.json"), &vectors)
	var sample []byte
	for _, v := range vectors {
		if v.Name == "Event/Request=0/Administer=6/RecordInitialCredentials=10" {
			sample, _ = hex.DecodeString(v.Bytes)
		}
	}
	for _, role := range []string{"\x07monitor", "\x0dbank-1-reader"} {
		data := bytes.Replace(sample, []byte("\x08operator"), []byte(role), 1)
		requireEqual(t, "the refusal at version 2", decodeValue(data, &event{}) != nil, true)
		data[1] = 4
		requireSuccess(t, decodeValue(data, &event{}))
	}
}

func TestRangeProofVectors(t *testing.T) {
	checkVerdicts(t, "range-proofs.json", func(_ *testing.T, _ *trustRoot, v vector) error {
		return verifyRange(convertHashes(v.Leaves), v.FirstIndex, convertHashes(v.Proof), v.Tree.convertTree())
	})
}

func TestConsistencyProofVectors(t *testing.T) {
	checkVerdicts(t, "consistency-proofs.json", func(_ *testing.T, _ *trustRoot, v vector) error {
		return verifyConsistency(v.OldTree.convertTree(), v.NewTree.convertTree(), convertHashes(v.Proof))
	})
}

func TestReceiptVectors(t *testing.T) {
	checkVerdicts(t, "receipts.json", func(_ *testing.T, root *trustRoot, v vector) error {
		return root.verifyReceipt(v.Receipt)
	})
}

func TestCheckpointVectors(t *testing.T) {
	checkVerdicts(t, "checkpoints.json", func(t *testing.T, root *trustRoot, v vector) error {
		var decoded checkpoint
		requireSuccess(t, decodeValue(v.Checkpoint, &decoded))
		return root.verifyCheckpoint(&decoded)
	})
}

func TestNoteVectors(t *testing.T) {
	checkVerdicts(t, "notes.json", func(t *testing.T, root *trustRoot, v vector) error {
		tree, err := root.openNote(v.Note)
		if err == nil && v.Valid {
			requireEqual(t, "the tree", tree, v.Tree.convertTree())
		}
		return err
	})
}

func TestTransferProofVectors(t *testing.T) {
	checkVerdicts(t, "transfer-proofs.json", func(t *testing.T, _ *trustRoot, v vector) error {
		status, err := verifyProof(v.Document, tlog.Hash(v.Root))
		if err == nil {
			requireEqual(t, "the status", status, provenStatus{v.Status, v.MayOmitEnding})
		}
		return err
	})
}

func TestEvidenceVectors(t *testing.T) {
	checkVerdicts(t, "evidence.json", func(t *testing.T, root *trustRoot, v vector) error {
		index, kind, err := root.verifyEvidence(v.Evidence)
		if err == nil {
			requireEqual(t, "the fault", root.Regions[index].Name+" "+kind, v.Region+" "+v.Kind)
		}
		return err
	})
}

func TestMemberSetVectors(t *testing.T) {
	checkVerdicts(t, "member-sets.json", func(t *testing.T, _ *trustRoot, v vector) (err error) {
		root := loadTrustRoot(t, vectorDirectory)
		for _, data := range v.Sets {
			if err := root.addMemberSet(data); err != nil {
				return err
			}
		}
		switch {
		case v.Receipt != nil:
			err = root.verifyReceipt(v.Receipt)
		case v.Head != nil:
			var decoded certifiedHead
			requireSuccess(t, decodeValue(v.Head, &decoded))
			err = root.verifyCertifiedHead(&decoded)
		case v.Evidence != nil:
			_, _, err = root.verifyEvidence(v.Evidence)
		}
		return err
	})
}
