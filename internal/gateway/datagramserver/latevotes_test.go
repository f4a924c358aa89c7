package datagramserver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/datagram"
)

// Each leaf in a bucket makes the proofs of its older states longer, so the
// bucket fills until a lookup's answer needs a third datagram.
func TestLateVotesNeverCostALookupADatagram(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{Calls: client.Datagrams})
		oldest := a.SpendIn(0, 0, "0")
		lookUp := func() (votes, datagrams int) {
			before := len(a.seen(datagram.Answer))
			found, err := c.Lookup(t.Context(), oldest.StateID(), 0)
			if err != nil {
				t.Fatal(err)
			}
			return len(found.Checkpoint.Votes), len(a.seen(datagram.Answer)) - before
		}
		var carried []int // the votes of each answer that took two datagrams
		for leaf := range 48 {
			if accepted, err := c.Submit(t.Context(), a.SpendIn(0, 0, fmt.Sprint(leaf))); err != nil {
				t.Fatal(accepted, err)
			}
			a.Certify()
			time.Sleep(time.Second)
			_, without := lookUp()
			a.VoteLate(0, 1, 2, 3, 4, 5, 6)
			votes, with := lookUp()
			if with != without {
				t.Fatalf("with %d leaves, late votes took a lookup from %d datagrams to %d", leaf+1, without, with)
			}
			if with == 2 {
				carried = append(carried, votes)
			}
		}
		if got := slices.Compact(carried); len(got) < 2 || got[0] != 7 {
			t.Errorf("as the proof grew, it had %v votes, want 7 and then 5", got)
		}
	})
}
