package shard

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/sys/disk"
)

// works reports whether a replica or a certifier is ready, and has a round.
func (n *network) works(node *simloop.Node, round uint64) bool {
	switch h := node.Handler.(type) {
	case *Replica:
		return node.Up() && h.Ready() && h.ledger.Round() >= round
	case *certifier.Certifier:
		return node.Up() && h.Status().Ready && h.Status().Round >= round
	}
	return false
}

// readsEveryRound reads the history as any reader does, and tells nobody of the damage.
func (r *Replica) readsEveryRound() bool {
	var err error
	for round := range r.rounds.Number() {
		_, failed := r.rounds.Get(round)
		err = errors.Join(err, failed)
	}
	return err == nil
}

func (n *network) untilMended(r *Replica) {
	n.t.Helper()
	for range 10 {
		if r.readsEveryRound() {
			return
		}
		n.Run(time.Second)
	}
	n.t.Fatalf("the history of %s is not mended", r.env.Name)
}

func sizeOfFile(files disk.FS, name string) int64 {
	f, err := files.Open(name)
	if err != nil {
		return 0
	}
	defer f.Close()
	size, _ := f.Size()
	return size
}

// kindOfFile gives the numbered files of one folder one name.
func kindOfFile(name string) string {
	if strings.HasPrefix(path.Base(name), "000") {
		return path.Dir(name) + "/*"
	}
	return name
}

// busyNetwork has every kind of file: an index page, an outline, and merged leaves.
func busyNetwork(t *testing.T) (*network, []*request) {
	n := newNetwork(t, 1)
	n.minOutline = 1
	n.restartReplicas()
	bound := n.certify(20, 30)
	n.Run(260 * n.Network.RoundLength)
	return n, append(bound, n.certify(5, 30)...)
}

// victims choose the node for each trial of a sweep: one follower, one certifier, and whoever leads at the time.
func (n *network) victims() []func() *simloop.Node {
	follower := n.Node(n.follower(0))
	return []func() *simloop.Node{
		func() *simloop.Node { return follower },
		func() *simloop.Node { return n.Node("certifier-3") },
		func() *simloop.Node {
			n.until("there is a leader", n.open)
			return n.Node(n.leader(0))
		},
	}
}

func TestSmallDamageToAnyFileIsMended(t *testing.T) {
	t.Parallel()
	const offsets = 8 // in each kind of file, and each both while it runs and while it is stopped
	for how, spoil := range map[string]func(*disk.Mem, string, int64) error{
		"flipped bit": func(m *disk.Mem, name string, at int64) error { return m.FlipBit(name, 8*at+3) },
		"bad sector":  (*disk.Mem).SpoilSector,
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			n, bound := busyNetwork(t)
			hit := map[string]bool{}
			for _, victim := range n.victims() {
				node := victim()
				for _, kind := range slices.Compact(mapNames(node.Disk.Files(), kindOfFile)) {
					for i := range int64(2 * offsets) {
						node = victim()
						names := slices.DeleteFunc(node.Disk.Files(), func(name string) bool { return kindOfFile(name) != kind })
						name := names[int(i)%len(names)]
						at := sizeOfFile(node.Disk, name)*(i/2)/offsets + 9 + i%2 // or the second flip would undo the first
						if spoil(node.Disk, name, at) != nil {
							continue
						}
						hit[kind] = true
						if i%2 == 0 { // first, so that the damage of the second trial adds to the next
							n.restartAndKeep(node)
							n.until("there is a leader", n.open)
						}
						bound = append(bound, n.certify(1, 5)...)
						round := n.round
						n.until(fmt.Sprintf("%s works after damage to %s at %d", node.Name, name, at), func() bool { return n.works(node, round) })
						if r := n.replica(node.Name); r != nil {
							n.untilMended(r)
						}
					}
					if n.replica(node.Name) != nil {
						n.restartAndKeep(node)
						n.proves(node.Name, bound)
					}
				}
			}
			if len(hit) < 10 {
				t.Fatalf("only these files were damaged: %v", slices.Sorted(maps.Keys(hit)))
			}
		})
	}
}

func mapNames(names []string, f func(string) string) []string {
	for i, name := range names {
		names[i] = f(name)
	}
	return names
}

// restartAndKeep restarts a node, and checks that a replica comes back with the rounds that it had,
// but for those that one block can hold or that rest on those.
func (n *network) restartAndKeep(node *simloop.Node) {
	n.t.Helper()
	before := n.replica(node.Name)
	node.Restart()
	if after := n.replica(node.Name); before != nil && after != nil && after.rounds.Number()+24 < before.rounds.Number() {
		n.t.Fatalf("the history went from round %d back to %d", before.rounds.Number(), after.rounds.Number())
	}
}

func TestADiskOnWhichEveryReadFailsStopsTheNodeAndCostsNothing(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(20, 20)
	for _, node := range []*simloop.Node{n.Node(n.follower(0)), n.Node("certifier-3")} {
		node.Kill()
		node.Disk.SetHook(func(op disk.Op, name string) error {
			if op == disk.OpRead {
				return syscall.EIO
			}
			if op.Mutates() && op != disk.OpSync && op != disk.OpSyncDir && op != disk.OpMkdir {
				t.Errorf("%s: a %s of %s", node.Name, op, name)
			}
			return nil
		})
		node.Restart()
		if node.Up() || !errors.Is(node.Err, syscall.EIO) {
			t.Fatalf("%s is up: %v, with error %v", node.Name, node.Up(), node.Err)
		}
	}
}

func TestALoneReplicaMendsItsHistoryFromTheCertifiers(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	bound := n.certify(30, 20)
	node, name := n.Node(n.leader(0)), rounds.Dir+"/rounds"
	node.Kill()
	n.must(errors.Join(node.Disk.SpoilSector(name, 4096), node.Disk.SpoilSector(name, sizeOfFile(node.Disk, name)-2000)))
	node.Restart()
	n.until("it takes spends", n.open)
	n.proves(node.Name, bound)
	n.untilMended(n.replica(node.Name))
}

func TestALoneReplicaMendsItsHistoryFromTheArchive(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.startArchive()
	n.certify(30, 20)
	n.untilArchived()
	for _, c := range n.Roster.Certifiers() {
		node := n.Node(c.Name)
		node.Kill()
		for _, name := range node.Disk.Files() {
			if path.Dir(name) != "." { // the old rounds, and not its votes
				n.must(node.Disk.Remove(name))
			}
		}
		node.Restart()
	}
	n.must(n.Node(n.leader(0)).Disk.SpoilSector(rounds.Dir+"/rounds", 4096))
	r := n.replica(n.leader(0))
	if r.readsEveryRound() {
		t.Fatal("nothing was damaged")
	}
	n.untilMended(r)
}

// diskUse is one kind of operation on one kind of file.
type diskUse struct {
	op   disk.Op
	file string
}

// Each kind of change that a node makes to its disk fails once, for each cause. Some
// happen only on an empty disk or at a start, so each trial has both.
func TestAfterAnyFailedChangeANodeStopsOrResumes(t *testing.T) {
	t.Parallel()
	for _, cause := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO} {
		t.Run(cause.Error(), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 1)
			n.minOutline = 1
			bound := n.certify(10, 30)
			resumed, stopped := 0, 0
			for _, victim := range n.victims() {
				var node *simloop.Node
				for _, phase := range []string{"empty", "starting", "running"} {
					var mu sync.Mutex
					for failed := map[diskUse]bool{}; ; {
						node = victim()
						if phase == "empty" {
							node.Kill()
							node.Disk = disk.NewMem()
						}
						var hit *diskUse
						node.Disk.SetHook(func(op disk.Op, name string) error {
							mu.Lock()
							defer mu.Unlock()
							if use := (diskUse{op, kindOfFile(name)}); op.Mutates() && hit == nil && !failed[use] {
								hit, failed[use] = &use, true
								return &fs.PathError{Op: string(op), Path: name, Err: cause}
							}
							return nil
						})
						if phase != "running" {
							node.Restart()
						}
						settles := func() {
							round := n.round + 3
							if !n.RunUntil(time.Minute, func() bool { return !node.Up() || n.works(node, round) }) {
								t.Fatalf("%s, %s: %s neither stopped nor resumed after %v", phase, cause, node.Name, hit)
							}
						}
						settles()
						for tries := 0; phase == "running" && hit == nil && tries < 8; tries++ {
							n.offer(n.fresh(30)...)
							n.Run(n.Network.RoundLength)
						}
						node.Disk.SetHook(nil)
						if hit == nil {
							break
						}
						if settles(); node.Up() {
							resumed++
							// The outline is only a cache, and is deleted after any failure.
							if hit.op == disk.OpSync && !strings.HasPrefix(hit.file, "outline") {
								t.Errorf("%s: %s carried on after %v failed", phase, node.Name, hit)
							}
							continue
						}
						stopped++
						node.Restart()
						if settles(); !node.Up() {
							t.Fatalf("%s: %s does not start after %v failed: %v", phase, node.Name, hit, node.Err)
						}
					}
				}
				if n.replica(node.Name) != nil {
					n.proves(node.Name, bound)
				}
			}
			if t.Logf("it resumed %d times, and stopped %d", resumed, stopped); resumed < 5 || stopped < 30 {
				t.Error("too few kinds of change were tried")
			}
		})
	}
}
