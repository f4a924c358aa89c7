package config

import (
	"crypto/ed25519"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestOneEarlierReleasesListDoesNotReplaceAnother(t *testing.T) {
	key := NewKey()
	f := &Folder{Dir: t.TempDir(), Config: Config{PublicKey: PublicKey(key)}, Network: chaintest.New("lists", proof.EmptyRoots(), 0).Network}
	for _, keys := range []CheckerKeys{{}, {"checker-0-0": PublicKey(NewKey())}} {
		file := checkersFile{Version: Version, Checkers: keys}
		file.Signature = proof.Signature(ed25519.Sign(key, f.checkersMessage(file)))
		if err := WriteJSON(f.Path(CheckersFile), file); err != nil {
			t.Fatal(err)
		}
		if approved, err := f.ApprovedCheckers(); err != nil || len(approved) > 0 {
			t.Errorf("got %v, %v", approved, err)
		}
	}
}
