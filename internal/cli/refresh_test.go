package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/evidence"
	"keelstone.example/keelstone/test/puppet"
)

// afterFiveReplacements is a folder with the network file of a network whose first signers have all retired.
type afterFiveReplacements struct {
	t   *testing.T
	dir string
}

func newAfterFiveReplacements(t *testing.T) afterFiveReplacements {
	h := puppet.NewHistory("bob").Wait(1).Replace(5)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	puppet.New(h).Serve(t, l)
	h.Network.Gateways = []string{"http://" + l.Addr().String()}
	h.Network.RoundLength *= 1e8 // so that its rounds, of a fixed date, stay recent for decades
	a := afterFiveReplacements{t, t.TempDir()}
	a.write("network.json", h.Network.Encode())
	return a
}

func (a afterFiveReplacements) write(name string, data []byte) (path string) {
	path = filepath.Join(a.dir, name)
	if err := os.WriteFile(path, data, 0o644); err != nil {
		a.t.Fatal(err)
	}
	return path
}

func (a afterFiveReplacements) run(args ...string) (code int, printed map[string]any) {
	var out bytes.Buffer
	code = run(a.t.Context(), append(args, "--json", "--network", a.dir), &out, io.Discard)
	if err := json.Unmarshal(out.Bytes(), &printed); err != nil {
		a.t.Fatalf("%v printed %q", args, &out)
	}
	return code, printed
}

func (a afterFiveReplacements) wantNeedsRefresh(path string, flags ...string) {
	a.t.Helper()
	if code, printed := a.run(append([]string{"verify", path}, flags...)...); code != 7 || printed["outcome"] != "needs_refresh" {
		a.t.Fatalf("verify exits with %d, and prints %v", code, printed)
	}
}

func TestATrueFileIsRefreshed(t *testing.T) {
	then := puppet.NewHistory("bob")
	for name, c := range map[string]struct {
		file *proof.File
		key  string
		want any
	}{
		"certified":   {then.File(then.Spend.StateID(), &then.Spend), "outcome", "certified"},
		"conflict":    {then.File(then.Spend.StateID(), &puppet.NewHistory("eve").Spend), "outcome", "conflict"},
		"unspent":     {then.File(proof.Hash{}, nil), "outcome", "unspent"},
		"consistency": {proof.NewVerifier(then.Network).ConsistencyFile(then.Consistency(1, 2)), "to", 2.0},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAfterFiveReplacements(t)
			path := a.write("proof.json", c.file.Encode())
			a.wantNeedsRefresh(path)
			for _, args := range [][]string{{"refresh", path, "--out", path}, {"verify", path}} {
				if code, printed := a.run(args...); code != 0 || printed[c.key] != c.want {
					t.Fatalf("%s exits with %d, and prints %v", args[0], code, printed)
				}
			}
		})
	}
}

func TestAFileForgedByRetiredKeysNeverVerifies(t *testing.T) {
	forged, early := puppet.NewHistory("eve"), puppet.NewHistory("bob")
	id := forged.Spend.StateID()
	early.Rounds, early.Tree = early.Rounds[:2], chaintest.NewTree(proof.Standard, nil)
	for name, file := range map[string]*proof.File{
		"another payload": forged.File(id, &forged.Spend),
		"another history": proof.NewVerifier(forged.Network).ConsistencyFile(forged.Consistency(1, 2)),
		"no longer true":  early.File(id, nil),
	} {
		t.Run(name, func(t *testing.T) {
			a := newAfterFiveReplacements(t)
			path := a.write("proof.json", file.Encode())
			a.wantNeedsRefresh(path, "--min-round", "1000", "--max-age", "30s")
			code, printed := a.run("refresh", path, "--out", path)
			if message, _ := printed["error"].(string); code != exitError || !strings.Contains(message, "does not give this file's answer") {
				t.Fatalf("refresh exits with %d, and prints %v", code, printed)
			}
			if kept, err := os.ReadFile(path); err != nil || !bytes.Equal(kept, file.Encode()) {
				t.Fatalf("the file was changed: %v", err)
			}
		})
	}
}

func TestRetiredKeysMakeNoEvidenceOfAFork(t *testing.T) {
	a, truth := newAfterFiveReplacements(t), puppet.NewHistory("bob").Wait(1).Replace(5)
	newest := func(h *puppet.History) evidence.Side {
		return evidence.NewSide(h.Latest().Checkpoint(), h.Network.Handovers)
	}
	for _, fork := range []*evidence.Fork{
		evidence.New(newest(puppet.NewHistory("bob")), newest(puppet.NewHistory("eve"))),
		// The forged side reaches the newest epoch, by handovers of its own.
		evidence.New(newest(truth), newest(puppet.NewHistory("eve").Wait(1).Replace(5))),
	} {
		a.wantNeedsRefresh(a.write("evidence.json", fork.Encode()))
	}
}
