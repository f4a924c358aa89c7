package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const (
	// probeRanges is how many equal ranges of IDs are probed, to reach every shard.
	probeRanges  = 16
	probeTimeout = 4 * time.Second
)

// probes are the harness's own spends, which tell whether the network works.
// Each goes into a history as sent, so that the record stays complete.
type probes struct {
	e       *episode
	network *proof.Network
	owner   ed25519.PrivateKey
	history *os.File
	sent    int
}

func newProbes(e *episode) *probes {
	p := &probes{e: e}
	var err error
	p.network, err = proof.LoadNetwork(e.File())
	e.must(err)
	_, p.owner, err = ed25519.GenerateKey(nil)
	e.must(err)
	p.history, err = os.Create(e.Path("probes.jsonl"))
	e.must(err)
	e.Cleanup(func() { p.history.Close() })
	p.record(`{"event":"start","version":1,"network":"%v","unix_us":0}`, p.network.ID)
	return p
}

func (p *probes) record(format string, args ...any) {
	_, err := fmt.Fprintf(p.history, format+"\n", args...)
	p.e.must(err)
}

func firstSubtree(probeRange int) byte { return byte(probeRange * proof.Subtrees / probeRanges) }

// spends returns a new spend in each range of IDs.
func (p *probes) spends() (spends [probeRanges]proof.Spend) {
	owner := proof.PublicKey(p.owner[ed25519.SeedSize:])
	for i := range spends {
		var source proof.Hash
		for rand.Read(source[:]); proof.StateID(owner, source)[0] != firstSubtree(i); {
			rand.Read(source[:])
		}
		spends[i] = proof.SignSpend(p.network.ID, p.owner, source, proof.Hash{1})
		p.sent++
		p.record(`{"event":"send","id":%d,"t_us":%d,"kind":"probe","state_id":"%v","spend":"%x"}`,
			p.sent, time.Now().UnixMicro(), spends[i].StateID(), spends[i][:])
	}
	return spends
}

// connect returns a client of the given gateways.
func (p *probes) connect(gateways []string, timeout time.Duration) *client.Client {
	network := *p.network
	network.Gateways = gateways
	c, err := client.New(&network, client.Options{Timeout: timeout, NewSpends: true})
	p.e.must(err)
	return c
}

// certify waits until a spend is certified in every range, and returns the last round.
// If everyGateway is set, each must do its share.
func (p *probes) certify(everyGateway bool) uint64 {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	var rounds [probeRanges]atomic.Uint64
	for i, spend := range p.spends() {
		urls := p.network.Gateways
		if first := i % len(urls); everyGateway {
			urls = urls[first : first+1]
		}
		c := p.connect(urls, p.e.Patience)
		wg.Go(func() {
			defer c.Close()
			for ctx.Err() == nil && rounds[i].Load() == 0 {
				if r, _ := c.Spend(ctx, spend); r.Outcome == client.Certified {
					rounds[i].Store(r.Round)
				} else {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	var last uint64
	for i := range rounds {
		p.e.Await(fmt.Sprintf("a spend in subtree %d to be certified", firstSubtree(i)), func() bool { return rounds[i].Load() != 0 })
		last = max(last, rounds[i].Load())
	}
	return last
}

// refused requires that the next new spend in the first range is refused, for one of these reasons.
func (p *probes) refused(why ...client.Refusal) {
	c := p.connect(p.network.Gateways, probeTimeout)
	defer c.Close()
	if r, _ := c.Spend(context.Background(), p.spends()[0]); r.Outcome != client.Refused || !slices.Contains(why, r.Refusal) {
		p.e.Fatalf("a spend should be refused as %v, and is %v %v: %s", why, r.Outcome, r.Refusal, r.Reason)
	}
}

// lookUp requires that a proof can be had from the first range.
func (p *probes) lookUp() {
	c := p.connect(p.network.Gateways, p.e.Patience)
	defer c.Close()
	_, err := c.Lookup(context.Background(), proof.Hash{}, 0)
	p.e.must(err)
}
