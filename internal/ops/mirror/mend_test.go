package mirror

import (
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/history"
)

func TestAMirrorMendsADamagedHandoverFromTheArchive(t *testing.T) {
	w := newWorld(t, "honest")
	w.HandOver(chaintest.NewKeys("second"))
	w.archiveRound()
	for range 10 {
		w.certify(w.fresh(5)...)
	}
	_, err := w.mirror(6, 0)
	w.must(err)
	path := filepath.Join(w.dir, historyDir, history.RoundsFile)
	stored, err := os.ReadFile(path)
	w.must(err)
	stored[100] ^= 1
	w.must(os.WriteFile(path, stored, 0o600))
	if reached, err := w.mirror(11, 0); err != nil || reached != 11 {
		t.Fatalf("it reached round %d: %v", reached, err)
	}
}
