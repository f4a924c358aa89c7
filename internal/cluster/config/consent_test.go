package config

import (
	"encoding/json"
	"os"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// consenting returns the folder of a certifier that has approved a committee.
func consenting(t *testing.T) (*Folder, proof.Committee) {
	t.Helper()
	c := chaintest.New("consent", proof.EmptyRoots(), 0)
	f := &Folder{Dir: t.TempDir(), Network: c.Network}
	f.PublicKey = PublicKey(c.Keys[0])
	next := c.Network.Committee
	next[3] = PublicKey(NewKey())
	if err := f.Approve(next); err == nil {
		t.Fatal("a folder with no key gave consent")
	}
	if err := WriteKey(f.Path(KeyFile), c.Keys[0]); err != nil {
		t.Fatal(err)
	}
	if err := f.Approve(next); err != nil {
		t.Fatal(err)
	}
	if got, err := f.Consent(); err != nil || got != (Consent{0, next}) {
		t.Fatalf("got %v, %v", got, err)
	}
	return f, next
}

func TestConsentIsForOneKeyNetworkEpochAndCommittee(t *testing.T) {
	for name, change := range map[string]func(*Folder, *consentFile){
		"key":             func(f *Folder, _ *consentFile) { f.PublicKey = f.Network.Committee[1] },
		"network":         func(f *Folder, _ *consentFile) { f.Network.Genesis.Network[0]++ },
		"genesis root":    func(f *Folder, _ *consentFile) { f.Network.Genesis.Root[0]++ },
		"first committee": func(f *Folder, _ *consentFile) { f.Network.Committee[6] = PublicKey(NewKey()) },
		"epoch":           func(_ *Folder, c *consentFile) { c.Epoch++ },
		"next committee":  func(_ *Folder, c *consentFile) { c.Committee[4] = PublicKey(NewKey()) },
		"signature":       func(_ *Folder, c *consentFile) { c.Signature = nil },
		"version":         func(_ *Folder, c *consentFile) { c.Version++ },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := consenting(t)
			var file consentFile
			data, err := os.ReadFile(f.Path(ApprovedFile))
			if err != nil || json.Unmarshal(data, &file) != nil {
				t.Fatal("cannot read the file back: ", err)
			}
			change(f, &file)
			if err := WriteJSON(f.Path(ApprovedFile), file); err != nil {
				t.Fatal(err)
			}
			if got, err := f.Consent(); err == nil || got != (Consent{}) {
				t.Fatalf("got %v, %v", got, err)
			}
		})
	}
}

func TestApprovingTheSittingCommitteeWithdrawsConsent(t *testing.T) {
	f, _ := consenting(t)
	if err := f.Approve(f.Network.Committee); err != nil {
		t.Fatal(err)
	}
	if got, err := f.Consent(); err != nil || got != (Consent{}) {
		t.Fatalf("got %v, %v", got, err)
	}
}
