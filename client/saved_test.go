package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

type hungRounds struct{ client.Folder }

func (h hungRounds) LoadRound(network proof.Hash) ([]byte, error) {
	time.Sleep(time.Minute)
	return h.Folder.LoadRound(network)
}

func TestASavedRoundThatHangsHoldsNoClientUp(t *testing.T) {
	everyWallet(t, func(t *testing.T, _ *world, start func(client.Options) wallet) {
		began := time.Now()
		c := start(client.Options{Rounds: hungRounds{client.Folder(t.TempDir())}})
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("the client could send nothing for %v", took)
		}
		c.Close()
		time.Sleep(3 * time.Minute) // until the reads have ended
	})
}

// The network that went back has not reached the saved round when the client starts, or is past it.
func TestASavedRoundThatIsReadLateStillShowsANetworkThatWentBack(t *testing.T) {
	for _, upTo := range []uint64{3, 20} {
		everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
			folder := client.Folder(t.TempDir())
			first := start(client.Options{Rounds: folder})
			held := w.holdRound(first)
			first.Close()
			w.goBack(upTo)
			c := start(client.Options{Rounds: &slowOnce{Folder: folder}})
			w.Every(time.Second, w.Certify)
			c.spend(w.Spend("another", "bob")) // which it cannot yet tell from a true answer
			time.Sleep(10 * time.Second)
			wantFork(t, c.spend(w.Spend("voucher", "eve")).Err, held)
		})
	}
}

// slowOnce takes 8 s to return its first read.
type slowOnce struct {
	client.Folder
	read atomic.Bool
}

func (s *slowOnce) LoadRound(network proof.Hash) ([]byte, error) {
	if !s.read.Swap(true) {
		time.Sleep(8 * time.Second)
	}
	return s.Folder.LoadRound(network)
}
