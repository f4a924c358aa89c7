package gateway_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// witness is a client that shows gateway-0 rounds, and sees what the certifiers are then sent.
type witness struct {
	t     *testing.T
	n     *gatewaytest.Network
	shown *wire.Witnessed
}

func witnessScenario(t *testing.T, test func(*witness)) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
		w := &witness{t: t, n: n}
		for range 4 {
			n.Certify()
		}
		n.Do(func() {
			n.Lose = func(_, to string, m any) bool {
				if shown, ok := m.(*wire.Witnessed); ok && to == "certifier-6" {
					w.shown = shown
				}
				return false
			}
		})
		time.Sleep(time.Second)
		test(w)
	})
}

// other returns a round that the sitting committee has signed, and that is not on the gateway's chain.
func (w *witness) other(round uint64) (c proof.Checkpoint) {
	w.n.Do(func() {
		header := w.n.Chain.Latest().Header
		header.Round, header.Root = round, chaintest.Hash("another root")
		c = w.n.Chain.Keys.Sign(header)
	})
	return c
}

func (w *witness) send(round, other []byte) error {
	_, err := rpcClient(overHTTP2(w.n.Dial), "").Witness(w.t.Context(), &pb.WitnessRequest{Checkpoint: round, Other: other})
	return err
}

// stillShown returns what the gateway goes on sending the certifiers.
func (w *witness) stillShown() (shown *wire.Witnessed) {
	time.Sleep(time.Second)
	w.n.Do(func() { w.shown = nil })
	time.Sleep(time.Second)
	w.n.Do(func() { shown = w.shown })
	return shown
}

func TestAWitnessedRoundIsShownUntilTheGatewayHasItOrItsRival(t *testing.T) {
	witnessScenario(t, func(w *witness) {
		later := w.other(8)
		for _, round := range []proof.Checkpoint{later, w.other(7)} {
			if err := w.send(round.Append(nil), nil); err != nil {
				w.t.Fatal(err)
			}
		}
		if m := w.stillShown(); m == nil || m.Round.Header != later.Header || m.Rival != nil {
			w.t.Fatalf("the certifiers are shown %+v, and not the latest round", m)
		}
		for range 4 {
			w.n.Certify()
		}
		if m := w.stillShown(); m == nil || m.Rival == nil || m.Rival.Round != 8 || m.Rival.Header == later.Header {
			w.t.Fatalf("the network has certified another round 8, and the certifiers are shown %+v", m)
		}
		w.n.HandOver()
		if m := w.stillShown(); m != nil {
			w.t.Fatal("it still shows the rounds of a committee that has left office")
		}
	})
}

func TestAGatewayThatIsMerelyBehindShowsNoFork(t *testing.T) {
	witnessScenario(t, func(w *witness) {
		var next proof.Checkpoint
		var before func(from, to string, m any) bool
		w.n.Do(func() {
			before = w.n.Lose
			w.n.Lose = func(from, to string, m any) bool { return before(from, to, m) || to == "gateway-0" }
		})
		w.n.Certify()
		w.n.Do(func() { next = w.n.Chain.Latest().Checkpoint() })
		if err := w.send(next.Append(nil), nil); err != nil {
			w.t.Fatal(err)
		}
		w.n.Do(func() { w.n.Lose = before })
		w.n.Certify()
		if m := w.stillShown(); m != nil {
			w.t.Fatalf("it has caught up, and shows %+v", m)
		}
	})
}

func TestAnEarlierWitnessedRoundIsComparedWithTheHistory(t *testing.T) {
	witnessScenario(t, func(w *witness) {
		var ours proof.Checkpoint
		w.n.Do(func() { ours = w.n.Chain.Rounds[2].Checkpoint() })
		if err := w.send(ours.Append(nil), nil); err != nil || w.stillShown() != nil {
			w.t.Fatalf("a true round was refused (%v), or shown", err)
		}
		if err := w.send(w.other(2).Append(nil), nil); err != nil {
			w.t.Fatal(err)
		}
		if m := w.stillShown(); m == nil || m.Rival == nil || m.Rival.Header != ours.Header {
			w.t.Fatalf("the certifiers are shown %+v, and not both rounds 2", m)
		}
	})
}

func TestFalseWitnessIsRefused(t *testing.T) {
	witnessScenario(t, func(w *witness) {
		retired := w.other(50)
		w.n.HandOver()
		w.n.Certify()
		time.Sleep(time.Second)
		unsigned, sound := w.other(50), w.other(60).Append(nil)
		unsigned.Round++
		for name, r := range map[string][2][]byte{
			"nothing":            {},
			"cut short":          {sound[:len(sound)-1]},
			"unsigned":           {unsigned.Append(nil)},
			"by retired keys":    {retired.Append(nil)},
			"no contradiction":   {sound, w.other(70).Append(nil)},
			"an unsigned rival":  {w.other(52).Append(nil), unsigned.Append(nil)},
			"a rival of garbage": {sound, []byte("garbage")},
		} {
			if err := w.send(r[0], r[1]); connect.CodeOf(err) != connect.CodeInvalidArgument || w.stillShown() != nil {
				w.t.Errorf("%s: got %v, or it was shown", name, err)
			}
		}
	})
}

func TestAFloodOfForgedWitnessesIsRationed(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		api := rpcClient(overHTTP2(n.Dial), addToken(t, path, access.Token{Name: "shop", Rate: 100_000}))
		n.Start(0, gateway.Config{TokensFile: path})
		var forged proof.Checkpoint
		n.Do(func() { forged = n.Chain.Latest().Checkpoint() })
		forged.Round += 10
		request, checked := &pb.WitnessRequest{Checkpoint: forged.Append(nil)}, 0
		began := time.Now()
		for range 1000 {
			if _, err := api.Witness(t.Context(), request); connect.CodeOf(err) == connect.CodeInvalidArgument {
				checked++
			}
		}
		if took := time.Since(began); checked < 200 || float64(checked) > 200*(1+took.Seconds()) || took > 2*time.Second {
			t.Errorf("it checked %d of 1,000 certificates in %v", checked, took)
		}
	})
}
