package shard

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
)

var readSeeds = flag.Uint64("read-seeds", 6, "how many seeds of failed reads to run")

// runSupervised lets time pass, and starts the nodes that stop, as a service manager would.
func (n *network) runSupervised(nodes []*simloop.Node, d time.Duration) {
	for end := n.Elapsed() + d; n.Elapsed() < end; n.Run(250 * time.Millisecond) {
		for _, node := range nodes {
			if node.Err != nil && !disk.CannotTell(node.Err) && !strings.Contains(node.Err.Error(), "read") && !strings.Contains(node.Err.Error(), "input/output error") {
				n.t.Fatalf("%s stopped: %v", node.Name, node.Err)
			}
			if !node.Up() {
				node.Err = nil
				node.Restart()
			}
		}
	}
}

// failingBlocks chooses blocks of one kind of file, or of all kinds: each, those of the first half, or a share of them.
func failingBlocks(rng *rand.Rand, files *disk.Mem, kind string) func(string, int64) bool {
	sizes := map[string]int64{}
	for _, name := range files.Files() {
		sizes[name] = sizeOfFile(files, name)
	}
	oneIn, salt := []int{1, 0, 2, 5, 30}[rng.IntN(5)], rng.Uint64()
	return func(name string, offset int64) bool {
		switch {
		case kind != "" && kindOfFile(name) != kind:
			return false
		case oneIn == 0:
			return offset < sizes[name]/2
		}
		return int(hashOf(salt, name, offset)[0])%oneIn == 0
	}
}

// No byte ever changes, so once reads work again every spend must be proved, and archived with its signature.
func TestFailedReadsOfAnyFileLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *readSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: []int{3, 1, 3}[seed%3]})
			n.minOutline = int64(seed / 3 % 2)
			b := n.startArchive()
			n.restartReplicas()
			bound := n.certify(60, 30) // so that the logs are trimmed
			var nodes []*simloop.Node
			kinds := []string{""}
			for _, id := range slices.Concat(n.Roster.Replicas(0), n.Roster.Certifiers()) {
				nodes = append(nodes, n.Node(id.Name))
				kinds = append(kinds, mapNames(n.Node(id.Name).Disk.Files(), kindOfFile)...)
			}
			slices.Sort(kinds)
			for _, kind := range slices.Compact(kinds) {
				holders := slices.DeleteFunc(slices.Clone(nodes), func(node *simloop.Node) bool {
					return kind != "" && !slices.Contains(mapNames(node.Disk.Files(), kindOfFile), kind)
				})
				if len(holders) == 0 {
					continue
				}
				for _, victims := range [][]*simloop.Node{holders, {holders[rng.IntN(len(holders))]}} {
					b.SetDown(rng.IntN(2) == 0) // so that the logs have the only signatures
					for range 6 {
						bound = append(bound, n.expect(wire.Bound, n.offer(n.fresh(10)...))...)
					}
					span, restarts, blocks := time.Duration(rng.IntN(100)<<rng.IntN(9))*time.Millisecond, rng.IntN(3) > 0, rng.Uint64()
					t.Logf("round %d: reads of %q fail for %v on %d nodes, restarted: %v", n.round, kind, span, len(victims), restarts)
					for _, node := range victims {
						node.Disk.FailReads(failingBlocks(rand.New(rand.NewPCG(blocks, 0)), node.Disk, kind))
						if restarts {
							node.Kill()
						}
					}
					b.SetDown(false)
					spends := n.fresh(20)
					inFlight := n.submit(spends...)
					n.runSupervised(nodes, span)
					for _, node := range victims {
						node.Disk.FailReads(nil)
					}
					round := n.round + 4
					for i := 0; slices.ContainsFunc(nodes, func(node *simloop.Node) bool { return !n.works(node, round) }) || !n.open(); i++ {
						if n.runSupervised(nodes, time.Second); i == 60 {
							t.Fatalf("the network does not work again, at round %d", n.round)
						}
					}
					for _, q := range n.expect(wire.Proof, n.lookup(n.leader(0), slices.DeleteFunc(slices.Clone(inFlight), func(q *request) bool { return !accepted(q) }))) {
						if !q.answer.Spent {
							t.Fatal("an accepted spend is gone")
						}
					}
					bound = append(bound, n.expect(wire.Bound, n.offer(spends...))...)
				}
			}
			for _, id := range n.Roster.Replicas(0) {
				for some := range slices.Chunk(bound, 500) {
					n.proves(id.Name, some)
				}
			}
			n.checkWholeArchive(b, bound)
			for _, node := range nodes {
				if set := slices.ContainsFunc(node.Disk.Files(), func(name string) bool { return strings.HasSuffix(name, ".damaged") }); set {
					t.Errorf("%s started a file afresh: %v", node.Name, node.Disk.Files())
				}
			}
		})
	}
}

func TestLeavesThatNoReplicaCouldReadAreTakenBackWithinSeconds(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	bound := n.certify(120, 40)
	for _, id := range n.Roster.Replicas(0) {
		n.Node(id.Name).Disk.FailReads(func(name string, offset int64) bool {
			return name == "leaves/"+leafstore.DataFile && offset%(7*disk.Align) != 0
		})
		n.Node(id.Name).Kill()
		n.Node(id.Name).Restart()
	}
	n.Run(10 * time.Second)
	for _, id := range n.Roster.Replicas(0) {
		n.Node(id.Name).Disk.FailReads(nil)
	}
	if !n.RunUntil(4*time.Second, n.open) {
		t.Fatalf("the shard takes no spends: %v", n.Err())
	}
	n.proves(n.leader(0), bound[:1000])
}

// damageSubtree flips a bit in each page of a stopped replica's leaves that starts in a subtree.
func (n *network) damageSubtree(node *simloop.Node, subtree uint8) {
	const name, firstID = "leaves/" + leafstore.DataFile, 16
	f, err := node.Disk.Open(name)
	n.must(err)
	stored, err := disk.ReadAll(f)
	n.must(err)
	for at := 0; at < len(stored); at += disk.Align {
		if stored[at+firstID] == subtree {
			n.must(node.Disk.FlipBit(name, 8*int64(at+100)))
		}
	}
}

func TestReplicasThatEachHaveADamagedSubtreeMendOneAnother(t *testing.T) {
	t.Parallel()
	for _, running := range []int{3, 2} {
		n := newNetwork(t, 1)
		bound := n.certify(120, 40)
		replicas := n.Roster.Replicas(0)
		for i, id := range replicas {
			n.Node(id.Name).Kill()
			n.damageSubtree(n.Node(id.Name), uint8(10+90*i))
			n.Run(2 * n.Network.RoundLength) // so that their trees are at different rounds
		}
		for _, id := range replicas[:running] {
			n.Node(id.Name).Restart()
		}
		for _, id := range replicas[:running] {
			n.proves(id.Name, bound[:1000])
		}
	}
}
