package shardlog

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Every replica has a different entry damaged, so no log is whole, but every entry survives.
func TestDamageIsRepairedFromPeers(t *testing.T) {
	s, _, _, _ := settled(t)
	var victims []Entry
	for range s.replicas {
		victims = append(victims, s.commit(3))
	}
	s.commit(3)
	s.Run(time.Second)
	for i, r := range s.replicas {
		r.Kill()
		r.damage(victims[i].Data[:10])
	}
	for _, r := range s.replicas {
		r.Restart()
	}
	s.commit(1)
	s.converge()
	s.Run(time.Second)
	for _, r := range s.replicas { // the repair is on disk: each can now read it all alone
		r.Crash()
		s.Isolate(r.Name)
		r.Restart()
		s.await("a replay", time.Second, func() bool { return r.applied.Index >= victims[2].Index })
		if r.copies > 0 {
			t.Fatalf("%s copied a tree", r.Name)
		}
	}
}

func TestALeaderRepairsWhatAFollowerNeeds(t *testing.T) {
	s, a, _, c := settled(t)
	c.Kill()
	e := s.commit(1)
	s.commit(20) // it leaves the cache
	a.damage(e.Data[:10])
	c.Restart()
	s.converge()
}

func TestDamageWithNoOtherCopy(t *testing.T) {
	damaged := func(t *testing.T, beforeRestart func(*replica)) (*shard, *replica, Entry) {
		s := newShard(t, 1, 1)
		a := s.replicas[0]
		e := s.commit(2)
		s.commit(2)
		beforeRestart(a)
		a.Kill()
		a.damage(e.Data[:9])
		a.Restart()
		return s, a, e
	}
	t.Run("that the tree needs", func(t *testing.T) {
		s, a, e := damaged(t, func(*replica) {})
		s.await("the loss to be reported", time.Second, func() bool { return errors.Is(a.log.Trouble(), ErrLost) })
		s.never("the shard went on", func() bool { return a.term != 0 || a.applied.Index >= e.Index })
	})
	t.Run("that the tree has", func(t *testing.T) {
		s, a, e := damaged(t, (*replica).compact)
		if _, err := a.log.Read(e.Index-1, e.Index); !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("read: %v", err)
		}
		s.await("the entry to be dropped", time.Second, func() bool { return a.log.First() == e.Index+1 })
		s.commit(1)
	})
}

// a alone ever stored an entry, and cannot read it. Its longer log must not wedge the shard.
func TestAnUnmarkedDamagedEntryIsForgotten(t *testing.T) {
	s, a, b, c := settled(t)
	b.ineligible, c.ineligible = true, true
	b.Kill()
	c.Kill()
	e := s.propose(a)
	s.Run(50 * time.Millisecond)
	s.propose(a)
	s.Run(50 * time.Millisecond)
	a.Kill()
	a.damage(e.Data[:9])
	for _, r := range s.replicas {
		r.Restart()
	}
	s.commit(1)
	s.converge()
}

func TestDataDamagedInFlightIsNotStored(t *testing.T) {
	s, _, _, _ := settled(t)
	s.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*Append); ok && len(m.Data) > 0 && s.Chance(0.3) {
			m = p.Clone().(*Append)
			m.Data[0] ^= 1
			p.Message = m
		}
	}
	s.commit(20)
	s.converge()
}

func TestFullDisksLoseNothingAndResume(t *testing.T) {
	s, a, _, _ := settled(t)
	for _, r := range s.replicas {
		r.Disk.SetFull(true)
	}
	var proposed []Entry
	for e := s.propose(a); e.Index != 0; e = s.propose(a) {
		proposed = append(proposed, e)
		s.Run(5 * time.Millisecond)
	}
	s.Run(5 * time.Second)
	if last := proposed[len(proposed)-1]; s.marked(last) || !errors.Is(a.log.Trouble(), ErrDiskShort) {
		t.Fatalf("marked %v, trouble %v", s.marked(last), a.log.Trouble())
	}
	s.replicas[1].Restart() // a replica also starts on a full disk
	for _, r := range s.replicas {
		r.Disk.SetFull(false)
	}
	s.await("every proposal", 5*time.Second, func() bool { return s.marked(proposed[len(proposed)-1]) && a.log.Trouble() == nil })
	s.converge()
	s.must(s.Err())
}

func TestALeaderOnAFullDiskYields(t *testing.T) {
	s, a, _, _ := settled(t)
	a.Disk.SetFull(true)
	for s.propose(a).Index != 0 {
		s.Run(5 * time.Millisecond)
	}
	s.await("another leader", 5*time.Second, func() bool { return s.leader() != nil && s.leader() != a })
	s.commit(1)
}

func TestAFailedSyncStopsTheNodeUnacknowledged(t *testing.T) {
	for _, cause := range []error{disk.ErrInjected, disk.ErrFull} {
		s, a, b, c := settled(t)
		c.Kill()
		b.Disk.SetHook(func(op disk.Op, _ string) error {
			if op == disk.OpSync {
				return cause
			}
			return nil
		})
		e := s.propose(a)
		s.never("an entry on one disk was marked", func() bool { return s.marked(e) })
		if b.Up() || b.Err == nil {
			t.Fatalf("b carries on after %v", cause)
		}
		b.Disk.SetHook(nil)
		b.Restart()
		s.commit(1)
	}
}

// The only follower loses power the moment each entry is marked, and the leader's disk is then destroyed.
func TestAMarkedEntryIsOnAFollowersDisk(t *testing.T) {
	for seed := range uint64(20) {
		s := newShard(t, seed, 3)
		a, b, c := s.replicas[0], s.replicas[1], s.replicas[2]
		c.Kill()
		s.commit(1)
		s.Latency, s.JobTime = simloop.Span{}, simloop.Span{Max: 20 * time.Millisecond}
		e := s.propose(a)
		s.await("Raft's commit", time.Second, func() bool { return a.log.commit == e.Index })
		a.Crash()
		b.Crash()
		for _, r := range []*replica{a, b} {
			r.Restart()
			if !r.log.wal.Contains(e.Position) {
				t.Fatalf("seed %d: %s acknowledged an entry that it had not synced", seed, r.Name)
			}
		}
	}
}

func TestTheLogIsTrimmedOnlyBehindTheTreeAndItsTail(t *testing.T) {
	s, a, _, _ := settled(t)
	s.commit(50)
	if a.log.First() != 1 {
		t.Fatal("trimmed with no synced tree")
	}
	cut := a.applied
	a.compact()
	if first := a.log.First(); first == 1 || a.log.wal.BytesAfter(first-1) < tiny.TailBytes {
		t.Fatalf("kept %d bytes from index %d", a.log.wal.BytesAfter(0), first)
	}
	s.commit(50)
	a.Disk.SetFree(shortBytes - 1)
	s.Run(2 * time.Second)
	a.Crash()
	a.Restart()
	if first := a.log.First(); first > cut.Index+1 || first+8 < cut.Index {
		t.Fatalf("on a short disk the log starts at %d, with the tree at %d", first, cut.Index)
	}
}

func TestACertifiedCutIsReadableWithNoLeader(t *testing.T) {
	s, a, _, _ := settled(t)
	cut := a.log.Marked()
	s.Isolate(a.Name)
	a.Restart()
	a.log.NoteCertified(proof.Position{Term: cut.Term + 1, Index: cut.Index})
	if a.log.Marked() == cut {
		t.Fatal("a cut that the log does not hold marked it")
	}
	a.log.NoteCertified(cut)
	s.await("a replay", time.Second, func() bool { return a.applied == cut })
}

func TestProposalsAreBounded(t *testing.T) {
	s, a, b, _ := settled(t)
	for _, data := range [][]byte{nil, make([]byte, MaxEntry+1)} {
		if _, ok := a.log.Propose(data); ok {
			t.Fatalf("took %d bytes", len(data))
		}
	}
	if _, ok := b.log.Propose([]byte("x")); ok {
		t.Fatal("a follower took a proposal")
	}
	taken := 0
	for data := make([]byte, MaxEntry); taken <= maxUnmarked/MaxEntry; taken++ {
		if _, ok := a.log.Propose(data); !ok {
			break
		}
	}
	if taken != maxUnmarked/MaxEntry {
		t.Fatalf("took %d MiB with none marked", taken)
	}
	s.await("their marks", 5*time.Second, func() bool { return a.log.Marked() == a.log.wal.Last() })
}
