package gateway_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

// The benchmarks run the gateway in a process of its own, in front of a shard
// that costs almost nothing: it answers a fixed set of spends with ready-made
// proofs, as large as in a tree of 200 million leaves.

const benchGatewayEnv = "KEELSTONE_BENCH_GATEWAY"

func TestMain(m *testing.M) {
	if folder, ok := os.LookupEnv(benchGatewayEnv); ok {
		runBenchGateway(folder)
		return
	}
	m.Run()
}

type benchTree struct {
	chain  *chaintest.Chain
	spends []proof.Spend // the payload starts with the index
	proofs [][]byte
	index  map[proof.Hash]int
}

func newBenchTree() *benchTree {
	b := &benchTree{index: map[proof.Hash]int{}, proofs: make([][]byte, 1024)}
	for i := range b.proofs {
		var payload proof.Hash
		binary.BigEndian.PutUint32(payload[:], uint32(i))
		b.spends = append(b.spends, proof.NewSpend(proof.PublicKey{1}, chaintest.Hash(i), payload, proof.Signature{}))
		b.index[b.spends[i].StateID()] = i
	}
	const depth, bucket = 23, 45
	rng := rand.New(rand.NewPCG(1, 2))
	var roots proof.Roots
	paths, tags := make([][]proof.Hash, len(b.spends)), make([][]byte, len(b.spends))
	leaf := func(i int) proof.Leaf { return proof.Leaf{ID: b.spends[i].StateID(), Payload: b.spends[i].Payload()} }
	// Only the paths to the spends are real. Every other hash is noise.
	var build func(members []int, at int, subtree uint8) proof.Hash
	build = func(members []int, at int, subtree uint8) (hash proof.Hash) {
		switch {
		case len(members) == 0 && at >= proof.TopDepth:
			hash = treetest.Hash(rng)
		case len(members) == 1 && at >= depth:
			l := leaf(members[0])
			tags[members[0]] = append(slices.Repeat([]byte{^l.ID[30], 0}, bucket), l.ID[30:]...)
			hash = proof.BucketHash(tags[members[0]], proof.ChainHash(proof.Hash{1}, proof.LeafHash(l)))
		default:
			var sides [2][]int
			for _, i := range members {
				id := leaf(i).ID
				sides[id.Bit(at)] = append(sides[id.Bit(at)], i)
			}
			hashes := [2]proof.Hash{build(sides[0], at+1, subtree<<1), build(sides[1], at+1, subtree<<1|1)}
			for side := range sides {
				for _, i := range sides[side] {
					paths[i] = slices.Insert(paths[i], 0, hashes[1-side])
				}
			}
			hash = proof.NodeHash(hashes[0], hashes[1])
		}
		if at == proof.TopDepth {
			roots[subtree] = hash
		}
		return hash
	}
	all := make([]int, len(b.spends))
	for i := range all {
		all[i] = i
	}
	build(all, 0, 0)
	for i := range b.proofs {
		b.proofs[i] = proof.AppendStateProof(nil, proof.Standard, leaf(i).ID, paths[i], tags[i], proof.Hash{1}, []proof.Leaf{leaf(i)})
	}
	b.chain = chaintest.New("bench", &roots, 200_000_000)
	return b
}

type benchShard struct {
	*benchTree
	gateway *gateway.Gateway
	node    roster.Node
	inbox   chan any
	// instant answers every spend as if it had been certified before.
	instant bool

	mu         sync.Mutex
	checkpoint proof.Checkpoint
	open       []benchWaiter
}

type benchWaiter struct {
	tag   uint64
	index uint32
}

func (s *benchShard) Send(_ string, m any) { s.inbox <- m }

func (s *benchShard) answer(kind wire.Kind, waiters []benchWaiter) {
	for batch := range slices.Chunk(waiters, 256) {
		data := make([]byte, 0, len(batch)*1000)
		for _, w := range batch {
			data = wire.AppendAnswer(data, w.tag, kind, s.proofs[w.index])
		}
		s.mu.Lock()
		checkpoint := s.checkpoint
		s.mu.Unlock()
		s.gateway.Handle(s.node, &wire.Answers{Checkpoint: &checkpoint, Bulk: wire.Bulk{Data: data}})
	}
}

func (s *benchShard) serve() {
	acceptance := wire.AcceptedBody(proof.Position{Term: 1, Index: 1}, 1<<20)
	for m := range s.inbox {
		var waiters []benchWaiter
		switch m := m.(type) {
		case *wire.Submit:
			var data []byte
			for i, tag := range m.Tags {
				waiters = append(waiters, benchWaiter{tag, binary.BigEndian.Uint32(m.Data[i*proof.SpendSize+proof.SpendPayloadOffset:])})
				data = wire.AppendAnswer(data, tag, wire.Accepted, acceptance)
			}
			if s.instant {
				s.answer(wire.Bound, waiters)
				continue
			}
			s.gateway.Handle(s.node, &wire.Answers{Bulk: wire.Bulk{Data: data}})
			s.mu.Lock()
			s.open = append(s.open, waiters...)
			s.mu.Unlock()
		case *wire.Lookup:
			for i, tag := range m.Tags {
				waiters = append(waiters, benchWaiter{tag, uint32(s.index[proof.Hash(m.Data[i*proof.HashSize:])])})
			}
			s.answer(wire.Proof, waiters)
		case *wire.Poll: // a gateway takes a shard that answers none to be out of its reach
			s.gateway.Handle(s.node, &wire.PollAnswer{Poll: *m})
		}
	}
}

// rounds closes a round each second, and sends its proofs from 200 ms to 600 ms later.
func (s *benchShard) rounds() {
	for range time.Tick(time.Second) {
		s.mu.Lock()
		closed := s.open
		s.open = nil
		s.mu.Unlock()
		time.Sleep(200 * time.Millisecond)
		s.certify()
		const steps = 80
		for step, start := 0, time.Now(); step < steps; step++ {
			time.Sleep(time.Until(start.Add(time.Duration(step) * 400 * time.Millisecond / steps)))
			s.answer(wire.Bound, closed[len(closed)*step/steps:len(closed)*(step+1)/steps])
		}
	}
}

func (s *benchShard) certify() {
	round := s.chain.Idle()
	s.mu.Lock()
	s.checkpoint = round.Checkpoint()
	s.mu.Unlock()
	s.gateway.Handle(s.node, &wire.Certified{Round: round})
	s.gateway.Handle(s.node, &wire.Status{Ready: true, Leader: true, Term: 1, Round: round.Header.Round})
}

const benchTokensEnv = "KEELSTONE_BENCH_TOKENS"

// runBenchGateway prints its address, then its CPU time for each line of input.
// It uses TLS if there is a certificate in folder.
func runBenchGateway(folder string) {
	shard := &benchShard{benchTree: newBenchTree(), inbox: make(chan any, 1<<16), instant: slices.Contains(os.Args, "instant")}
	shard.node = roster.Node{Name: roster.AggregatorName(0, 0), Role: roster.Aggregator}
	config := gateway.Config{Network: shard.chain.Network, Roster: func() *roster.Roster { return &roster.Roster{} }}
	config.TokensFile = os.Getenv(benchTokensEnv)
	if folder != "" {
		config.CertFile, config.KeyFile = certificatePaths(folder)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		shard.gateway, err = gateway.New(config, shard)
	}
	if err != nil {
		log.Fatal(err)
	}
	if profile, err := os.Create(os.Getenv("KEELSTONE_BENCH_PROFILE")); err == nil && pprof.StartCPUProfile(profile) == nil {
		defer pprof.StopCPUProfile()
	}
	shard.certify()
	go shard.serve()
	go shard.rounds()
	go func() { log.Fatal(shard.gateway.Serve(listener)) }()
	fmt.Println(listener.Addr())
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fmt.Println(int64(cpuTime()))
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
