package mirror

import (
	"path/filepath"
	"time"

	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/proof"
)

// RoundAt is proof.RoundAt over a mirror's rounds. It changes nothing, and the mirror may be running.
func RoundAt(dir string, at time.Time) (uint64, error) {
	r, err := readRecord(dir)
	if err != nil {
		return 0, err
	}
	rounds, err := history.OpenFrozen(filepath.Join(dir, historyDir), r.Network)
	if err != nil {
		return 0, err
	}
	defer rounds.Close()
	return proof.RoundAt(at, rounds.Latest().Header, rounds.Checkpoint)
}
