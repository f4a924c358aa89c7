package wide

import (
	"crypto/ed25519"
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/shard"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

type network struct {
	*simloop.World
	tb       testing.TB
	archive  buckettest.Counted
	meters   map[string]*meter
	kinds    map[reflect.Type]cost
	gateways []*gateway

	offered, certified int
}

// start returns a network that has settled down.
func start(tb testing.TB, shards, gateways int) *network {
	n := &network{World: simloop.New(1, simloop.Options{Shards: shards, Gateways: gateways}), tb: tb, meters: map[string]*meter{}, kinds: map[reflect.Type]cost{}}
	n.Roster.Archive = "/archive"
	_, _ = archive.Claim(tb.Context(), &n.archive, n.Network.ID) // an empty bucket refuses nothing
	boots := map[roster.Role]simloop.Boot{roster.Certifier: startCertifier, roster.Aggregator: n.startReplica, roster.Gateway: n.startGateway}
	for _, node := range n.Roster.Servers() {
		n.Add(node.Name, func(env loop.Env) (_ loop.Handler, err error) {
			m := &meter{Loop: env.Loop, network: n}
			env.Loop, n.meters[env.Name] = m, m
			m.handler, err = boots[node.Role](env)
			return m, err
		})
	}
	n.Run(3 * time.Second)
	return n
}

func startCertifier(env loop.Env) (loop.Handler, error) {
	return certifier.Start(env, certifier.Config{})
}

func (n *network) startReplica(env loop.Env) (loop.Handler, error) {
	return shard.Start(env, shard.Config{
		Genesis: n.Genesis, Leaves: genesis.Of(n.Network), Log: shardlog.Config{SegmentBytes: 256 << 10},
		OpenBucket: func(string) (bucket.Bucket, error) { return &n.archive, nil },
	})
}

// serve offers spends at a rate for a while. It returns each node's cost over that time, and each kind of message's.
func (n *network) serve(rate int, d time.Duration) (byNode, byKind map[string]cost) {
	owner := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for i := range rate * int(d/time.Second) {
		n.After(time.Duration(i)*time.Second/time.Duration(rate), func() {
			n.offered++
			var source proof.Hash
			binary.BigEndian.PutUint64(source[:], uint64(n.offered))
			n.gateways[i%len(n.gateways)].receive(proof.SignSpend(n.Network.ID, owner, source, source))
		})
	}
	clear(n.kinds)
	for _, m := range n.meters {
		m.cost = cost{}
	}
	newest := func() uint64 { return n.gateways[0].view.Chain.Tip().Newest.Round() }
	before := newest()
	n.Run(d)
	byNode, byKind = map[string]cost{}, map[string]cost{}
	for name, m := range n.meters {
		byNode[name] = m.cost
	}
	for kind, c := range n.kinds {
		byKind[kind.Elem().String()] = c
	}
	served := n.RunUntil(2*time.Second, func() bool { return n.certified == n.offered })
	if err := n.Err(); err != nil || !served || newest() < before+uint64(d/time.Second) {
		n.tb.Fatalf("%d of %d spends were certified, in %d rounds: %v", n.certified, n.offered, newest()-before, err)
	}
	return byNode, byKind
}

// gateway is one dispatcher, called as package intake does.
type gateway struct {
	loop.Loop
	network    *network
	view       *dispatch.View
	dispatcher *dispatch.Dispatcher
	sweepDue   dispatch.Instant
}

func (n *network) startGateway(env loop.Env) (_ loop.Handler, err error) {
	g := &gateway{Loop: env.Loop, network: n}
	if g.view, err = dispatch.NewView(env.Network, env.Shape, g, env.Log); err != nil {
		return nil, err
	}
	g.dispatcher = dispatch.New(dispatch.Config{View: g.view, Meter: g, Timing: dispatch.TimingFor(env.Network.RoundLength)})
	g.setTimer()
	turn := 0
	g.view.CatchUp(env.Roster(), turn)
	loop.Every(env, 250*time.Millisecond, func() {
		turn++
		g.view.CatchUp(env.Roster(), turn)
	})
	n.gateways = append(n.gateways, g)
	return g, nil
}

func (g *gateway) receive(spend proof.Spend) {
	order := dispatch.Order{Spend: spend.Signed(), ID: spend.StateID(), Born: g.Elapsed()}
	g.After(0, func() {
		g.dispatcher.Submit([]dispatch.Submission{{Order: order, To: g}})
		g.setTimer()
	})
}

func (g *gateway) Handle(from roster.Node, message any) {
	if m, ok := message.(*wire.Answers); ok {
		g.dispatcher.TakeAnswers(g.view.Check(from, m))
	} else if g.view.Handle(from, message) {
		g.dispatcher.Reroute()
	}
	g.setTimer()
}

func (g *gateway) setTimer() {
	due := g.dispatcher.SweepDue()
	if due == g.sweepDue {
		return
	}
	g.sweepDue = due
	g.After(due-g.Elapsed(), func() {
		if g.sweepDue == due {
			g.dispatcher.Sweep()
			g.setTimer()
		}
	})
}

func (g *gateway) Deliver(_ uint64, reply dispatch.Reply, _ dispatch.Instant, _ time.Duration) {
	if reply.Outcome == pb.Outcome_OUTCOME_CERTIFIED {
		g.network.certified++
	}
}

func (g *gateway) Elapsed() dispatch.Instant                               { return g.Loop.Elapsed() + 1 }
func (*gateway) Resent()                                                   {}
func (*gateway) Finished(dispatch.Reply, bool, time.Duration)              {}
func (*gateway) Gone() bool                                                { return false }
func (*gateway) Withhold(proof.Hash, []byte, dispatch.Instant) *pb.Failure { return nil }
