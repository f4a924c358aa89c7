package proof_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// spentAfterHandover returns a chain, and a file that proves a spend in its second epoch.
func spentAfterHandover(t testing.TB) (*chaintest.Chain, *proof.File, proof.Answer) {
	c := idleChain("files", 1)
	v := proof.NewVerifier(c.Network)
	must(t, c.HandOver(chaintest.NewKeys("next")).Verify(v))
	spend := proof.SignSpend(c.Network.ID, chaintest.Key("owner"), proof.Hash{1}, proof.Hash{2})
	leaf := proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: 3}
	tree := chaintest.NewTree(proof.Standard, []proof.Leaf{leaf})
	file := v.StateFile(c.Add(tree.Roots(), 1).Checkpoint(), leaf.ID, tree.Prove(leaf.ID), &spend)
	return c, file, proof.Answer{ID: leaf.ID, Spent: true, Payload: leaf.Payload, Round: 3, AsOf: 3}
}

func verifyFile(network *proof.Network, data []byte) (*proof.Finding, error) {
	file, err := proof.ParseFile(data)
	if err != nil {
		return nil, err
	}
	return proof.NewVerifier(network).VerifyFile(file, proof.Freshness{MaxAge: proof.AnyAge})
}

func TestFilesSurviveWindows(t *testing.T) {
	c, file, want := spentAfterHandover(t)
	crlf := func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("\n"), []byte("\r\n")) }
	for name, save := range map[string]func([]byte) []byte{
		"as written": bytes.Clone,
		"BOM, CRLF":  func(b []byte) []byte { return append([]byte("\ufeff"), crlf(b)...) },
		"UTF-16": func(b []byte) []byte {
			wide := []byte{0xff, 0xfe}
			for _, char := range crlf(b) {
				wide = append(wide, char, 0)
			}
			return wide
		},
	} {
		network, err := proof.ParseNetwork(save(c.Network.Encode()))
		if err != nil || !reflect.DeepEqual(network, c.Network) {
			t.Fatalf("%s: network is %+v, %v", name, network, err)
		}
		if finding, err := verifyFile(network, save(file.Encode())); err != nil || finding.Answer != want {
			t.Fatalf("%s: got %+v, %v", name, finding, err)
		}
	}
}

func TestNoAlteredFileGivesAnotherAnswer(t *testing.T) {
	c, file, want := spentAfterHandover(t)
	alterations(rand.New(rand.NewPCG(1, 4)), file.Encode(), func(altered []byte) {
		if finding, err := verifyFile(c.Network, altered); err == nil && finding.Answer != want {
			t.Fatalf("got %+v from\n%s", finding.Answer, altered)
		}
	})
}

func TestNetworkFileErrorsNameTheFault(t *testing.T) {
	c, _, _ := spentAfterHandover(t)
	good := string(c.Network.Encode())
	handover, _ := c.Rounds[2].Handover()
	handover.Next[0][0]++
	withHandover := *c.Network
	withHandover.Handovers = []proof.Handover{handover}
	for want, text := range map[string]string{
		"version":         strings.Replace(good, `"version": 1`, `"version": 2`, 1),
		"round_length":    strings.Replace(good, `"1s"`, `"soon"`, 1),
		"same key":        strings.Replace(good, c.Network.Committee[0].String(), c.Network.Committee[1].String(), 1),
		"genesis is of":   strings.Replace(good, c.Network.ID.String(), proof.Hash{}.String(), 1),
		"64 hex digits":   strings.Replace(good, c.Network.ID.String(), "abc", 1),
		"not a first":     strings.Replace(good, `"round": 0`, `"round": 1`, 1),
		"does not name":   string(withHandover.Encode()),
		"larger than":     strings.Repeat(" ", proof.MaxFileSize) + good,
		"end of JSON inp": "",
	} {
		path := filepath.Join(t.TempDir(), "network.json")
		must(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := proof.LoadNetwork(path); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), path) {
			t.Errorf("got %v, want the path and %q", err, want)
		}
	}
}

func TestParseHash(t *testing.T) {
	want := chaintest.Hash("text")
	digits := want.String()
	for _, text := range []string{digits, "0x" + digits, strings.ToUpper("0x" + digits)} {
		if got, err := proof.ParseHash(text); err != nil || got != want {
			t.Errorf("%q: %v", text, err)
		}
	}
	for _, text := range []string{"", "0x", digits[1:], digits + "0", "g" + digits[1:], "0x0x" + digits[2:]} {
		if _, err := proof.ParseHash(text); err == nil {
			t.Errorf("%q parsed", text)
		}
	}
}

func FuzzFiles(f *testing.F) {
	c, file, want := spentAfterHandover(f)
	f.Add(file.Encode())
	f.Add(proof.NewVerifier(c.Network).ConsistencyFile(c.Consistency(0, 2)).Encode())
	f.Add(c.Network.Encode())
	f.Add([]byte{0xfe, 0xff, 0, '{', 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		if finding, err := verifyFile(c.Network, data); err == nil && finding.Answer.Spent && finding.Answer != want {
			t.Fatalf("a made-up spend verified: %+v", finding.Answer)
		}
		if network, err := proof.ParseNetwork(data); err == nil {
			if _, err := proof.ParseNetwork(network.Encode()); err != nil {
				t.Fatalf("the network does not survive being written again: %v", err)
			}
		}
	})
}
