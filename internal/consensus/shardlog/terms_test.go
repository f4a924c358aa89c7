package shardlog

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// move gives r a new key and an empty disk, and returns its former key.
func (s *shard) move(r *replica) ed25519.PrivateKey {
	former := r.Key
	r.Kill()
	r.Key = s.Rekey(r.Name)
	r.restore(disk.NewMem())
	return former
}

// misuse has the seats refuse every replica for ever, with claims by a key of replica 0.
func (s *shard) misuse(key ed25519.PrivateKey, seats ...int) {
	for _, r := range s.replicas {
		now := r.log.wal.Term()
		terms := []uint64{now, now + 1, now + 2, 1 << 20, 1 << 40, math.MaxUint64 - 1, math.MaxUint64}
		claim := fence.SignClaim(s.Network.ID, key, 0, terms[s.Rand().IntN(len(terms))], 0, 1)
		for _, seat := range seats {
			if liar := s.certifiers[seat]; liar.Up() {
				liar.Env.Send(r.Name, &fence.Refused{By: claim})
			}
		}
	}
	s.After(20*time.Millisecond, func() { s.misuse(key, seats...) })
}

func (s *shard) restartAll() {
	for _, n := range s.Nodes() {
		n.Restart()
	}
}

func TestAFormerKeyDeposesNobodyAndRaisesNoTerm(t *testing.T) {
	s, a, _, _ := settled(t)
	former := s.move(a)
	s.commit(1)
	leader, term := s.leader(), s.leader().term
	s.misuse(former, 0, 1)
	s.never("the leader was deposed", func() bool { return leader.term != term })
	for range 5 {
		s.leader().Restart()
		s.commit(1)
	}
	s.restartAll()
	s.commit(1)
	s.converge()
	if got := s.leader().term; got > term+12 {
		t.Fatalf("six elections went from term %d to %d", term, got)
	}
}

// One honest certifier granted a later term to a replica, which was then moved.
// With two others down, the shard needs that certifier.
func TestAShardGetsPastAFormerKeysRealClaim(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		s := newShard(t, 1, replicas)
		s.commit(1)
		r := s.replicas[replicas-1]
		r.Env.Send(s.certifiers[0].Name, &fence.Ask{Claim: fence.SignClaim(s.Network.ID, r.Key, 0, 9, uint8(replicas-1), 1)})
		s.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*fence.Refused) }
		s.Run(100 * time.Millisecond)
		r.Key = s.Rekey(r.Name)
		r.Restart()
		s.commit(1)
		s.Hook = nil
		s.certifiers[5].Crash()
		s.certifiers[6].Crash()
		s.await("a term above it", 10*time.Second, func() bool { return s.leader() != nil && s.leader().term > 9 })
		s.commit(1)
	}
}

// The former key really led the term, so no rule about terms could tell this mark from a true one.
func TestAFormerKeysInflatedMarkLosesNothing(t *testing.T) {
	s, a, b, c := settled(t)
	mark := fence.SignMark(s.Network.ID, a.Key, a.log.Claim(), 1<<60, proof.Hash{1})
	record := fence.Record{Claim: a.log.Claim(), Mark: mark}
	s.plant(s.certifiers[0], record)
	s.certifiers[5].Crash()
	s.certifiers[6].Crash()
	s.move(a)
	s.never("the log is reported lost", func() bool {
		return errors.Is(errors.Join(a.log.Trouble(), b.log.Trouble(), c.log.Trouble()), ErrLost)
	})
	s.certifiers[5].Restart()
	s.commit(1)
}

// plant restarts a certifier on a disk that holds just this record.
func (s *shard) plant(n *simloop.Node, record fence.Record) {
	const recordsSize = 4 + roster.MaxShards*184
	n.Kill()
	n.Disk = disk.NewMem()
	cell, _, err := disk.OpenCellOrReset(n.Disk, "fence", recordsSize, s.must)
	s.must(err)
	m := record.Mark
	stored := [][]any{{record.Claim, []any{m.Term, m.Index, m.Replica, m.Signature}}}
	s.must(errors.Join(cell.Store(wire.Pack(1, stored)), cell.Close()))
	n.Restart()
}

// plantNoted gives a seat the record that it would have after noting a mark.
func (s *shard) plantNoted(n *simloop.Node, record fence.Record) {
	n.Kill()
	cell, _, err := disk.OpenCellOrReset(n.Disk, fence.File, 0, s.must)
	s.must(err)
	record.Noted = record.Mark.Tip()
	s.must(errors.Join(cell.Store(wire.Pack(2, fence.Export{record})), cell.Close()))
	n.Restart()
}

// plantHeard has a seat store a mark that three peers show it.
func (s *shard) plantHeard(n *simloop.Node, record fence.Record) {
	for peer := range 3 {
		n.Handler.(certifier).Merge(peer, fence.Export{record})
	}
}

func TestAPresentKeyCannotUseUpTheTerms(t *testing.T) {
	ways := map[string]func(s *shard, from *replica, term uint64){
		"claim": func(s *shard, from *replica, term uint64) {
			loop.Broadcast(from.Env, s.Roster.Certifiers(), &fence.Ask{Claim: fence.SignClaim(s.Network.ID, from.Key, 0, term, 2, 1)})
		},
		"refusal": func(s *shard, from *replica, term uint64) {
			loop.Broadcast(s.certifiers[0].Env, s.Roster.Replicas(0), &fence.Refused{By: fence.SignClaim(s.Network.ID, from.Key, 0, term, 2, 1)})
		},
		"heartbeat": func(s *shard, from *replica, term uint64) {
			s.takeAsMandated(from, term)
			loop.Broadcast(from.Env, s.Roster.Replicas(0), &Signal{Type: pb.MsgHeartbeat, Term: term})
		},
		"append": func(s *shard, from *replica, term uint64) {
			s.takeAsMandated(from, term)
			loop.Broadcast(from.Env, s.Roster.Replicas(0), &Append{Term: term})
		},
	}
	for name, send := range ways {
		t.Run(name, func(t *testing.T) {
			s, a, b, c := settled(t)
			clock := func() uint64 { return uint64(c.Env.Now().UnixMilli()) }
			for _, term := range []uint64{clock(), 1 << 63, math.MaxUint64 - 2, math.MaxUint64 - 1, math.MaxUint64} {
				send(s, c, term)
				s.Run(3 * time.Second)
				s.commit(1)
			}
			// Empty disks follow the shard to a term this high.
			s.converge()
			b.restore(disk.NewMem())
			s.certifiers[0].Kill()
			s.certifiers[0].Disk = disk.NewMem()
			s.restartAll()
			s.certifiers[5].Crash()
			s.certifiers[6].Crash()
			s.commit(1)
			s.converge()
			if term := a.log.wal.Term(); term > clock() {
				t.Fatalf("term %d is past the clock", term)
			}
		})
	}
}

// With no ceiling, a claim to the last term but one left every node in the last, or just under it.
func TestAShardThatStoredTheLastTermResumes(t *testing.T) {
	s, a, b, c := settled(t)
	e := s.commit(1)
	s.converge()
	term := a.term
	record := fence.Record{
		Claim: fence.SignClaim(s.Network.ID, a.Key, 0, math.MaxUint64, 0, 1),
		Mark:  fence.SignMark(s.Network.ID, a.Key, a.log.Claim(), e.Index, proof.Hash{}),
	}
	s.storeTerm(a, math.MaxUint64)
	s.storeTerm(b, math.MaxUint64-1)
	c.Kill()
	for _, n := range s.certifiers {
		s.plant(n, record)
	}
	s.restartAll()
	s.commit(1)
	s.restartAll()
	s.commit(1)
	s.converge()
	if got := s.leader().term; !s.marked(e) || got <= term || got > 2000 {
		t.Fatalf("term %d after %d; the last entry is kept: %v", got, term, s.marked(e))
	}
}

// storeTerm stops r with a term on its disk.
func (s *shard) storeTerm(r *replica, term uint64) {
	s.Isolate(r.Name)
	r.log.SetEligible(false)
	r.log.wal.RaiseTerm(term)
	r.log.startJobs()
	s.await("a sync", time.Second, func() bool { return r.log.wal.Synced() == r.log.wal.Changes() })
	r.Kill()
	s.Heal()
}

// A log whose certified cut is in a huge term cannot go back, so it carries on from there.
func TestAShardPastTheCeilingCarriesOn(t *testing.T) {
	for _, term := range []uint64{1 << 45, 1 << 63} {
		t.Run(fmt.Sprint(term), func(t *testing.T) {
			s := newShard(t, 1, 3)
			a, cut := s.replicas[0], proof.Position{Term: term, Index: 1}
			claim := fence.SignClaim(s.Network.ID, a.Key, 0, term, 0, 1)
			for _, n := range s.certifiers {
				s.plant(n, fence.Record{Claim: claim, Mark: fence.SignMark(s.Network.ID, a.Key, claim, 1, proof.Hash{})})
			}
			s.truth = []Entry{{Position: cut}}
			for _, r := range s.replicas {
				r.Behind(cut)
			}
			for range 3 {
				s.restartAll()
				s.commit(1)
			}
			s.converge()
		})
	}
}

// A peer that sends nonsense can stall its shard, but no replica may panic or wrap its term.
func TestNoPeersMessagePanicsAReplica(t *testing.T) {
	for seed := range uint64(40) {
		s := newShard(t, seed, 3)
		s.commit(3)
		s.converge()
		for _, r := range s.replicas {
			r.idle = true // what they would read is no longer true
		}
		rng, from := s.Rand(), s.replicas[seed%3]
		near := func(n uint64) uint64 {
			return []uint64{0, 1, n - 1, n, n, n, n + 1, n + 1, 1 << 63, math.MaxUint64 - 1, math.MaxUint64}[rng.IntN(11)]
		}
		s.Hook = func(p *simloop.Packet) {
			if m, ok := p.Message.(*Signal); ok && m.Type == pb.MsgSnap {
				p.Drop = m.Index > uint64(len(s.truth)) // the test's host cannot wait for a tree that is not there
			}
		}
		for range 300 {
			to := s.replicas[rng.IntN(3)]
			term, last := to.log.wal.Term(), to.log.wal.Last()
			said := near(term)
			var m any = &Append{Term: said, AfterTerm: near(last.Term), After: near(last.Index), Mark: near(last.Index), EntryTerm: near(term)}
			if s.Chance(0.7) {
				signal := &Signal{
					Type: pb.MessageType(rng.IntN(25)), Term: near(term), LogTerm: near(last.Term), Index: near(last.Index),
					Hint: near(last.Index), Mark: near(last.Index), Reject: s.Chance(0.5),
				}
				m, said = signal, signal.Term
			}
			s.takeAsMandated(from, said)
			from.Env.Send(to.Name, m)
			s.Run(20 * time.Millisecond)
			if now := to.log.wal.Term(); now < term || now > 1<<20 || s.Err() != nil {
				t.Fatalf("seed %d: %+v took %s from term %d to %d: %v", seed, m, to.Name, term, now, s.Err())
			}
		}
	}
}

// The refusals stand for a former key's, at replicas that have not yet heard of the move.
// Were they followed up to the clock, a certifier whose clock is slow could grant no term.
func TestLiarsCannotMakeTheShardDependOnClocks(t *testing.T) {
	s, a, _, c := settled(t)
	s.certifiers[2].ClockOffset = -time.Hour
	claim := fence.SignClaim(s.Network.ID, c.Key, 0, uint64(a.Env.Now().UnixMilli()), 2, 1)
	for range 20 {
		for _, liar := range s.certifiers[:2] {
			loop.Broadcast(liar.Env, s.Roster.Replicas(0), &fence.Refused{By: claim})
		}
		s.Run(100 * time.Millisecond)
	}
	s.certifiers[0].Crash()
	s.certifiers[1].Crash()
	s.leader().Restart()
	s.commit(1)
}
