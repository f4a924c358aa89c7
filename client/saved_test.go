package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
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

func TestASavedRoundThatIsReadLateStillShowsANetworkThatWentBack(t *testing.T) { readLate(t, 3) }

func TestASavedRoundThatIsReadLateShowsANetworkThatIsPastItAgain(t *testing.T) { readLate(t, 20) }

// readLate starts a wallet that has saved round 6, on a network that went back and has reached upTo.
func readLate(t *testing.T, upTo uint64) {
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
		wantFork(t, c.spend(w.Spend("a third", "eve")).Err, held)
		c.Close()
		_, err := start(client.Options{Rounds: folder}).Latest(t.Context())
		wantFork(t, err, held)
	})
}

func TestASavedRoundThatIsReadLateIsReplacedOnceItIsLinked(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		folder := client.Folder(t.TempDir())
		first := start(client.Options{Rounds: folder})
		w.holdRound(first)
		first.Close()
		saved := func() string { return string(surely(folder.LoadRound(w.Public().ID))) }
		before := saved()
		c := start(client.Options{Rounds: &slowOnce{Folder: folder}})
		w.Every(time.Second, w.Certify)
		w.want(c.spend(w.Spend("another", "bob")), client.Certified, 0)
		if time.Sleep(10 * time.Second); saved() != before {
			t.Error("it was replaced unchecked")
		}
		w.want(c.spend(w.Spend("a third", "bob")), client.Certified, 0)
		if c.Close(); saved() == before {
			t.Error("no later round was saved")
		}
	})
}

// A phone that has only datagrams gets no such proof either.
func TestASavedRoundThatCannotBeLinkedStopsNoSpend(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		folder := client.Folder(t.TempDir())
		first := start(client.Options{Rounds: folder})
		held := w.holdRound(first)
		first.Close()
		w.goBack(20)
		c := start(client.Options{Rounds: &slowOnce{Folder: folder}})
		w.Every(time.Second, w.Certify)
		c.spend(w.Spend("another", "bob"))
		time.Sleep(10 * time.Second)
		w.Do(func() {
			w.Lose = func(_, _ string, m any) bool {
				_, isProof := m.(*wire.Consistency)
				return isProof
			}
		})
		w.want(c.spend(w.Spend("a third", "bob")), client.Certified, 0)
		began := time.Now()
		if w.want(c.spend(w.Spend("a fourth", "bob")), client.Certified, 0); time.Since(began) > 2*time.Second {
			t.Error("each answer waits for the proof")
		}
		w.Do(func() { w.Lose = nil })
		time.Sleep(time.Minute)
		wantFork(t, c.spend(w.Spend("voucher", "eve")).Err, held)
	})
}

func TestOpenASavedRoundThatCannotBeLinkedStillShowsANetworkThatWentBack(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		folder := client.Folder(t.TempDir())
		first := start(client.Options{Rounds: folder})
		held := w.holdRound(first)
		first.Close()
		w.goBack(20)
		w.Do(func() {
			w.Lose = func(_, _ string, m any) bool {
				_, isProof := m.(*wire.Consistency)
				return isProof
			}
		})
		c := start(client.Options{Rounds: &slowOnce{Folder: folder}})
		w.Every(time.Second, w.Certify)
		c.spend(w.Spend("another", "bob"))
		time.Sleep(10 * time.Second) // until the saved round has been read
		r := c.spend(w.Spend("voucher", "eve"))
		known.Check(t, r.Outcome != client.Certified, "a voucher that was spent by the saved round %d is certified again", held.Round)
	})
}

func TestASavedRoundThatIsReadLateDisplacesNoNewerOne(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		folder := client.Folder(t.TempDir())
		first := start(client.Options{Rounds: folder})
		surely(first.Latest(t.Context()))
		first.Close()
		c := start(client.Options{Rounds: &slowOnce{Folder: folder}})
		held := w.holdRound(c)
		time.Sleep(10 * time.Second)
		w.goBack(20)
		w.Every(time.Second, w.Certify)
		wantFork(t, c.spend(w.Spend("voucher", "eve")).Err, held)
	})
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
