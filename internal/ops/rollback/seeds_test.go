package rollback

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/quick"
)

var seeds = flag.Uint64("seeds", 10, "how many seeds each simulated story gets")

var holders = []string{theArchive, "gateway-0", "certifier-3", "aggregator-0-1", "aggregator-1-2"}

// network is the real certifiers, replicas and sequencer behind their gates, in a simulated world.
type network struct {
	*simloop.World
	t       *testing.T
	nodes   []*simloop.Node
	archive *buckettest.Memory
	wakings map[string]uint64
	copied  map[string]bool // the certifiers whose stamps do not fit

	quorumStart bool // every seat approves one

	replicas map[string]*shard.Replica // only the newest life of each, as all would take gigabytes

	certified map[uint64]proof.Header // the first that was announced
	newest    uint64                  // of the last announcement
	announced int
	forked    bool
	rivals    []uint64 // the rounds that were certified twice
}

// eachSeed runs a story with each kind of holder in turn. 2% of all messages are lost.
func eachSeed(t *testing.T, story func(n *network, holder string)) {
	eachSeedOf(t, *seeds, func(holder string) bool { return holder == theArchive }, story)
}

func eachSeedOf(t *testing.T, count uint64, archived func(holder string) bool, story func(n *network, holder string)) {
	for seed := range quick.AtMost(1, count) {
		holder := holders[seed%uint64(len(holders))]
		t.Run(fmt.Sprint(seed, " ", holder), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, seed, archived(holder))
			story(n, holder)
		})
	}
}

// newNetwork returns one that has certified its first rounds.
func newNetwork(t *testing.T, seed uint64, archived bool) *network {
	n := startNetwork(t, seed, 2, archived)
	n.wantRounds(3)
	return n
}

func startNetwork(t *testing.T, seed uint64, shards int, archived bool) *network {
	n := &network{World: simloop.New(seed, simloop.Options{Shards: shards}), t: t, certified: map[uint64]proof.Header{}}
	n.Hook, n.wakings, n.copied = n.observe, map[string]uint64{}, map[string]bool{}
	n.replicas = map[string]*shard.Replica{}
	t.Cleanup(func() {
		for _, replica := range n.replicas {
			replica.Release()
		}
	})
	if archived {
		n.archive, n.Roster.Archive = new(buckettest.Memory), "memory"
		_, _ = archive.Claim(t.Context(), n.archive, n.Network.ID) // an empty bucket refuses nothing
	}
	for _, node := range n.Roster.Servers() {
		folder := disk.NewMem()
		n.nodes = append(n.nodes, n.Add(node.Name, func(env loop.Env) (loop.Handler, error) { return n.boot(env, node.Role, folder) }))
	}
	return n
}

func (n *network) boot(env loop.Env, role roster.Role, folder disk.FS) (loop.Handler, error) {
	cfg := Config{Folder: folder, OpenBucket: func(string) (bucket.Bucket, error) { return n.archive, nil }}
	cfg.Wakings = func() uint64 { return n.wakings[env.Name] }
	switch role {
	case roster.Gateway:
		gate, _ := OpenMemory(env, Disks{}, func(round chain.Round) (wire.Latest, bool) { return verified(env, wire.Latest{Round: round}) })
		return gate, nil
	case roster.Certifier:
		cfg.Lock, cfg.QuorumStart = certifier.StoredLock(env), func() bool { return n.quorumStart }
		cfg.Stored = func() (wire.Latest, error) { return certifier.StoredLatest(env) }
		cfg.Copied, cfg.Proven = n.copied[env.Name], func() { delete(n.copied, env.Name) }
		cfg.Start = func(s certifier.Standing) (Logic, error) {
			return certifier.Start(env, certifier.Config{Standing: s, Check: check.Config{Workers: 2}})
		}
	default:
		cfg.Stored = func() (wire.Latest, error) { return StoredByReplica(env, n.Genesis) }
		cfg.Start = func(certifier.Standing) (Logic, error) {
			replica, err := shard.Start(env, shard.Config{
				Genesis: n.Genesis, Leaves: genesis.Of(n.Network), OpenBucket: cfg.OpenBucket,
			})
			if err == nil {
				if last := n.replicas[env.Name]; last != nil {
					last.Release()
				}
				n.replicas[env.Name] = replica
			}
			return replica, err
		}
	}
	return Open(env, cfg)
}

func (n *network) observe(p *simloop.Packet) {
	p.Drop = n.Chance(0.02)
	m, ok := p.Message.(*wire.Certified)
	if !ok {
		return
	}
	header := m.Round.Header
	if first, seen := n.certified[header.Round]; seen {
		if first != header {
			n.forked, n.rivals = true, append(n.rivals, header.Round)
		}
	} else {
		n.certified[header.Round] = header
	}
	if n.newest != header.Round { // each new sequencer repeats the last
		n.announced++
	}
	n.newest = header.Round
}

func (n *network) upTo(most time.Duration) time.Duration {
	return time.Duration(n.Rand().Int64N(int64(most)))
}

func (n *network) wantRounds(more uint64) {
	n.t.Helper()
	want := n.newest + more
	if !n.RunUntil(time.Minute, func() bool { return n.newest >= want }) || n.Err() != nil {
		n.t.Fatalf("rounds stopped at %d (%v): %s", n.newest, n.Err(), n.reasons())
	}
}

func (n *network) reasons() (all string) {
	for _, node := range n.nodes {
		if node.Up() {
			all += "\n" + node.Name + ": " + node.Handler.(*Gate).Held()
		}
	}
	return all
}

// goBack takes a snapshot of each disk, runs on, cuts the power, and puts all but the holder back.
// It starts those within two seconds, and the holder after late.
func (n *network) goBack(holder string, late time.Duration) {
	snapshots := map[string]*disk.Mem{}
	for _, node := range n.nodes {
		n.Run(n.upTo(50 * time.Millisecond))
		snapshots[node.Name] = node.Disk.Clone()
	}
	n.wantRounds(6 + n.Rand().Uint64N(12))
	n.Run(n.upTo(time.Second))
	for _, node := range n.nodes {
		node.Crash()
		if node.Name == holder {
			n.After(late, node.Restart)
			continue
		}
		node.Disk = snapshots[node.Name]
		n.After(n.upTo(2*time.Second), node.Restart)
	}
	if n.archive != nil {
		n.archive.SetDown(true)
		n.After(late, func() { n.archive.SetDown(false) })
	}
}

// archivedWithin is how soon after its certificate a round must be in the archive.
const archivedWithin = 150 * time.Millisecond

// lastArchived returns the last round of which the archive has a trace, while that is down.
func (n *network) lastArchived() uint64 {
	n.archive.SetDown(false)
	defer n.archive.SetDown(true)
	a, err := archive.Open(n.t.Context(), n.archive, n.Network.ID)
	if err != nil {
		n.t.Fatal(err)
	}
	last, err := a.NewestRound(n.t.Context(), n.Roster.Shards())
	if err != nil {
		n.t.Fatal(err)
	}
	return last
}

// giveWord is `keelstone resume --last-state` on every node that runs.
func (n *network) giveWord() {
	for _, node := range n.nodes {
		if node.Up() {
			if _, err := DeclareLast(node.Disk); err != nil {
				n.t.Fatal(err)
			}
		}
	}
}

func TestSnapshotsCertifyNothingThatOneHolderRemembers(t *testing.T) {
	eachSeed(t, func(n *network, holder string) {
		var told uint64                                    // the newest round whose announcement to the holder was not lost, or that the archive has a trace of
		var certifiedAt time.Duration                      // the newest round was
		mayMiss := !strings.HasPrefix(holder, "certifier") // a certifier has its lock
		n.Hook = func(p *simloop.Packet) {
			before := n.newest
			if n.observe(p); n.newest != before {
				certifiedAt = n.Elapsed()
			}
			if m, ok := p.Message.(*wire.Certified); ok && (!mayMiss || p.To.Name == holder && !p.Drop) {
				told = max(told, m.Round.Header.Round)
			}
		}
		late := n.upTo(30 * time.Second)
		n.goBack(holder, late)
		n.Hook = n.observe
		if holder == theArchive {
			if told = n.lastArchived(); n.Elapsed()-certifiedAt > archivedWithin {
				told = n.newest
			}
		}
		remembered := n.newest
		// Only the last round is excused, and only if the holder was never told of it. Then no disk has it.
		mustKeep := max(told, n.newest-1)
		n.Run(late + 20*time.Second)
		// The holder lacks the last rounds if the power went before it had stored them.
		for _, node := range n.nodes[:roster.Seats] {
			remembered = min(remembered, node.Handler.(*Gate).watch.newest.Round.Header.Round)
		}
		resumed := n.newest > remembered+5
		switch {
		case n.Err() != nil:
			n.t.Fatal(n.Err())
		case n.forked && slices.Min(n.rivals) <= mustKeep:
			n.t.Fatalf("round %d was certified twice", slices.Min(n.rivals))
		case !resumed && !strings.Contains(n.reasons(), "keelstone recover"):
			n.t.Fatalf("rounds have stopped, and nobody says why: %s", n.reasons())
		}
	})
}

func TestALateHolderStopsSnapshotsThatHaveGoneOn(t *testing.T) {
	eachSeed(t, func(n *network, holder string) {
		late := 15*time.Second + n.upTo(25*time.Second)
		n.goBack(holder, late)
		n.Run(5 * time.Second)
		n.giveWord() // which is untrue
		n.Run(late + 8*time.Second)
		before := n.announced
		n.Run(15 * time.Second)
		says := func(reason string) bool { return strings.Contains(n.reasons(), reason) }
		switch {
		case n.Err() != nil:
			n.t.Fatal(n.Err())
		case !n.forked:
			n.t.Fatalf("the story has no fork: %s", n.reasons())
		case n.announced > before:
			n.t.Fatalf("rounds go on, at %d: %s", n.newest, n.reasons())
		case !says("has forked") && !says("keelstone recover"):
			n.t.Fatalf("nobody says why rounds have stopped: %s", n.reasons())
		}
	})
}

// The seats jump to the holder's later round, and doubt their own. Every candidate has that, and only the holder its rival.
func TestALateHolderThatIsNoCandidateShowsAForkAtOnce(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, seed, 4, false) // the fourth shard has no candidate
			n.wantRounds(3)
			holder := slices.DeleteFunc(slices.Clone(n.Roster.Aggregators()), func(r roster.Node) bool { return n.Roster.IsCandidate(r.Name) })[0].Name
			n.goBack(holder, time.Hour)
			n.Run(5 * time.Second)
			n.giveWord() // which is untrue
			if !n.RunUntil(time.Minute, func() bool { return n.forked }) {
				t.Fatalf("the story has no fork: %s", n.reasons())
			}
			n.Run(n.upTo(time.Second))
			n.Hook = nil
			n.Node(holder).Restart()
			stopped := func() bool { return strings.Count(n.reasons(), "has forked") >= someHonest }
			if !n.RunUntil(showEvery+2*tickEvery, stopped) {
				t.Fatalf("the seats have not stopped (%v): %s", n.Err(), n.reasons())
			}
		})
	}
}

func TestATrueWordInTheSnapshotsCertifiesNothingTwice(t *testing.T) {
	eachSeed(t, func(n *network, holder string) {
		for _, node := range n.nodes {
			if node.Crash(); node.Name != holder {
				node.Restart()
			}
		}
		if n.archive != nil {
			n.archive.SetDown(true)
		}
		n.Run(5 * time.Second)
		n.giveWord()
		if n.archive != nil {
			n.After(2*time.Second, func() { n.archive.SetDown(false) })
		} else {
			n.After(time.Second, n.Node(holder).Restart)
		}
		n.goBack(holder, time.Minute)
		if n.Run(12 * time.Second); n.forked || n.Err() != nil {
			n.t.Fatalf("a round was certified twice: %v (%v)", n.forked, n.Err())
		}
	})
}

func TestAQuorumOfIntactDisksResumesOnItsOperatorsWord(t *testing.T) {
	eachSeed(t, func(n *network, _ string) {
		for range 3 {
			n.Run(n.upTo(time.Second))
			absent := []string{"gateway-0", roster.AggregatorName(0, n.Rand().IntN(3)), roster.AggregatorName(1, n.Rand().IntN(3))}
			absent = append(absent, certifiers(n.Rand().Perm(roster.Seats)[:2]...)...)
			for _, node := range n.nodes {
				node.Crash()
				if !slices.Contains(absent, node.Name) {
					n.After(n.upTo(2*time.Second), node.Restart)
				}
			}
			n.Run(time.Second) // for the messages in flight
			before := n.announced
			if n.Run(20 * time.Second); n.announced > before {
				n.t.Fatal("rounds went on, though a silent node may have had later ones")
			}
			n.giveWord()
			n.wantRounds(3)
		}
		if n.forked {
			n.t.Fatal("a round was certified twice")
		}
	})
}

// Any nodes may restart, so long as three certifiers or most of shard 0 run on.
func TestARunningNetworkWaitsForNoDeadNode(t *testing.T) {
	eachSeed(t, func(n *network, _ string) {
		seats := n.Rand().Perm(roster.Seats)
		for _, name := range append(certifiers(seats[:2]...), "gateway-0", "aggregator-1-0", "aggregator-1-1", "aggregator-1-2") {
			n.Node(name).Crash()
		}
		if n.archive != nil {
			n.archive.SetDown(true)
		}
		for _, names := range [][]string{
			certifiers(seats[2:]...), append(certifiers(seats[2:4]...), shardZero...), append(certifiers(seats[2:]...), shardZero[0]), shardZero[1:2],
		} {
			n.wantRounds(4)
			for _, name := range names {
				n.Node(name).Crash()
				n.After(n.upTo(2*time.Second), n.Node(name).Restart)
			}
			n.Run(2 * time.Second)
		}
		n.wantRounds(3)
	})
}

// Nodes that wake hear nobody for a while, in the midst of a ballot.
func TestRoundsGoOnAfterAnyNodesWake(t *testing.T) {
	eachSeed(t, func(n *network, _ string) {
		for _, share := range []float64{0.3, 0.7, 1} {
			for _, node := range n.nodes {
				if n.Chance(share) {
					n.After(n.upTo(time.Second), func() { n.wakings[node.Name]++ })
				}
			}
			n.Run(time.Second)
			n.wantRounds(3)
		}
		if n.forked {
			n.t.Fatal("a round was certified twice")
		}
	})
}
