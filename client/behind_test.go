package client_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
	"keelstone.example/keelstone/test/puppet"
)

// only returns a new client of the first gateway.
func (w *world) only() *client.Client {
	c, err := client.New(w.Public(), client.Options{Gateways: w.Public().Gateways[:1], Dial: w.Dial, Timeout: 2 * time.Second})
	w.must(err)
	w.t.Cleanup(c.Close)
	return c
}

// hearOnly cuts the gateways off from all other nodes.
func (w *world) hearOnly(names ...string) {
	w.Do(func() {
		w.Lose = func(from, to string, _ any) bool { return !slices.Contains(names, from) && !slices.Contains(names, to) }
	})
}

func (w *world) isHealthy() bool {
	response, err := (&http.Client{Transport: &http.Transport{DialContext: w.Dial, DisableKeepAlives: true}}).Get(w.Public().Gateways[0] + "/health")
	w.must(err)
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// No round comes to the gateway. Whether one could be certified without it depends on whom it hears.
func TestOnlyAGatewayThatIsInTouchSaysUnspentOrNotCertified(t *testing.T) {
	for heard, want := range map[string]struct{ inTouch, givesLatest, healthy bool }{
		"aggregator-0-2": {false, false, false},
		"aggregator-0-2 certifier-0 certifier-1 aggregator-1-0 aggregator-1-1":       {false, false, false},
		"aggregator-0-2 certifier-0 certifier-1 certifier-2":                         {false, true, true}, // one of them may be faulty
		"aggregator-0-2 certifier-0 certifier-1 certifier-2 certifier-3 certifier-4": {true, true, true},
		"aggregator-0-2 aggregator-0-0":                                              {false, false, false}, // rounds can go on without a few candidates
		"aggregator-0-2 aggregator-0-0 aggregator-1-0 aggregator-1-1":                {false, false, true},  // only seats can confirm
		"aggregator-0-2 aggregator-0-1 aggregator-1-0 aggregator-1-1":                {false, false, true},  // their leader may have finished a round
	} {
		inTouch := want.inTouch
		bubble.Run(t, heard, func(t *testing.T) {
			w, ctx := newWorld(t, client.Options{}), t.Context()
			spent, unspent := w.bind(w.SpendIn(0, 127, "spent")), proof.Hash{}
			w.hearOnly(strings.Fields(heard)...)
			time.Sleep(2 * time.Second)
			c := w.only()
			_, lookupErr := c.Lookup(ctx, unspent, 0)
			_, _, proveErr := c.Prove(ctx, []proof.Hash{spent, unspent}, 0)
			_, latestErr := c.Latest(ctx)
			expect := func(err error, answered bool) {
				if (err == nil) != answered || err != nil && !strings.Contains(err.Error(), "lost touch") {
					t.Errorf("got %v", err)
				}
			}
			expect(lookupErr, inTouch)
			expect(proveErr, inTouch)
			expect(latestErr, want.givesLatest)
			if _, err := c.Round(ctx, 3); strings.Contains(err.Error(), "not certified yet") != inTouch {
				t.Errorf("a later round: %v", err)
			}
			time.Sleep(4 * time.Second)
			if r, err := c.Lookup(ctx, spent, 0); r.Outcome != client.Spent || w.isHealthy() != want.healthy {
				t.Errorf("a spent state is %v (%v), and healthy is %v", r.Outcome, err, w.isHealthy())
			}
		})
	}
}

// Rounds and statuses come as often as ever, but ever later, as over a link that fills.
func TestAGatewayThatHearsEverythingLateSaysUnspentOfNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.Stop(0)
		began, g := time.Now(), w.Start(0, gateway.Config{})
		w.Do(func() {
			w.Lose = func(from, to string, m any) bool {
				if _, near := m.(*wire.Answers); near || to != "gateway-0" {
					return false
				}
				node, _ := roster.ParseName(from)
				time.AfterFunc(min(time.Since(began)/2, 8*time.Second), func() { g.Handle(node, m) })
				return true
			}
		})
		w.Every(time.Second, w.Certify)
		time.Sleep(20 * time.Second)
		if _, err := w.only().Latest(t.Context()); err == nil || w.isHealthy() {
			t.Errorf("the newest round: %v, and healthy is %v", err, w.isHealthy())
		}
		if r, err := w.only().Lookup(t.Context(), proof.Hash{}, 0); err == nil {
			t.Errorf("a lookup gives %v", r.Outcome)
		}
	})
}

// A replica that was cut off with the gateway answers at its old round, and the link heals before that answer is read.
func TestAGatewayThatIsBackInTouchPassesOnNoUnspentFromBefore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.Stop(0)
		g, spend := w.Start(0, gateway.Config{}), w.SpendIn(0, 127, "voucher")
		old, err := w.client.Lookup(t.Context(), spend.StateID(), 0)
		w.must(err)
		w.client, err = client.New(w.Public(), client.Options{Gateways: w.Public().Gateways[1:], Dial: w.Dial})
		w.must(err)
		healed := false
		w.Do(func() {
			w.Lose = func(from, to string, m any) bool {
				if answers, ok := m.(*wire.Answers); ok && to == "gateway-0" && !healed {
					a, _, _ := wire.NextAnswer(answers.Data)
					answers.Checkpoint, answers.Data, healed = old.Checkpoint, wire.AppendAnswer(nil, a.Tag, wire.Proof, old.Proof), true
					node, _ := roster.ParseName(from)
					time.AfterFunc(600*time.Millisecond, func() { g.Handle(node, m) })
					time.AfterFunc(time.Millisecond, w.Certify)
					w.Lose = func(_, _ string, m any) bool { _, later := m.(*wire.Answers); return later }
					return true
				}
				status, ok := m.(*wire.Status)
				if ok && to == "gateway-0" && from == "aggregator-0-2" {
					status.Round = old.AsOfRound
					return false
				}
				if polled, ok := m.(*wire.PollAnswer); ok && to == "gateway-0" && from == "aggregator-0-2" {
					polled.Round = old.AsOfRound
					return false
				}
				return to == "gateway-0"
			}
		})
		w.bind(spend)
		time.Sleep(5 * time.Second)
		if r, _ := w.only().Lookup(t.Context(), spend.StateID(), 0); r.Outcome == client.Unspent || !healed {
			t.Errorf("the state is %v as of round %d, and healed is %v", r.Outcome, r.AsOfRound, healed)
		}
	})
}

func TestAGatewayThatHasHeardNobodyDeniesNoRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.hearOnly()
		w.Stop(0)
		w.Start(0, gateway.Config{})
		_, roundErr := w.only().Round(t.Context(), 1)
		_, consistencyErr := w.only().Consistency(t.Context(), 0, 1)
		_, latestErr := w.only().Latest(t.Context())
		for _, err := range []error{roundErr, consistencyErr, latestErr} {
			if err == nil || !strings.Contains(err.Error(), "unavailable") {
				t.Errorf("got %v", err)
			}
		}
	})
}

// leaveBehind keeps the first gateway's replicas at a lookup's round, and moves the world's client to the other gateway.
func (w *world) leaveBehind(at client.Result) {
	w.Do(func() {
		w.Lose = func(_, to string, m any) bool {
			switch m := m.(type) {
			case *wire.Status:
				if to == "gateway-0" {
					m.Round = at.AsOfRound
				}
				return false
			case *wire.Answers:
				if a, _, _ := wire.NextAnswer(m.Data); to == "gateway-0" {
					m.Checkpoint, m.Data = at.Checkpoint, wire.AppendAnswer(nil, a.Tag, wire.Proof, at.Proof)
				}
				return false
			}
			return to == "gateway-0"
		}
	})
	var err error
	w.client, err = client.New(w.Public(), client.Options{Gateways: w.Public().Gateways[1:], Dial: w.Dial})
	w.must(err)
}

func TestAGatewayThatIsBehindAProofDoesNotGetItCalledFalse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		spend := w.Spend("voucher", "bob")
		before, err := w.client.Lookup(ctx, spend.StateID(), 0)
		w.must(err)
		w.leaveBehind(before)
		bundle, _, err := w.client.Prove(ctx, []proof.Hash{w.bind(spend)}, 0)
		w.must(err)
		_, fileErr := w.only().Refresh(ctx, w.client.Verifier().StateFile(bundle.Checkpoint, spend.StateID(), bundle.States[0].Proof, nil))
		_, bundleErr := w.only().RefreshBundle(ctx, bundle)
		for _, err := range []error{fileErr, bundleErr} {
			if err == nil || errors.Is(err, client.ErrAnswerDiffers) {
				t.Errorf("got %v", err)
			}
		}
	})
}

// The gateway has the spend, but not the handover that the files have passed.
func TestARefreshTakesNothingFromAGatewayThatIsBehindTheFile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		id := w.bind(w.Spend("voucher", "bob"))
		w.Certify()
		before, err := w.client.Lookup(ctx, id, 0)
		w.must(err)
		old, err := w.client.Consistency(ctx, 0, before.AsOfRound)
		w.must(err)
		w.leaveBehind(before)
		w.HandOver()
		w.Certify()
		bundle, _, err := w.client.Prove(ctx, []proof.Hash{id}, before.AsOfRound+2)
		w.must(err)
		tied, err := w.client.Refresh(ctx, proof.NewVerifier(w.Public()).ConsistencyFile(old))
		w.must(err)
		w.Do(func() { // it can still answer about its own rounds
			lose := w.Lose
			w.Lose = func(from, to string, m any) bool {
				switch m := m.(type) {
				case *wire.Consistency:
					m.Tie = nil
					return false
				case *wire.ConsistencyRequest:
					return false
				}
				return lose(from, to, m)
			}
		})
		v := w.client.Verifier()
		_, stateErr := w.only().Refresh(ctx, v.StateFile(bundle.Checkpoint, id, bundle.States[0].Proof, nil))
		_, bundleErr := w.only().RefreshBundle(ctx, v.Bundle(bundle.Checkpoint, bundle.States))
		_, tieErr := w.only().Refresh(ctx, tied)
		for what, err := range map[string]error{"state": stateErr, "bundle": bundleErr, "consistency": tieErr} {
			if err == nil || errors.Is(err, client.ErrAnswerDiffers) {
				t.Errorf("%s: got %v", what, err)
			}
		}
	})
}

func TestANewClientsProofOfAFinishedEpochVerifiesForOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.Certify()
		w.Certify()
		w.HandOver()
		w.Certify()
		_, err := w.client.Latest(t.Context())
		w.must(err)
		newcomer := w.only()
		tie, err := newcomer.Consistency(t.Context(), 0, 1)
		w.must(err)
		_, err = w.client.Verifier().VerifyFile(newcomer.Verifier().ConsistencyFile(tie), proof.Freshness{})
		w.must(err)
	})
}

func TestByDefaultUnspentVerifiesOfflineForThirtySeconds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		bundle, _, err := w.client.Prove(t.Context(), []proof.Hash{{1}}, 0)
		w.must(err)
		v := proof.NewVerifier(w.Public())
		file := v.StateFile(bundle.Checkpoint, proof.Hash{1}, bundle.States[0].Proof, nil)
		for age, want := range map[time.Duration]error{30 * time.Second: nil, 31 * time.Second: proof.ErrStale} {
			fresh := proof.Freshness{Now: time.UnixMilli(bundle.Checkpoint.Time).Add(age)}
			_, fileErr := v.VerifyFile(file, fresh)
			_, bundleErr := v.VerifyBundle(bundle, fresh)
			if !errors.Is(fileErr, want) || !errors.Is(bundleErr, want) {
				t.Errorf("after %v: %v, and %v", age, fileErr, bundleErr)
			}
		}
	})
}

// The first gateway and a replica are cut off just before the round that certifies the spend.
func TestAGatewayThatWasJustCutOffCallsNoSpentStateUnspent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		spend := w.Spend("voucher", "bob")
		before, err := w.client.Lookup(ctx, spend.StateID(), 0)
		w.must(err)
		w.leaveBehind(before)
		after, _ := w.client.Lookup(ctx, w.bind(spend), 0)
		w.want(after, client.Spent, 0)
		if r, _ := w.only().Lookup(ctx, spend.StateID(), 0); r.Outcome == client.Unspent {
			t.Error("the state is unspent")
		}
	})
}

// The gateway is in touch, but the announcement of the round is lost, and its replica has yet to apply that.
func TestUnspentReflectsEveryRoundThatWasCertifiedBeforeTheLookup(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		spend := w.Spend("voucher", "bob")
		began := time.Now()
		before, err := w.client.Lookup(ctx, spend.StateID(), 0)
		w.must(err)
		if took := time.Since(began); took > 30*time.Millisecond {
			t.Errorf("with nothing wrong, a lookup takes %v", took)
		}
		w.leaveBehind(before)
		w.bind(spend)
		w.Do(func() {
			cut := w.Lose
			w.Lose = func(from, to string, m any) bool {
				_, answer := m.(*wire.PollAnswer)
				return !answer && cut(from, to, m)
			}
		})
		time.AfterFunc(300*time.Millisecond, func() { w.Do(func() { w.Lose = nil }) })
		if r, err := w.only().Lookup(ctx, spend.StateID(), 0); r.Outcome != client.Spent {
			t.Errorf("the state is %v: %v", r.Outcome, err)
		}
	})
}

// Behind a proxy, the next gateway to answer may be a moment behind the last.
func TestARoundThatTheClientHasVerifiedIsNeverCalledNotCertified(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ahead, behind := puppet.NewHistory("bob").Wait(2), puppet.NewHistory("bob")
		proxy := puppet.New(ahead)
		urls, dial := puppet.InMemory(t, proxy)
		c, err := client.New(ahead.Network, client.Options{Gateways: urls, Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		newest, err := c.Latest(t.Context())
		for _, read := range []func() error{
			func() error { _, err := c.Round(t.Context(), newest.Round); return err },
			func() error { _, err := c.Consistency(t.Context(), 0, newest.Round); return err },
		} {
			proxy.Show(behind)
			time.AfterFunc(time.Second, func() { proxy.Show(ahead) })
			err = errors.Join(err, read())
		}
		if err != nil {
			t.Error(err)
		}
	})
}
