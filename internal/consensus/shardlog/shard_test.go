package shardlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// shard is a simulated shard and committee. It fails its test as soon as two
// replicas read different entries at one index, one reads an unmarked entry, or
// two lead one term.
type shard struct {
	*simloop.World
	t          testing.TB
	config     Config
	replicas   []*replica
	certifiers []*simloop.Node

	truth    []Entry // every entry that any replica has read, by index from one
	leaders  map[uint64]bool
	proposed int
}

var tiny = Config{SegmentBytes: 32 << 10, TailBytes: 64 << 10, CacheBytes: 16 << 10}

// simLog is where nodes log: standard output if KEELSTONE_SIM_LOG is set.
func simLog() io.Writer {
	if os.Getenv("KEELSTONE_SIM_LOG") != "" {
		return os.Stdout
	}
	return nil
}

func newShard(t testing.TB, seed uint64, replicas int) *shard {
	return newShardOf(t, simloop.New(seed, simloop.Options{Replicas: replicas, Log: simLog()}), tiny)
}

func newShardOf(t testing.TB, w *simloop.World, config Config) *shard {
	s := &shard{World: w, t: t, config: config, leaders: map[uint64]bool{}}
	for _, n := range w.Roster.Certifiers() {
		s.certifiers = append(s.certifiers, w.Add(n.Name, bootCertifier))
	}
	for _, n := range w.Roster.Replicas(config.Shard) {
		s.replicas = append(s.replicas, s.addReplica(n.Name))
	}
	return s
}

func bootCertifier(env loop.Env) (loop.Handler, error) {
	registry, err := fence.OpenRegistry(env)
	if err != nil {
		return nil, err
	}
	registry.Activate()
	return certifier{registry}, nil
}

type certifier struct{ *fence.Registry }

func (c certifier) Handle(from roster.Node, m any) { c.Registry.Handle(from, m) }

// noted counts the certifiers that have noted a mark covering p, or would say so.
func (s *shard) noted(p proof.Position) (count int) {
	for _, n := range s.certifiers {
		c, honest := n.Handler.(certifier)
		if !honest || slices.ContainsFunc(c.Export(), func(r fence.Record) bool { return r.Mark.Position().Compare(p) >= 0 }) {
			count++
		}
	}
	return count
}

// replica is a host whose tree is just the position that it has applied.
type replica struct {
	*simloop.Node
	shard      *shard
	log        *Log
	applied    proof.Position
	term       uint64 // that it leads
	ineligible bool
	lagging    bool          // every entry seems premature to it
	idle       bool          // it reads nothing
	jobDelay   time.Duration // before each job is done
	copies     int           // of a peer's tree
}

const treeFile = "tree"

func (s *shard) addReplica(name string) *replica {
	r := &replica{shard: s}
	r.Node = s.AddStopped(name, r.boot)
	r.Restart()
	return r
}

// slowLoop gives a replica its jobDelay.
type slowLoop struct {
	loop.Loop
	r *replica
}

func (l slowLoop) Go(work, done func()) {
	if l.r.jobDelay == 0 {
		l.Loop.Go(work, done)
		return
	}
	l.After(l.r.jobDelay, func() { l.Loop.Go(work, done) })
}

func (r *replica) boot(env loop.Env) (_ loop.Handler, err error) {
	env.Loop, env.FS = slowLoop{env.Loop, r}, disk.Guard(env.FS, env.Log)
	r.applied, r.term = proof.Position{}, 0
	if b, err := disk.ReadFile(env.FS, treeFile); err == nil {
		r.applied = proof.Position{Term: binary.BigEndian.Uint64(b), Index: binary.BigEndian.Uint64(b[8:])}
	}
	config := r.shard.config
	config.Vetter = r
	r.log, err = Open(env, config, r)
	if err != nil {
		return nil, err
	}
	r.log.Restore(r.applied)
	r.log.SetEligible(!r.ineligible)
	loop.Every(env, 100*time.Millisecond, r.Marked)
	loop.Every(env, time.Second, func() {
		if !r.log.Fit() {
			r.yield()
		}
	})
	return simloop.HandlerFunc(func(from roster.Node, m any) { r.log.Handle(from, m) }), nil
}

// yield passes the lead to any peer that is fit, as a host's policy would.
func (r *replica) yield() {
	var fit []int
	for _, peer := range r.shard.replicas {
		if peer != r && peer.Up() && peer.log.Fit() {
			fit = append(fit, peer.log.self)
		}
	}
	r.log.Yield(fit...)
}

func (r *replica) Marked() {
	for !r.idle && r.applied.Index < r.log.Marked().Index {
		entries, err := r.log.Read(r.applied.Index, r.log.Marked().Index)
		switch {
		case errors.Is(err, ErrCompacted):
			r.Behind(proof.Position{Index: r.log.First() - 1})
		case errors.Is(err, disk.ErrCorrupt):
			return
		case err != nil || len(entries) == 0:
			r.shard.t.Fatalf("%s read %d entries after %v: %v", r.Name, len(entries), r.applied, err)
		}
		for _, e := range entries {
			r.shard.check(r, e)
			r.applied = e.Position
		}
	}
}

func (s *shard) check(r *replica, e Entry) {
	if e.Index == uint64(len(s.truth))+1 {
		if s.noted(e.Position) < proof.Quorum {
			s.t.Fatalf("%s read %v, which five certifiers have not noted", r.Name, e.Position)
		}
		s.truth = append(s.truth, e)
	}
	if want := s.truth[e.Index-1]; e.Index != r.applied.Index+1 || e.Position != want.Position || !bytes.Equal(e.Data, want.Data) {
		s.t.Fatalf("after %v, %s read %v %.20q, but %v %.20q was marked", r.applied, r.Name, e.Position, e.Data, want.Position, want.Data)
	}
}

func (r *replica) Leading(term uint64) {
	s := r.shard
	if r.term != 0 || s.leaders[term] || r.log.Marked().Term != term || r.log.Claim().Term != term {
		s.t.Fatalf("%s leads term %d while leading %d, a second time, or unmarked at %v", r.Name, term, r.term, r.log.Marked())
	}
	r.term, s.leaders[term] = term, true
}

// Vet refuses what says that it is false.
func (r *replica) Vet(data []byte) error {
	if bytes.HasPrefix(data, []byte("false")) {
		return errors.New("it says so")
	}
	return nil
}

func (r *replica) Premature([]byte) bool { return r.lagging }

func (r *replica) Following() {
	if r.term == 0 {
		r.shard.t.Fatalf("%s follows without having led", r.Name)
	}
	r.term = 0
}

func (r *replica) Behind(need proof.Position) {
	if need.Index > uint64(len(r.shard.truth)) {
		r.shard.t.Fatalf("%s is sent for a tree at %v, which nobody has applied", r.Name, need)
	}
	if need.Index > r.applied.Index {
		r.applied = r.shard.truth[need.Index-1].Position
		r.copies++
	}
	if r.syncTree() {
		r.log.Restore(r.applied)
	}
}

func (r *replica) syncTree() bool {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.applied.Term), r.applied.Index)
	return disk.WriteFile(r.Disk, treeFile, b) == nil
}

func (r *replica) compact() {
	if r.Up() && r.syncTree() {
		r.log.Compact(r.applied)
	}
}

// restore restarts the replica on a copy of backup.
func (r *replica) restore(backup *disk.Mem) {
	r.Kill()
	r.Disk = backup.Clone()
	r.Restart()
}

// damage flips a bit in every stored copy of data.
func (r *replica) damage(data []byte) {
	flipped := false
	for _, name := range r.Disk.Files() {
		if !strings.HasSuffix(name, ".seg") {
			continue
		}
		f, err := r.Disk.Open(name)
		r.shard.must(err)
		stored, err := disk.ReadAll(f)
		r.shard.must(errors.Join(err, f.Close()))
		if at := bytes.Index(stored, data); at >= 0 {
			r.shard.must(r.Disk.FlipBit(name, int64(at)*8))
			flipped = true
		}
	}
	if !flipped {
		r.shard.t.Fatalf("%s does not store %q", r.Name, data)
	}
}

func (s *shard) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// await runs the world until done, for up to limit of simulated time.
func (s *shard) await(what string, limit time.Duration, done func() bool) {
	s.t.Helper()
	if !s.RunUntil(limit, done) {
		s.t.Fatalf("%s: not within %v\n%s", what, limit, s.describe())
	}
}

// never runs the world for a while, during which bad must stay false.
func (s *shard) never(what string, bad func() bool) {
	s.t.Helper()
	if s.RunUntil(10*time.Second, bad) {
		s.t.Fatalf("%s\n%s", what, s.describe())
	}
}

func (s *shard) describe() string {
	var b strings.Builder
	for _, r := range s.replicas {
		l := r.log
		fmt.Fprintf(&b, "%s up=%v err=%v term=%d leader=%d base=%v marked=%v last=%v applied=%v trouble=%v\n",
			r.Name, r.Up(), r.Err, l.wal.Term(), l.leader, l.wal.Base(), l.Marked(), l.wal.Last(), r.applied, l.Trouble())
	}
	return b.String()
}

// leader is the running replica that leads the highest term, or nil.
func (s *shard) leader() (leader *replica) {
	for _, r := range s.replicas {
		if r.Up() && r.term != 0 && (leader == nil || r.term > leader.term) {
			leader = r
		}
	}
	return leader
}

func (s *shard) awaitLeader() *replica {
	s.t.Helper()
	s.await("a leader", 10*time.Second, func() bool { return s.leader() != nil })
	return s.leader()
}

// propose offers r a new entry, and returns it with a zero position if it was refused.
func (s *shard) propose(r *replica) Entry {
	s.proposed++
	data := fmt.Appendf(nil, "<entry %d>", s.proposed)
	data = append(data, make([]byte, s.Rand().IntN(3)*3000)...)
	p, _ := r.log.Propose(data)
	return Entry{p, data}
}

func (s *shard) marked(e Entry) bool {
	return e.Index > 0 && e.Index <= uint64(len(s.truth)) && s.truth[e.Index-1].Position == e.Position && bytes.Equal(s.truth[e.Index-1].Data, e.Data)
}

// commit gets n entries marked, one at a time, and returns the last.
func (s *shard) commit(n int) (e Entry) {
	s.t.Helper()
	for range n {
		e = s.propose(s.awaitLeader())
		s.await("a mark", 5*time.Second, func() bool { return s.marked(e) })
	}
	return e
}

// converge waits for every running replica to have applied all that was ever marked.
func (s *shard) converge() {
	s.t.Helper()
	s.await("convergence", 20*time.Second, func() bool {
		for _, r := range s.replicas {
			if r.Up() && (r.applied.Index != uint64(len(s.truth)) || !r.log.CaughtUp()) {
				return false
			}
		}
		return true
	})
}

// settled returns a three-replica shard in which a leads, and all hold a few entries.
func settled(t *testing.T) (s *shard, a, b, c *replica) {
	s = newShard(t, 1, 3)
	s.commit(3)
	s.converge()
	s.Run(100 * time.Millisecond)
	if s.leader() != s.replicas[0] {
		t.Fatalf("the preferred replica does not lead\n%s", s.describe())
	}
	return s, s.replicas[0], s.replicas[1], s.replicas[2]
}

// sever cuts r off from the other replicas, but not from the certifiers.
func (s *shard) sever(r *replica) {
	for _, other := range s.replicas {
		s.Cut(r.Name, other.Name)
		s.Cut(other.Name, r.Name)
	}
}
