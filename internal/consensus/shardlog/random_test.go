package shardlog

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/test/quick"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomFaults")
	seeds     = flag.Uint64("seeds", 60, "how many seeds TestRandomFaults runs")
)

// TestRandomFaults runs a shard under load through a seeded storm, in which the
// shard's own checks must hold, then heals it, and it must carry on.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+quick.AtMost(10, *seeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStorm(t, seed)
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(4) {
		if a, b := runStorm(t, seed), runStorm(t, seed); a != b {
			t.Errorf("seed %d gave traces %x and %x", seed, a, b)
		}
	}
}

// storm is the faults of one run.
type storm struct {
	*shard
	backups [][]*disk.Mem // by replica
	paused  []*simloop.Node
	calm    bool
	// reckless storms may destroy the last copy of a marked entry, so they test only safety.
	reckless bool
}

func runStorm(t *testing.T, seed uint64) (trace uint64) {
	s := &storm{shard: newShard(t, seed, []int{3, 3, 5, 1}[seed%4]), reckless: seed%5 == 4}
	s.backups = make([][]*disk.Mem, len(s.replicas))
	liars := s.Rand().Perm(roster.Seats)[:s.Rand().IntN(3)]
	for _, seat := range liars {
		s.certifiers[seat].Boot = bootLiar
		s.certifiers[seat].Restart()
	}
	if seed%3 == 0 {
		s.misuse(s.move(s.replicas[0]), liars...)
	}
	s.load()
	for range 40 {
		s.fault()
		s.Run(s.Draw(simloop.Span{Max: []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, time.Second}[s.Rand().IntN(3)]}))
	}
	s.heal()
	if s.reckless {
		s.Run(5 * time.Second)
		return s.Trace()
	}
	target := len(s.truth) + 20
	s.await("progress after healing", 15*time.Second, func() bool { return len(s.truth) >= target })
	s.calm = true
	s.converge()
	s.must(s.Err())
	return s.Trace()
}

// load proposes to every replica that thinks it leads.
func (s *storm) load() {
	for _, r := range s.replicas {
		if r.Up() && r.term != 0 && !slices.Contains(s.paused, r.Node) {
			for range 1 + s.Rand().IntN(3) {
				s.propose(r)
			}
		}
	}
	if !s.calm {
		s.After(s.Draw(simloop.Span{Max: 80 * time.Millisecond}), s.load)
	}
}

func (s *storm) fault() {
	rng := s.Rand()
	i := rng.IntN(len(s.replicas))
	if leader := s.leader(); leader != nil && s.Chance(0.3) {
		i = slices.Index(s.replicas, leader)
	}
	r, certifier := s.replicas[i], s.certifiers[rng.IntN(roster.Seats)]
	running := r.Up() && !slices.Contains(s.paused, r.Node)
	switch rng.IntN(20) {
	case 0:
		s.stop(r.Node, r.Crash)
	case 1:
		s.stop(r.Node, r.Kill)
	case 2:
		s.stop(certifier, certifier.Crash)
	case 3:
		s.Isolate(r.Name)
	case 4:
		s.Cut(r.Name, s.replicas[rng.IntN(len(s.replicas))].Name)
		s.Cut(r.Name, certifier.Name)
	case 5:
		s.sever(r)
	case 6, 7, 8:
		s.heal()
	case 9:
		s.unreliable()
	case 10, 11:
		s.backups[i] = append(s.backups[i], r.Disk.Clone())
	case 12, 13:
		s.rollBack(i)
	case 14:
		s.flip(r)
	case 15:
		for _, r := range s.replicas {
			if !slices.Contains(s.paused, r.Node) && s.Chance(0.7) {
				r.compact()
			}
		}
	case 16:
		r.Disk.SetFull(true)
	case 17:
		if running {
			r.Pause()
			s.paused = append(s.paused, r.Node)
		}
	case 18:
		if running {
			r.log.Yield(r.log.peers()...) // fit or not, as a host may be out of date
		}
	case 19:
		for _, n := range s.Nodes() {
			n.Crash()
		}
		s.heal()
	}
}

// stop stops a node, and half the time starts it again at once.
func (s *storm) stop(n *simloop.Node, how func()) {
	how()
	s.paused = slices.DeleteFunc(s.paused, func(p *simloop.Node) bool { return p == n })
	if s.Chance(0.5) {
		n.Restart()
	}
}

func (s *storm) unreliable() {
	loss, late := s.Rand().Float64()*0.2, s.Rand().Float64()*0.2
	s.Hook = func(p *simloop.Packet) {
		p.Drop = s.Chance(loss)
		if s.Chance(late) {
			p.Delay, p.Duplicates = s.Draw(simloop.Span{Max: 800 * time.Millisecond}), s.Rand().IntN(2)
		}
	}
}

func (s *storm) heal() {
	s.Heal()
	s.Hook = nil
	for _, n := range s.paused {
		n.Resume()
	}
	s.paused = nil
	for _, n := range s.Nodes() {
		n.Disk.SetFull(false)
		if !n.Up() {
			n.Restart()
		}
	}
}

// expendable reports whether a peer's disk has, undamaged, a log that reaches
// as far as r's. One copy of each marked entry then survives r's disk.
func (s *storm) expendable(r *replica) bool {
	return s.reckless || slices.ContainsFunc(s.replicas, func(peer *replica) bool {
		w := peer.log.wal
		if peer == r || !peer.Up() || w.Synced() != w.Changes() || w.Last().Compare(r.log.wal.Last()) < 0 {
			return false
		}
		for after := w.Base().Index; after < w.Last().Index; {
			entries, err := w.Read(after, w.Last().Index, maxRead)
			if err != nil {
				return false
			}
			after += uint64(len(entries))
		}
		return !s.flipped(peer)
	})
}

// flippedFile is left on a damaged disk, since damage may hide behind the cache.
const flippedFile = "flipped"

func (s *storm) flipped(r *replica) bool { return slices.Contains(r.Disk.Files(), flippedFile) }

func (s *storm) rollBack(i int) {
	r := s.replicas[i]
	if !s.expendable(r) {
		return
	}
	old := disk.NewMem()
	if n := len(s.backups[i]); n > 0 && s.Chance(0.8) {
		old = s.backups[i][s.Rand().IntN(n)].Clone()
	}
	s.stop(r.Node, r.Kill)
	r.restore(old)
}

func (s *storm) flip(r *replica) {
	files := slices.DeleteFunc(r.Disk.Files(), func(name string) bool { return !strings.HasPrefix(name, Dir) })
	if len(files) == 0 || !s.expendable(r) || disk.WriteFile(r.Disk, flippedFile, nil) != nil {
		return
	}
	for range 10 {
		r.Disk.FlipRandomBit(files[s.Rand().IntN(len(files))], s.Rand())
	}
}

// bootLiar starts a certifier that grants and notes everything with an empty
// memory, and also refuses with every claim it has seen and some it made up.
func bootLiar(env loop.Env) (loop.Handler, error) {
	var seen []fence.Claim
	return simloop.HandlerFunc(func(from roster.Node, m any) {
		switch m := m.(type) {
		case *fence.Ask:
			seen = append(seen, m.Claim)
			forgetful := env
			forgetful.FS = disk.NewMem()
			if honest, err := bootCertifier(forgetful); err == nil {
				honest.Handle(from, m)
			}
		case *fence.Note:
			self, _ := env.Roster().Node(env.Name)
			env.Send(from.Name, shardtest.Assent(env.Network.ID, env.Key, self.Index, m, 0))
		case *fence.Ping:
			env.Send(from.Name, &fence.Pong{Nonce: m.Nonce})
		}
		if len(seen) > 0 && env.Rand().IntN(8) == 0 {
			by := seen[env.Rand().IntN(len(seen))]
			by.Term += env.Rand().Uint64N(2) * 1000
			env.Send(from.Name, &fence.Refused{By: by})
		}
	}), nil
}
