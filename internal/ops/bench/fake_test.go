package bench

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

// fake is a network on synctest's clock. It answers a spend at the next whole
// second and a lookup at once, with results that the client would have verified.
type fake struct {
	network    *proof.Network
	signatures bool                         // check them; it is slow
	tamper     func(r *client.Result)       // changes a final result
	stall      func(now time.Duration) bool // holds a round back
	phase      time.Duration                // puts off every round
	unverified uint64
	cutAfter   time.Duration // it cannot name its shards before then

	mu          sync.Mutex
	start       time.Time
	checkpoint  *proof.Checkpoint
	leaves      map[proof.Hash]proof.Leaf
	waiting     []func()
	owners      map[proof.Owner]int
	connections []*fakeConnection
}

func newFake() *fake {
	f := &fake{
		network:    &proof.Network{ID: proof.Hash{1}, Generated: proof.Generated{Leaves: 1000, Seed: 7}},
		checkpoint: &proof.Checkpoint{Header: proof.Header{Round: 3, Leaves: 1000}},
		leaves:     map[proof.Hash]proof.Leaf{}, owners: map[proof.Owner]int{},
	}
	for i := range f.network.Generated.Leaves {
		leaf := genesis.Generated(f.network.Generated).Leaf(i)
		f.leaves[leaf.ID] = leaf
	}
	return f
}

// run makes one run, which is interrupted after stopAfter unless that is 0.
func (f *fake) run(t *testing.T, c Config, limit int64, stopAfter time.Duration) (report *Report) {
	synctest.Test(t, func(t *testing.T) {
		rounds, stopRounds := context.WithCancel(t.Context())
		defer stopRounds()
		f.start = time.Now()
		go f.certify(rounds)
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		if stopAfter > 0 {
			time.AfterFunc(stopAfter, interrupt)
		}
		var err error
		c.Network = f.network
		report, err = runOn(ctx, f, c, limit)
		if err != nil {
			t.Fatal(err)
		}
	})
	return report
}

func (f *fake) certify(ctx context.Context) {
	select {
	case <-time.After(f.phase):
	case <-ctx.Done():
	}
	for ticks := time.NewTicker(time.Second); ; {
		select {
		case <-ticks.C:
		case <-ctx.Done():
			return
		}
		if f.stall != nil && f.stall(time.Since(f.start)) {
			continue
		}
		f.mu.Lock()
		f.checkpoint = &proof.Checkpoint{Header: proof.Header{Round: f.checkpoint.Round + 1}}
		for _, answer := range f.waiting {
			answer()
		}
		f.waiting = nil
		f.mu.Unlock()
	}
}

func (f *fake) Latest(context.Context) (proof.Checkpoint, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return *f.checkpoint, nil
}

func (f *fake) Shards(context.Context) (proof.Cut, error) {
	if time.Since(f.start) < f.cutAfter {
		return nil, proof.Cut(nil).Check()
	}
	return proof.EvenCut(4), nil
}

func (f *fake) Handovers() []proof.Handover { return nil }

func (f *fake) WrongAnswers() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unverified
}

func (f *fake) open(_ context.Context, calls bool, o client.StreamOptions) (sender, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := &fakeConnection{fake: f, calls: calls, options: o, open: map[uint64]bool{}}
	f.connections = append(f.connections, c)
	return c, nil
}

type fakeConnection struct {
	*fake
	calls    bool
	options  client.StreamOptions
	open     map[uint64]bool
	requests int
}

func (f *fake) openPhones(_ Config, _ *PhoneTallies, _ func() bool, groups []phoneGroup) (senders []sender, _ error) {
	for _, g := range groups {
		s, _ := f.open(context.Background(), true, client.StreamOptions{OnResult: func(r *client.Result) { g.onResult(r, &trip{hellos: 1, requests: 2}) }})
		senders = append(senders, s)
	}
	return senders, nil
}

func (c *fakeConnection) SpendSigned(tag uint64, spend *proof.SignedSpend) error {
	id, valid := []proof.Hash{spend.StateID()}, []bool{true}
	if c.signatures {
		sigcheck.Spends(c.network.ID, spend.Append(nil), id, valid)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests++
	c.owners[spend.Owner]++
	if !valid[0] {
		c.finish(client.Result{Tag: tag, StateID: id[0], Outcome: client.Refused, Refusal: client.Invalid})
		return nil
	}
	if c.options.Interim {
		c.options.OnResult(&client.Result{Tag: tag, StateID: id[0], Outcome: client.Accepted, Deadline: c.checkpoint.Round + 10})
	}
	payload := spend.Payload
	c.open[tag] = true
	c.waiting = append(c.waiting, func() {
		if _, spent := c.leaves[id[0]]; !spent {
			c.leaves[id[0]] = proof.Leaf{ID: id[0], Payload: payload, Round: c.checkpoint.Round}
		}
		outcome := client.Conflict
		if c.leaves[id[0]].Payload == payload {
			outcome = client.Certified
		}
		if c.open[tag] {
			c.prove(tag, id[0], outcome)
		}
	})
	return nil
}

func (c *fakeConnection) Lookup(tag uint64, id proof.Hash, _ uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests++
	if _, spent := c.leaves[id]; spent {
		c.prove(tag, id, client.Spent)
	} else {
		c.prove(tag, id, client.Unspent)
	}
	return nil
}

func (c *fakeConnection) prove(tag uint64, id proof.Hash, outcome client.Outcome) {
	leaf := c.leaves[id]
	c.finish(client.Result{
		Tag: tag, Outcome: outcome, StateID: id, Payload: leaf.Payload, Round: leaf.Round, AsOfRound: c.checkpoint.Round,
		Checkpoint: c.checkpoint, Proof: bucketProof(id, proof.TopDepth, 1),
	})
}

// bucketProof has the layout of a proof that ends at a bucket with count leaves.
func bucketProof(id proof.Hash, depth, count int) []byte {
	return proof.AppendStateProof(nil, proof.Standard, id, make([]proof.Hash, depth),
		make([]byte, count*proof.TagSize), proof.Hash{}, make([]proof.Leaf, count))
}

func (c *fakeConnection) finish(r client.Result) {
	if c.tamper != nil {
		c.tamper(&r)
	}
	delete(c.open, r.Tag)
	c.options.OnResult(&r)
}

func (c *fakeConnection) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for tag := range c.open {
		c.finish(client.Result{Tag: tag})
	}
}
