package shard

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

var showLogs = flag.Bool("logs", false, "print the nodes' logs")

// network is a simulated network with a gateway that the test drives.
type network struct {
	*simloop.World
	t           *testing.T
	gateway     *simloop.Node
	verifier    *proof.Verifier
	owner       ed25519.PrivateKey
	recognized  *wire.Recognized // the last to come
	requests    []*request       // by tag
	cut         proof.Cut
	round       uint64
	limits      flow.Limits                        // of replicas that start from now on
	holdEntries uint64                             // the same
	buckets     func(replica string) bucket.Bucket // once the roster names an archive
	minOutline  int64                              // the same
	again       []uint64                           // tags to send again
	memoryCap   int64                              // the same
	slowJobs    map[string]*slowLoop               // of each replica
}

// request is one submission or lookup, and what came back.
type request struct {
	spend        proof.Spend
	id           proof.Hash
	deadline     uint64 // once accepted
	kind         wire.Kind
	reason       wire.Reason
	answer       proof.Answer
	finals       int
	began, ended time.Duration
	// A persistent request follows a change of leader, as a real gateway's do.
	persistent, maybeLogged bool
	markedFor               uint64 // the deadline of its entry, though it may not be accepted
}

func newNetwork(t *testing.T, shards int) *network {
	t.Helper()
	return newNetworkOf(t, simloop.Options{Shards: shards})
}

func newNetworkOf(t *testing.T, options simloop.Options) *network {
	t.Helper()
	options.Shape = proof.Shape{TagBits: 3, Capacities: [4]int{2, 3, 2, 4}}
	if *showLogs {
		options.Log = os.Stderr
	}
	n := &network{World: simloop.New(1, options), t: t, slowJobs: map[string]*slowLoop{}, owner: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	n.verifier, n.cut = proof.NewShapedVerifier(n.Network, n.Shape), n.Genesis.Cut
	for _, node := range n.Roster.Certifiers() {
		n.Add(node.Name, func(env loop.Env) (loop.Handler, error) {
			return certifier.Start(env, certifier.Config{Check: check.Config{Workers: 2}})
		})
	}
	for _, node := range n.Roster.Aggregators() {
		n.addReplica(node.Name, genesis.Generated{})
	}
	n.gateway = n.AddStub(roster.GatewayName(0), n.receive)
	n.until("every shard takes spends", n.open)
	return n
}

func (n *network) addReplica(name string, leaves genesis.Source) {
	release := func() {} // only the newest life is kept, as some tests have hundreds
	n.t.Cleanup(func() {
		release()
		release = nil // a parallel test's cleanups are kept until the last has ended, and this one would keep its whole world
	})
	n.Add(name, func(env loop.Env) (loop.Handler, error) {
		n.slowJobs[name] = &slowLoop{Loop: env.Loop}
		env.Loop = n.slowJobs[name]
		r, err := Start(env, Config{
			Genesis: n.Genesis, Leaves: leaves, Store: leafstore.Tiny, MinOutline: n.minOutline, Flow: n.limits, MemoryCap: n.memoryCap,
			Log:        shardlog.Config{SegmentBytes: 16 << 10, TailBytes: 16 << 10, CacheBytes: 16 << 10, HoldEntries: n.holdEntries},
			OpenBucket: func(string) (bucket.Bucket, error) { return n.buckets(name), nil },
		})
		if err == nil {
			release()
			release = r.Release
		}
		return r, err
	})
}

// slowLoop holds back the next job, or each, if it is asked to.
type slowLoop struct {
	loop.Loop
	next, each time.Duration
	spared     int // jobs that come before the next
}

func (l *slowLoop) Go(work, done func()) {
	by := l.each
	if l.spared > 0 {
		l.spared--
	} else {
		by, l.next = by+l.next, 0
	}
	if by == 0 {
		l.Loop.Go(work, done)
		return
	}
	l.After(by, func() { l.Loop.Go(work, done) })
}

func (n *network) until(what string, done func() bool) {
	n.t.Helper()
	if !n.RunUntil(2*time.Minute, done) || n.Err() != nil {
		n.t.Fatalf("waiting until %s: round %d, errors: %v", what, n.round, n.Err())
	}
}

func (n *network) replica(name string) *Replica {
	if node := n.Node(name); node != nil && node.Up() {
		r, _ := node.Handler.(*Replica)
		return r
	}
	return nil
}

// leader returns the name of a shard's leader, or nothing.
func (n *network) leader(shard uint16) string {
	for _, node := range n.Roster.Replicas(shard) {
		if r := n.replica(node.Name); r != nil && r.term != nil {
			return node.Name
		}
	}
	return ""
}

func (n *network) follower(shard uint16) string {
	return roster.Except(n.Roster.Replicas(shard), n.leader(shard))[0].Name
}

func (n *network) open() bool {
	for _, span := range n.cut {
		if r := n.replica(n.leader(span.Shard)); r == nil || r.Status().Refusing != 0 || !r.Ready() || !r.ledger.Born() {
			return false
		}
	}
	return true
}

func (n *network) receive(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Status:
		n.gateway.Env.Send(from.Name, &wire.Poll{})
	case *wire.Certified:
		if m.Round.Header.Round > n.round {
			n.cut, n.round = m.Round.Cut, m.Round.Header.Round
		}
	case *wire.Recognized:
		n.recognized = m
	case *wire.Answers:
		var certified *proof.Certified
		var err error
		if m.Checkpoint != nil {
			certified, err = n.verifier.Verify(*m.Checkpoint)
		}
		for data := m.Data; len(data) > 0 && err == nil; {
			var a wire.Answer
			a, data, err = wire.NextAnswer(data)
			if err == nil {
				err = n.take(a, certified)
			}
		}
		if err != nil {
			n.t.Errorf("bad answer: %v", err)
		}
	}
}

func (n *network) take(a wire.Answer, certified *proof.Certified) error {
	q := n.requests[a.Tag]
	q.maybeLogged = q.maybeLogged || a.Kind == wire.Unknown
	if q.persistent && (a.Kind == wire.Again || a.Kind == wire.Unknown || a.Kind == wire.Refused && q.maybeLogged) {
		n.sendAgain(a.Tag)
		return nil
	}
	q.ended = n.Elapsed()
	return q.take(a, certified)
}

// sendAgain submits a request again shortly, in one message with others of its shard.
func (n *network) sendAgain(tag uint64) {
	n.again = append(n.again, tag)
	if len(n.again) == 1 {
		n.After(20*time.Millisecond, func() {
			tags := n.again
			n.again = nil
			n.send(tags)
		})
	}
}

func (q *request) take(a wire.Answer, certified *proof.Certified) (err error) {
	switch a.Kind {
	case wire.Accepted:
		_, deadline, err := wire.ParseAccepted(a.Body)
		q.deadline = cmp.Or(q.deadline, deadline)
		return err
	case wire.Marked:
		_, q.markedFor, err = wire.ParseAccepted(a.Body)
		return err
	case wire.Refused:
		q.reason = wire.Reason(a.Body[0])
	case wire.Bound, wire.Conflict, wire.Expired, wire.Proof, wire.Pending:
		q.answer, err = certified.State(q.id, a.Body, proof.Freshness{MaxAge: proof.AnyAge})
	}
	q.kind, q.finals = a.Kind, q.finals+1
	if q.kind == wire.Bound && accepted(q) && q.answer.Round > q.deadline {
		q.kind = wire.Expired // and was logged again
	}
	return err
}

func hashOf(v ...any) proof.Hash { return sha256.Sum256(fmt.Append(nil, v...)) }

func (n *network) sign(source, payload any) proof.Spend {
	return proof.SignSpend(n.Network.ID, n.owner, hashOf(source), hashOf(payload))
}

// fresh signs count spends of states that nothing has used.
func (n *network) fresh(count int) []proof.Spend {
	spends := make([]proof.Spend, count)
	for i := range spends {
		spends[i] = n.sign(len(n.requests)+i, "payload")
	}
	return spends
}

// submit sends spends to their shards' leaders, once.
func (n *network) submit(spends ...proof.Spend) []*request { return n.request(false, spends) }

// offer sends spends until they have an answer that a gateway would pass on.
func (n *network) offer(spends ...proof.Spend) []*request { return n.request(true, spends) }

func (n *network) request(persistent bool, spends []proof.Spend) []*request {
	first := len(n.requests)
	var tags []uint64
	for _, s := range spends {
		tags = append(tags, uint64(len(n.requests)))
		n.requests = append(n.requests, &request{spend: s, id: s.StateID(), persistent: persistent, began: n.Elapsed()})
	}
	n.send(tags)
	return n.requests[first:]
}

func (n *network) send(tags []uint64) {
	for _, span := range n.cut {
		leader := n.leader(span.Shard)
		own := slices.DeleteFunc(slices.Clone(tags), func(tag uint64) bool { return !ledger.Span(span).Has(n.requests[tag].id[0]) })
		for chunk := range slices.Chunk(own, wire.MaxEntrySpends) {
			m := &wire.Submit{Tags: chunk}
			for _, tag := range chunk {
				m.Data = append(m.Data, n.requests[tag].spend[:]...)
				if leader == "" && n.requests[tag].persistent {
					n.sendAgain(tag)
				}
			}
			n.gateway.Env.Send(leader, m)
		}
	}
}

func (n *network) await(what string, requests []*request, done func(*request) bool) {
	n.t.Helper()
	n.until(what, func() bool {
		for len(requests) > 0 && done(requests[0]) {
			requests = requests[1:]
		}
		return len(requests) == 0
	})
}

func accepted(q *request) bool { return q.deadline != 0 }
func marked(q *request) bool   { return q.markedFor != 0 }
func answered(q *request) bool { return q.kind != 0 }

// expect waits for requests to be answered, once each, with kind.
func (n *network) expect(kind wire.Kind, requests []*request) []*request {
	n.t.Helper()
	n.await("all are answered", requests, answered)
	for _, q := range requests {
		if q.kind != kind || q.finals != 1 || kind == wire.Bound && q.answer.Payload != q.spend.Payload() {
			n.t.Fatalf("got kind %d (reason %d) %d times with %+v, want kind %d", q.kind, q.reason, q.finals, q.answer, kind)
		}
	}
	return requests
}

// certify spends count new states, a few each round.
func (n *network) certify(rounds, count int) (all []*request) {
	n.t.Helper()
	for range rounds {
		all = append(all, n.expect(wire.Bound, n.submit(n.fresh(count)...))...)
	}
	return all
}

// lookup asks one replica about the requests' states.
func (n *network) lookup(name string, of []*request) []*request {
	return n.sendLookup(name, &wire.Lookup{MinRound: n.round}, of)
}

func (n *network) sendLookup(name string, m *wire.Lookup, of []*request) []*request {
	first := len(n.requests)
	for _, q := range of {
		m.Tags, m.Data = append(m.Tags, uint64(len(n.requests))), append(m.Data, q.id[:]...)
		n.requests = append(n.requests, &request{spend: q.spend, id: q.id})
	}
	n.gateway.Env.Send(name, m)
	return n.requests[first:]
}

// untilRoundOf waits for the gateway to hear of the rounds that answered some requests, as a proof can overtake its round.
func (n *network) untilRoundOf(requests []*request) {
	n.t.Helper()
	n.await("its round is announced", requests, func(q *request) bool { return n.round >= q.answer.Round })
}

// proves waits for a replica to be ready, and checks that it proves each of the
// bindings that lie in its range.
func (n *network) proves(name string, bound []*request) {
	n.t.Helper()
	n.untilRoundOf(bound)
	n.until(name+" is ready", func() bool { return n.replica(name).Ready() })
	var own []*request
	for _, q := range bound {
		if n.replica(name).ledger.Span().Has(q.id[0]) {
			own = append(own, q)
		}
	}
	if len(own) == 0 {
		n.t.Fatalf("%s owns none of the states", name)
	}
	for i, q := range n.expect(wire.Proof, n.lookup(name, own)) {
		if want := own[i].answer; !q.answer.Spent || q.answer.Payload != want.Payload || q.answer.Round != want.Round {
			n.t.Fatalf("%s proves %+v, want %+v", name, q.answer, want)
		}
	}
}
