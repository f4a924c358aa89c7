package datagramserver_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

// Each leaf in a bucket makes the proofs of its older states longer, so the
// bucket fills until the proof of a spend needs a third datagram.
func TestLateVotesAreLeftOutOnlyToSaveAnUnspentADatagram(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{Calls: client.Datagrams})
		oldest, unspent := a.SpendIn(0, 0, "0"), a.SpendIn(0, 0, "never")
		lookUp := func(s proof.Spend) (votes, datagrams int) {
			before := len(a.seen(datagram.Answer))
			found, err := c.Lookup(t.Context(), s.StateID(), 0)
			if err != nil {
				t.Fatal(err)
			}
			return len(found.Checkpoint.Votes), len(a.seen(datagram.Answer)) - before
		}
		for leaf := range 48 {
			if accepted, err := c.Submit(t.Context(), a.SpendIn(0, 0, fmt.Sprint(leaf))); err != nil {
				t.Fatal(accepted, err)
			}
			a.Certify()
			time.Sleep(time.Second)
			_, without := lookUp(unspent)
			a.VoteLate(0, 1, 2, 3, 4, 5, 6)
			if _, with := lookUp(unspent); with != without {
				t.Fatalf("with %d leaves, late votes took a lookup from %d datagrams to %d", leaf+1, without, with)
			}
			if votes, _ := lookUp(oldest); votes != 7 {
				t.Fatalf("with %d leaves, the proof of a spend has %d votes", leaf+1, votes)
			}
		}
	})
}
