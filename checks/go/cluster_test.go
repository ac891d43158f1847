package verifier

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"
)

// waitTimeout limits any one wait. Only a failing test reaches it.
const waitTimeout = 90 * time.Second

// cluster is a running `zledger dev up`, with the fields of its cluster.json.
type cluster struct {
	CACertificate string `json:"ca_certificate"`
	Regions       map[string]struct{ Replicas []struct{ URL string } }
	Credentials   map[string]struct{ Certificate, Key string }
	directory     string
}

func startCluster(t *testing.T) *cluster {
	binary := os.Getenv("ZLEDGER_BINARY")
	if binary == "" {
		t.Fatal("ZLEDGER_BINARY is not set; checks/go/run builds the binary and sets it")
	}
	c := &cluster{directory: t.TempDir()}
	command := exec.Command(binary, "dev", "up", "--dir", c.directory, "--regions", "sg,fra,va", "--replicas", "3", "--banks", "1")
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	t.Cleanup(func() {
		requireSuccess(t, command.Process.Signal(syscall.SIGTERM))
		requireSuccess(t, command.Wait())
	})
	// The first line is printed once the cluster serves.
	_, err = bufio.NewReader(output).ReadString('\n')
	requireSuccess(t, err)
	readJSONFile(t, filepath.Join(c.directory, "cluster.json"), c)
	return c
}

// client sends requests to one replica with one credential.
type client struct {
	t    *testing.T
	url  string
	http *http.Client
}

func (c *cluster) createClient(t *testing.T, credential, regionName string) client {
	files := c.Credentials[credential]
	certificate, err := tls.LoadX509KeyPair(filepath.Join(c.directory, files.Certificate), filepath.Join(c.directory, files.Key))
	requireSuccess(t, err)
	authority, err := os.ReadFile(filepath.Join(c.directory, c.CACertificate))
	requireSuccess(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	transport := &http.Transport{TLSClientConfig: config}
	return client{t, c.Regions[regionName].Replicas[0].URL, &http.Client{Transport: transport, Timeout: waitTimeout}}
}

// pollReply repeats a GET, or a POST of body, until it succeeds with a reply that is expected.
func pollReply[Reply any](c client, path string, body any, isExpected func(Reply) bool) Reply {
	c.t.Helper()
	method, payload := http.MethodGet, []byte(nil)
	if body != nil {
		var err error
		payload, err = json.Marshal(body)
		requireSuccess(c.t, err)
		method = http.MethodPost
	}
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		request, err := http.NewRequest(method, c.url+path, bytes.NewReader(payload))
		requireSuccess(c.t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := c.http.Do(request)
		requireSuccess(c.t, err)
		data, err := io.ReadAll(response.Body)
		requireSuccess(c.t, err)
		requireSuccess(c.t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			var reply Reply
			requireSuccess(c.t, json.Unmarshal(data, &reply))
			if isExpected == nil || isExpected(reply) {
				return reply
			}
		}
		if response.StatusCode == http.StatusBadRequest || time.Now().After(deadline) {
			c.t.Fatalf("%s %s answers %s: %s", method, path, response.Status, data)
		}
	}
}

type writeReply struct{ Receipt []byte }

type checkpointReply struct {
	Number uint64
	Note   string
}

type consistencyReply struct {
	Results []struct{ Proof []hexHash }
}

func createID(number int) string { return fmt.Sprintf("00000000-0000-4000-8000-%012d", number) }

// fetchSignedTree returns the tree in the note of the checkpoint name.
func fetchSignedTree(c client, root *trustRoot, name any, minimumNumber uint64) treeHead {
	isRecent := func(reply checkpointReply) bool { return reply.Number >= minimumNumber }
	reply := pollReply(c, fmt.Sprint("/v1/checkpoints/", name), nil, isRecent)
	tree, err := root.openNote(reply.Note)
	requireSuccess(c.t, err)
	requireEqual(c.t, "the size in the note", tree.Size, reply.Number)
	altered := strings.Replace(reply.Note, fmt.Sprintf("\n%d\n", tree.Size), fmt.Sprintf("\n%d\n", tree.Size+1), 1)
	if _, err := root.openNote(altered); err == nil {
		c.t.Fatalf("the altered note %q is accepted", altered)
	}
	return tree
}

// requireSensitivity requires that verify accepts data, and refuses it with any one byte altered.
func requireSensitivity(t *testing.T, subject string, data []byte, verify func() error) {
	t.Helper()
	requireSuccess(t, verify())
	for offset := range data {
		data[offset] ^= 1
		if verify() == nil {
			t.Fatalf("%s is accepted with the byte at offset %d altered", subject, offset)
		}
		data[offset] ^= 1
	}
}

func checkConsistency(c client, treeName string, oldTree, newTree treeHead) {
	path := fmt.Sprintf("/v1/audit/consistency?tree=%s&old_sizes=%d&new_size=%d", treeName, oldTree.Size, newTree.Size)
	proof := convertHashes(pollReply[consistencyReply](c, path, nil, nil).Results[0].Proof)
	verify := func() error { return verifyConsistency(oldTree, newTree, proof) }
	requireSensitivity(c.t, "the old root", oldTree.Root[:], verify)
	requireSensitivity(c.t, "the new root", newTree.Root[:], verify)
	for index := range proof {
		requireSensitivity(c.t, "the consistency proof", proof[index][:], verify)
	}
}

func TestRunningCluster(t *testing.T) {
	c := startCluster(t)
	root, bank := loadTrustRoot(t, c.directory), c.createClient(t, "bank-1", "sg")
	// Roots come from a region that takes no part in the transfers.
	auditor := c.createClient(t, "auditor", "va")
	for _, id := range []string{"sg:1:1", "sg:1:2", "fra:1:1"} {
		owner := c.createClient(t, "bank-1", strings.Split(id, ":")[0])
		pollReply[writeReply](owner, "/v1/accounts", map[string]string{"id": id, "currency": "EUR"}, nil)
	}
	issuance := map[string]string{"id": createID(0), "account": "sg:1:1", "amount": "100.00", "currency": "EUR"}
	pollReply[writeReply](c.createClient(t, "treasury", "sg"), "/v1/issuances", issuance, nil)

	var proofs []transferProof
	for index, expected := range []struct {
		payee, amount, status string
		stepCount             int
	}{
		{"sg:1:2", "10.50", "settled", 1},
		{"sg:1:2", "900.00", "rejected", 1},
		{"fra:1:1", "0.01", "settled", 3},
		{"fra:1:404", "20.00", "refunded", 3},
		{"sg:1:2", "0.02", "settled", 1},
		{"fra:1:404", "0.03", "refunded", 3},
	} {
		sent := readableTransfer{createID(index + 1), "sg:1:1", expected.payee, expected.amount, "EUR", nil, nil, nil, nil}
		if floor := "0.05"; index%2 == 1 {
			sent.MinAvailable = &floor
		}
		if index >= 4 {
			reference, details, deadline := "invoice", "Müller\nRF18", time.UnixMilli(1<<45).UTC()
			sent.Reference, sent.Details, sent.Deadline = &reference, &details, &deadline
		}
		reply := pollReply[writeReply](bank, "/v1/transfers", sent, nil)
		requireSensitivity(t, "the receipt", reply.Receipt, func() error { return root.verifyReceipt(reply.Receipt) })

		isComplete := func(document proofDocument) bool { return len(document.Steps) == expected.stepCount }
		document := pollReply(bank, "/v1/transfers/"+sent.ID+"/proof", nil, isComplete)
		tree := fetchSignedTree(auditor, root, document.Checkpoint, 0)
		status, err := verifyProof(document, tree.Root)
		requireSuccess(t, err)
		requireEqual(t, "the status", status, provenStatus{Status: expected.status})
		if !reflect.DeepEqual(document.Transfer, sent) {
			t.Fatalf("the transfer is %+v, expected %+v", document.Transfer, sent)
		}
		requireSensitivity(t, "the proof", document.Proof, func() error {
			_, err := verifyProof(document, tree.Root)
			return err
		})

		if expected.stepCount == 3 {
			path := fmt.Sprintf("/v1/transfers/%s/proof?checkpoint=%d", sent.ID, document.Checkpoint)
			status, err := verifyProof(pollReply[proofDocument](c.createClient(t, "bank-1", "fra"), path, nil, nil), tree.Root)
			requireSuccess(t, err)
			requireEqual(t, "the status at the destination", status, provenStatus{Status: expected.status})
		}

		var proof transferProof
		requireSuccess(t, decodeValue(document.Proof, &proof))
		requireSuccess(t, root.verifyCheckpoint(&proof.Checkpoint))
		proofs = append(proofs, proof)
	}

	first, last := proofs[0].Checkpoint, proofs[len(proofs)-1].Checkpoint
	checkConsistency(bank, "blocks", first.Cut.getHead(0).Blocks, last.Cut.getHead(0).Blocks)
	latest := fetchSignedTree(auditor, root, "latest", last.Number)
	for number := uint64(1); number < latest.Size; number++ {
		checkConsistency(bank, "checkpoints", fetchSignedTree(auditor, root, number, 0), latest)
	}
}
