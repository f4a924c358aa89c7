package client_test

import (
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
