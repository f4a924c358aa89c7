package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

func surely[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The list takes its token 20 s, which is longer than a request's timeout.
func TestEverydayCalls(t *testing.T) {
	simhost.Test(t, cli.Run, func(t *testing.T) {
		nodes := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--replicas", "1", "--archive", "none"}})
		token := gjson.Get(nodes.MustRun("token", "add", "shop", "--rate", "10", "--dir", nodes.Folder(), "--json").Stdout, "token")
		ctx, network := t.Context(), surely(proof.LoadNetwork(nodes.File()))
		c := surely(client.New(network, client.Options{Token: token.String()}))
		defer c.Close()
		var spends []proof.SignedSpend
		var ids []proof.Hash
		for i := range byte(222) {
			spend := chaintest.Sign(network.ID, chaintest.P256Key("owner"), proof.Hash{i}, proof.Hash{1, i}, 0)
			spends, ids = append(spends, spend), append(ids, spend.StateID())
		}
		heard, began := make(chan client.Result, 1), time.Now()
		go func() { heard <- surely(c.WaitSpent(ctx, ids[221])) }()
		time.Sleep(20 * time.Second)
		spent := surely(c.SpendSigned(ctx, spends[221]))
		if r := <-heard; r.Outcome != client.Spent || r.Payload != spent.Payload || r.AsOfRound > spent.Round+1 {
			t.Errorf("a spend of round %d was heard as %+v", spent.Round, r)
		}

		for i, r := range surely(c.SpendAll(ctx, spends[:220])) {
			if r.Outcome != client.Certified || r.StateID != ids[i] {
				t.Fatalf("spend %d: %+v", i, r)
			}
		}
		if took := time.Since(began); took < 38*time.Second {
			t.Errorf("the token's rate did not bind: %v", took)
		}
		proved := map[proof.Hash]proof.Answer{}
		for _, bundle := range surely(c.ProveAll(ctx, ids, 0)) {
			parsed := surely(proof.ParseBundle(surely(bundle.Encode())))
			for _, a := range surely(proof.NewVerifier(network).VerifyBundle(parsed, proof.Freshness{MaxAge: proof.AnyAge})) {
				proved[a.ID] = a
			}
		}
		for i, id := range ids {
			if a, found := proved[id]; !found || a.Spent != (i != 220) {
				t.Fatalf("state %d: %+v", i, a)
			}
		}
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := c.LookupAll(brief, ids, 0); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a list that was cut short gives %v", err)
		}

		at := time.UnixMilli(surely(c.Round(ctx, spent.Round)).Time)
		for date, want := range map[time.Time]uint64{at: spent.Round, at.Add(-time.Millisecond): spent.Round - 1, {}: 0} {
			if got := surely(c.RoundAt(ctx, date)).Round; got != want {
				t.Errorf("the round at %v is %d, want %d", date, got, want)
			}
		}
		if _, err := c.RoundAt(ctx, time.Now().Add(time.Hour)); err == nil {
			t.Error("a time to come has a round")
		}
	})
}

// All have left before the first refusal can come back, as in an earlier release's list.
func TestABurstFromAfarIsNotHungUpOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		_, secret := w.requireTokens(access.Token{Name: "shop"})
		var dials atomic.Int32
		c := w.startWallet(client.Options{Token: secret, Gateways: w.Public().Gateways[:1], Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			return w.dial(ctx, network, address)
		}}, false)
		w.wires[0].delay.Store(int64(20 * time.Millisecond))
		w.Every(time.Second, w.Certify)
		const count = 9000
		stream, results := (&world{t: t, client: c.Client}).openStream(client.StreamOptions{})
		for i := range uint64(count) {
			w.must(stream.Lookup(i, proof.Hash{}, 0))
		}
		for range count {
			w.want(<-results, client.Unspent, 0)
		}
		if dials.Load() != 1 {
			t.Errorf("the burst took %d connections", dials.Load())
		}
	})
}

func TestAListKeepsToANarrowLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.Every(time.Second, w.Certify)
		for _, r := range surely(w.overSlowLink(15_000).LookupAll(t.Context(), make([]proof.Hash, 5000), 0)) {
			w.want(r, client.Unspent, 0)
		}
	})
}

func TestAListSendsAgainTheFewSpendsThatRanOutOfTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.Every(time.Second, w.Certify)
		w.Do(func() { w.Shards[1].Refusing = wire.Overloaded })
		time.AfterFunc(20*time.Second, func() { w.refuse(0) })
		var spends []proof.SignedSpend
		for _, first := range []byte{0, 128, 64} {
			spends = append(spends, new(w.SpendIn(first, first+63, "bob")).Signed())
		}
		for _, r := range surely(w.client.SpendAll(t.Context(), spends)) {
			w.want(r, client.Certified, 0)
		}
	})
}

// The list is 20 times its first window.
func TestAListEndsSoonInAnOutage(t *testing.T) {
	for name, fail := range map[string]func(*world){
		"rounds are paused": func(w *world) { w.refuse(wire.NoQuorum) },
		"no gateway is up":  func(w *world) { time.AfterFunc(moment, func() { w.Stop(0); w.Stop(1) }) },
	} {
		bubble.Run(t, name, func(t *testing.T) {
			w := newWorld(t, client.Options{})
			var spends []proof.SignedSpend
			for i := range 5000 {
				spends = append(spends, new(w.Spend(i, "bob")).Signed())
			}
			fail(w)
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			if _, err := w.client.SpendAll(ctx, spends); err != nil {
				t.Error(err)
			}
		})
	}
}
