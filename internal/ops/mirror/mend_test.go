package mirror

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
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

// A start reads only the last rounds, so damage to an older one is first met by a client's question.
func TestAMirrorMendsAnOldRoundWhileItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const last = 600
		w := newWorld(t, "honest")
		for w.Latest().Header.Round < last {
			w.certify()
		}
		_, err := w.mirror(last, 0)
		w.must(err)
		path := filepath.Join(w.dir, historyDir, history.RoundsFile)
		stored, err := os.ReadFile(path)
		w.must(err)
		stored[len(stored)/10] ^= 1
		w.must(os.WriteFile(path, stored, 0o600))

		m, err := Open(t.Context(), Options{Network: w.Network, Bucket: w.bucket, Dir: w.dir, To: Forever, Log: slog.New(slog.DiscardHandler)})
		w.must(err)
		defer m.Close()
		front, err := m.Serve(gatewaytest.NewListener("127.0.0.1"))
		w.must(err)
		defer front.Close()
		lacking := func() (count int) {
			for round := uint64(1); round < last/2; round++ {
				if reply := front.answer(question{m: &wire.RoundsRequest{From: round, Count: 1}}).(*wire.Rounds); len(reply.Rounds) == 0 {
					count++
				}
			}
			return count
		}
		if lacking() == 0 {
			t.Fatal("the flipped bit was not met")
		}
		if time.Sleep(2 * time.Second); lacking() > 0 {
			t.Fatal("it still lacks a round that the archive has")
		}
	})
}
