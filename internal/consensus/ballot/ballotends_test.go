package ballot_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/bits"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func signIn(keys chaintest.Keys, h proof.Header, attempt uint64, seats ...uint8) proof.Checkpoint {
	c := proof.Checkpoint{Header: h, Certificate: proof.Certificate{Ballot: proof.Ballot{Term: 1, Attempt: attempt}}}
	message := proof.CommitMessage(h.Network, h.Epoch, c.Ballot, h.Hash())
	for _, seat := range seats {
		c.Votes = append(c.Votes, proof.Vote{Signer: seat, Signature: proof.Signature(ed25519.Sign(keys[seat], message))})
	}
	return c
}

// replaced returns a verifier that has seen these seats replaced in turn. The first handover lists ends.
func replaced(t testing.TB, c *chaintest.Chain, ends proof.BallotEnds, seats ...int) *proof.Verifier {
	v, keys, header := proof.NewVerifier(c.Network), c.Keys, c.Latest().Header
	for epoch, seat := range seats {
		next := keys
		next[seat] = chaintest.Key("successor", seat)
		header.Epoch, header.Round, header.NextCommittee = uint32(epoch), header.Round+1, ends.Commitment(next.Committee())
		if err := v.Learn(proof.Handover{Checkpoint: keys.Sign(header), Next: next.Committee(), Ends: ends}); err != nil {
			t.Fatal(err)
		}
		keys, ends = next, nil
	}
	return v
}

func TestAHandoversListTellsACertifiedRoundFromAnAbandonedOne(t *testing.T) {
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	first := signIn(c.Keys, c.Idle().Header, 1, 0, 1, 2, 3, 4)
	second := signIn(c.Keys, c.Idle().Header, 2, 2, 3, 4, 5, 6)
	rival := second.Header
	rival.Time++
	abandoned := signIn(c.Keys, rival, 1, 0, 1, 2, 5, 6) // seat 2 signs only once it has retired

	certifier := proof.NewVerifier(c.Network)
	if _, err := certifier.BallotEnds([]proof.Checkpoint{signIn(c.Keys, rival, 1, 0, 1, 5, 6)}); err == nil {
		t.Error("a round with four votes was listed")
	}
	ends, err := certifier.BallotEnds([]proof.Checkpoint{first, second})
	if err != nil {
		t.Fatal(err)
	}
	for _, seats := range [][]int{{2}, {2, 3}, {2, 3, 4}} {
		v := replaced(t, c, ends, seats...)
		if _, err := v.Verify(abandoned); !errors.Is(err, proof.ErrNeedsRefresh) {
			t.Errorf("the abandoned round, after seats %v: %v", seats, err)
		}
		for _, certified := range []proof.Checkpoint{first, second} {
			if _, err := v.Verify(certified); (err == nil) != (len(seats) <= 2) {
				t.Errorf("round %d, after seats %v: %v", certified.Round, seats, err)
			}
		}
	}
	if next := c.Keys.Committee(); ends.Commitment(next) == next.Hash() {
		t.Error("the list is not committed to") // which is also why a released verifier refuses such a handover
	}
}

// TestHowManyReplacementsAProofOutlasts tries every set of seats, and prints the table with -v.
func TestHowManyReplacementsAProofOutlasts(t *testing.T) {
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	header := c.Idle().Header
	for _, way := range []struct {
		votes, always int
		listed        bool
	}{{5, 0, false}, {6, 1, false}, {7, 2, false}, {5, 2, true}, {7, 4, true}} {
		round := signIn(c.Keys, header, 1, []uint8{0, 1, 2, 3, 4, 5, 6}[:way.votes]...)
		var ends proof.BallotEnds
		if way.listed {
			ends = proof.BallotEnds{{Ballot: round.Ballot, Round: round.Round}}
		}
		var passed, tried [proof.CommitteeSize + 1]int
		for set := range uint(1 << proof.CommitteeSize) {
			var seats []int
			for rest := set; rest != 0; rest &= rest - 1 {
				seats = append(seats, bits.TrailingZeros(rest))
			}
			tried[len(seats)]++
			if _, err := replaced(t, c, ends, seats...).Verify(round); err == nil {
				passed[len(seats)]++
			}
		}
		t.Logf("%d votes, listed %v: passes %v of %v", way.votes, way.listed, passed, tried)
		if n := way.always; passed[n] != tried[n] || passed[n+1] == tried[n+1] {
			t.Errorf("it should always outlast %d replacements, and no more", n)
		}
	}
}

func BenchmarkCheckingAHandoversList(b *testing.B) {
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	header := c.Idle().Header
	for _, ballots := range []uint64{10, 100, 1000, 10_000} {
		var lasts []proof.Checkpoint
		for attempt := range ballots {
			lasts = append(lasts, signIn(c.Keys, header, attempt+1, 0, 1, 2, 3, 4))
		}
		b.Run(fmt.Sprint(ballots), func(b *testing.B) {
			var ends proof.BallotEnds
			for b.Loop() {
				var err error
				if ends, err = proof.NewVerifier(c.Network).BallotEnds(lasts); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(ends.Append(nil))), "B/list")
			b.ReportMetric(float64(len(lasts)*len(lasts[0].Append(nil))), "B/shown")
		})
	}
}
