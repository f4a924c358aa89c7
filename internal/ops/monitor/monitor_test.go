package monitor

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

// gateway serves a list of rounds as a client would: it withholds one that breaks the chain.
type gateway struct {
	rounds   []chain.Round
	auditErr error
	// It sends no round before this has passed.
	delay time.Duration
}

func (g gateway) Status(ctx context.Context) (client.Status, error) {
	sleep(ctx, g.delay)
	return client.Status{Checkpoint: g.rounds[len(g.rounds)-1].Checkpoint()}, ctx.Err()
}

func (g gateway) Round(_ context.Context, n uint64) (proof.Checkpoint, error) {
	if n >= uint64(len(g.rounds)) {
		return proof.Checkpoint{}, errors.New("not yet")
	}
	return g.rounds[n].Checkpoint(), nil
}

func (g gateway) WatchRounds(ctx context.Context, from uint64, visit func(proof.Checkpoint) error) error {
	sleep(ctx, g.delay)
	for n := from; n < uint64(len(g.rounds)) && ctx.Err() == nil; n++ {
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

func TestABoundedRunComparesTheSlowerGatewayToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, rounds := range []int{6, 4} {
			_, err := follow(t, 5, true, gateway{rounds: history(0).Rounds}, gateway{rounds: history(1).Rounds[:rounds], delay: time.Second})
			if _, ok := errors.AsType[*ForkError](err); !ok {
				t.Errorf("with %d rounds: got %v", rounds, err)
			}
		}
	})
}

// wentBack has sent all its rounds, and now has others.
type wentBack struct {
	gateway
	newest proof.Checkpoint
}

func (g wentBack) Status(context.Context) (client.Status, error) {
	return client.Status{Checkpoint: g.newest}, nil
}

func TestANetworkThatWentBackIsCaughtBeforeItCatchesUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		old, again := history(0).Rounds, history(1).Rounds[3].Checkpoint()
		again.Time = old[5].Header.Time + 1
		for from, wantFork := range map[int]bool{0: true, 5: false} { // from round 5, it holds no rival to round 3
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			g, warned := wentBack{gateway{rounds: old}, again}, false
			_, err := Follow(ctx, Options{
				Gateways: []Source{g}, Any: g, From: old[from].Checkpoint(), To: math.MaxUint64, HeadersOnly: true,
				Checked: func(_, _ proof.Header) {}, Warn: func(err error) { warned = warned || errors.Is(err, errWentBack) },
			})
			cancel()
			if _, forked := errors.AsType[*ForkError](err); forked != wantFork || !forked && !warned {
				t.Errorf("from round %d: got %v, and warned is %v", from, err, warned)
			}
		}
	})
}

// unreachable sends no round, as a client waits that out.
type unreachable struct{ gateway }

func (unreachable) Status(context.Context) (client.Status, error) {
	return client.Status{}, errors.New("no gateway answers")
}

func TestAGatewayThatIsNotBeingComparedIsReportedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		g, warnings := unreachable{}, 0
		_, err := Follow(ctx, Options{Gateways: []Source{g}, Any: g, To: math.MaxUint64, Warn: func(error) { warnings++ }})
		if err != nil || warnings != 1 {
			t.Errorf("got %v, and %d warnings", err, warnings)
		}
	})
}

func TestFailedAuditEndsIt(t *testing.T) {
	last, err := follow(t, 5, false, gateway{rounds: history(0).Rounds, auditErr: client.ErrAuditFailed})
	if !errors.Is(err, client.ErrAuditFailed) || last.Round != 0 {
		t.Fatalf("ended at round %d, %v", last.Round, err)
	}
}
