package monitor

import (
	"context"
	"errors"
	"math"
	"testing"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// gateway serves a list of rounds as a client would: it withholds one that breaks the chain.
type gateway struct {
	rounds   []chain.Round
	auditErr error
}

func (g gateway) Round(_ context.Context, n uint64) (proof.Checkpoint, error) {
	if n >= uint64(len(g.rounds)) {
		return proof.Checkpoint{}, errors.New("not yet")
	}
	return g.rounds[n].Checkpoint(), nil
}

func (g gateway) WatchRounds(ctx context.Context, from uint64, visit func(proof.Checkpoint) error) error {
	for n := from; n < uint64(len(g.rounds)); n++ {
		if n > from && g.rounds[n].Header.Previous != g.rounds[n-1].Header.Hash() {
			return client.ErrBadAnswer
		}
		if err := visit(g.rounds[n].Checkpoint()); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func (g gateway) Audit(_ context.Context, from, to uint64, _ func(float64)) (client.Audit, error) {
	return client.Audit{From: g.rounds[from].Header, To: g.rounds[to].Checkpoint()}, g.auditErr
}

func (gateway) Consistency(context.Context, uint64, uint64) (proof.Consistency, error) {
	return proof.Consistency{}, errors.New("not served")
}

func (gateway) Verifier() *proof.Verifier { return proof.NewVerifier(history(0).Network) }

// history has rounds 0 to 5. Those from 3 on depend on branch.
func history(branch byte) *chaintest.Chain {
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	for round := byte(1); round <= 5; round++ {
		c.Add(&proof.Roots{{round, branch * (round / 3)}}, uint64(round))
	}
	return c
}

func follow(t *testing.T, to uint64, headersOnly bool, gateways ...Source) (proof.Header, error) {
	from, _ := gateways[0].Round(t.Context(), 0)
	previous := from.Header
	return Follow(t.Context(), Options{
		Gateways: gateways, Any: gateways[0], From: from, To: to, HeadersOnly: headersOnly, Warn: func(error) {},
		Checked: func(from, to proof.Header) {
			if from != previous {
				t.Errorf("rounds %d to %d were skipped", previous.Round, from.Round)
			}
			previous = to
		},
	})
}

func TestHonestGatewaysPassEvenIfOneLags(t *testing.T) {
	rounds := history(0).Rounds
	if last, err := follow(t, 4, false, gateway{rounds: rounds}, gateway{rounds: rounds[:2]}); err != nil || last != rounds[4].Header {
		t.Fatalf("ended at round %d, %v", last.Round, err)
	}
}

func TestForksGiveEvidence(t *testing.T) {
	a, b := history(0), history(1)
	for name, gateways := range map[string][]Source{
		"two gateways":       {gateway{rounds: a.Rounds}, gateway{rounds: b.Rounds}},
		"one that goes over": {gateway{rounds: append(a.Rounds[:4:4], b.Rounds[4:]...)}},
	} {
		_, err := follow(t, math.MaxUint64, true, gateways...)
		fork, ok := errors.AsType[*ForkError](err)
		if !ok {
			t.Fatalf("%s: got %v", name, err)
		}
		if _, err := fork.Evidence.Verify(a.Network); err != nil || fork.Round != 3 {
			t.Errorf("%s: evidence of round %d: %v", name, fork.Round, err)
		}
	}
}

func TestFailedAuditEndsIt(t *testing.T) {
	last, err := follow(t, 5, false, gateway{history(0).Rounds, client.ErrAuditFailed})
	if !errors.Is(err, client.ErrAuditFailed) || last.Round != 0 {
		t.Fatalf("ended at round %d, %v", last.Round, err)
	}
}
