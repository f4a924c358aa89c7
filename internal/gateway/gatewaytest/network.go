package gatewaytest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

// Network is the make-believe rest of the network. Its fields may be used only inside Do.
type Network struct {
	Chain  *chaintest.Chain
	Shards []*Shard // the last owns no range until Split
	// Lose, if set, is asked about every message in either direction.
	Lose func(from, to string, m any) bool
	// Sending, if set before any gateway starts, is told what each sends. It may block, to hold the sender there.
	Sending func(m any)
	// Depth, if set, is how many siblings the proof of a spent state has.
	Depth int

	t         testing.TB
	mu        sync.Mutex
	roster    *roster.Roster
	gateways  map[string]*Gateway
	store     treetest.Store
	tree      *chaintest.Tree
	bound     map[proof.Hash]proof.Hash
	first     map[proof.Hash]*Entry
	passes    passes.Table
	handovers []proof.Handover
}

// Gateway is a running gateway.
type Gateway struct {
	*gateway.Gateway
	Listener *Listener
	inbox    chan func()
}

// New returns a network at round 1. Start its gateways with Start.
func New(t testing.TB, shards, gateways int) *Network {
	n := &Network{
		t: t, roster: &roster.Roster{}, gateways: map[string]*Gateway{},
		bound: map[proof.Hash]proof.Hash{}, first: map[proof.Hash]*Entry{}, passes: passes.New(1 << 16),
		Chain: chaintest.New("gatewaytest", proof.EmptyRoots(), 0),
	}
	network := n.Chain.Network
	genesis := chain.Genesis(network.ID, 0, proof.EvenCut(shards), proof.EmptyRoots(), 0)
	n.Chain.Rounds[0].Block, network.Genesis, network.Gateways = genesis, genesis.Header, nil
	add := func(node roster.Node) { n.roster.Nodes = append(n.roster.Nodes, node) }
	for i := range roster.Seats {
		add(roster.Node{Name: roster.CertifierName(i), Role: roster.Certifier, Index: i})
	}
	for shard := range uint16(shards + 1) {
		n.Shards = append(n.Shards, &Shard{Term: 1})
		for i := range len(Shard{}.Down) {
			add(roster.Node{Name: roster.AggregatorName(shard, i), Role: roster.Aggregator, Shard: shard, Index: i})
		}
	}
	for i := range gateways {
		add(roster.Node{Name: roster.GatewayName(i), Role: roster.Gateway, Index: i})
		network.Gateways = append(network.Gateways, "http://"+address(i))
	}
	n.Certify()
	n.Every(250*time.Millisecond, func() { n.Do(func() {}) })
	return n
}

func address(gateway int) string { return fmt.Sprintf("127.0.0.1:%d", 7400+gateway) }

// Public returns what a client knows.
func (n *Network) Public() *proof.Network { return n.Chain.Network }

// Do runs f with the network stopped, and then has every node send its status.
func (n *Network) Do(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	n.report()
}

// Every calls f at intervals, until the test ends.
func (n *Network) Every(interval time.Duration, f func()) {
	var running sync.WaitGroup
	n.t.Cleanup(running.Wait)
	running.Go(func() {
		for {
			select {
			case <-time.After(interval):
				f()
			case <-n.t.Context().Done():
				return
			}
		}
	})
}

// Start runs a gateway until the test ends or Stop, and waits until it has heard from the network.
// Unless config names a tokens file, the gateway is open to all.
func (n *Network) Start(index int, config gateway.Config) *Gateway {
	n.t.Helper()
	config.Name, config.Network, config.Log = roster.GatewayName(index), n.Public(), slog.New(slog.DiscardHandler)
	config.Roster = func() *roster.Roster { return n.roster }
	if config.TokensFile == "" {
		config.TokensFile = filepath.Join(n.t.TempDir(), "tokens.json")
		if err := access.OpenToAll(config.TokensFile); err != nil {
			n.t.Fatal(err)
		}
	}
	started, err := gateway.New(config, sender{n, config.Name})
	if err != nil {
		n.t.Fatal(err)
	}
	g := &Gateway{started, NewListener("127.0.0.1"), make(chan func(), 1<<17)}
	go func() {
		for handle := range g.inbox {
			handle()
		}
	}()
	go g.Serve(g.Listener) //nolint:errcheck // a gateway that does not serve fails its test
	n.t.Cleanup(func() { n.Stop(index) })
	n.Do(func() {
		n.gateways[config.Name] = g
		n.serve(config.Name, n.roster.Certifiers()[0], &wire.LatestRequest{})
	})
	for range 2 { // the statuses, and then the answers to the polls that those drew
		heard := make(chan struct{})
		g.inbox <- func() { close(heard) }
		<-heard
	}
	// A simulated clock moves only when every goroutine waits. So the gateway's first periodic work
	// is done after this, and its later ticks come just before a test's own sleeps end, and never race them.
	time.Sleep(time.Nanosecond)
	return g
}

// Stop ends a gateway at once, as a crash would.
func (n *Network) Stop(index int) {
	var g *Gateway
	n.Do(func() {
		g = n.gateways[roster.GatewayName(index)]
		delete(n.gateways, roster.GatewayName(index))
	})
	if g != nil {
		g.Listener.Break()
		ended, cancel := context.WithCancel(context.Background())
		cancel()
		_ = g.Shutdown(ended) // its listener is already closed
		close(g.inbox)
	}
}

// Dial connects to the gateway whose URL in the network file has this address.
func (n *Network) Dial(ctx context.Context, _, hostPort string) (net.Conn, error) {
	var listener *Listener
	n.mu.Lock()
	for _, node := range n.roster.Gateways() {
		if g := n.gateways[node.Name]; g != nil && address(node.Index) == hostPort {
			listener = g.Listener
		}
	}
	n.mu.Unlock()
	if listener == nil {
		return nil, errRefused
	}
	return listener.Dial(ctx, "127.0.0.1")
}

// Spend returns a spend of the state with this name to the payload with that name.
func (n *Network) Spend(state, payload any) proof.Spend {
	return proof.SignSpend(n.Public().ID, chaintest.Key("owner"), chaintest.Hash(state), chaintest.Hash(payload))
}

// SpendIn is Spend, for a state whose ID starts with a byte from first to last.
func (n *Network) SpendIn(first, last uint8, name any) proof.Spend {
	for i := 0; ; i++ {
		spend := n.Spend(fmt.Sprint(name, " ", i), "payload")
		if id := spend.StateID(); first <= id[0] && id[0] <= last {
			return spend
		}
	}
}

// Disconnect tells the gateways that their connection with a node broke.
func (n *Network) Disconnect(name string) {
	node, _ := n.roster.Node(name)
	n.Do(func() { n.broadcast(node, &wire.Disconnected{}) })
}

type sender struct {
	network *Network
	name    string
}

func (s sender) Send(to string, m any) {
	n := s.network
	if n.Sending != nil {
		n.Sending(m)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	node, known := n.roster.Node(to)
	connected := known && n.gateways[s.name] != nil
	if connected && (n.Lose == nil || !n.Lose(s.name, to, m)) {
		n.serve(s.name, node, m)
	}
}

// Arrive gives a gateway a message that Lose kept back.
func (n *Network) Arrive(from, to string, m any) {
	node, _ := n.roster.Node(from)
	n.Do(func() { n.deliver(node, to, m) })
}

func (n *Network) deliver(from roster.Node, to string, m any) {
	if g := n.gateways[to]; g != nil && (n.Lose == nil || !n.Lose(from.Name, to, m)) {
		g.inbox <- func() { g.Handle(from, m) }
	}
}

func (n *Network) broadcast(from roster.Node, m any) {
	for name := range n.gateways {
		own := m
		if status, ok := m.(*wire.Status); ok { // Lose may change it for one gateway
			own = new(*status)
		}
		n.deliver(from, name, own)
	}
}
