package shardlog

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// forger is a replica that has been granted a term, and writes a follower's log as it likes.
type forger struct {
	*shard
	self    roster.Node
	term    uint64
	mandate *fence.Mandate
	victim  *replica
	last    wal.Entry // that it has sent
}

// The first leader has had three entries marked with the forger's help. The victim lacks them, and so do two of the forger's grants.
func newForger(t *testing.T) (f *forger, holder *replica, marked Entry) {
	s, holder, liar, victim := settled(t)
	s.sever(victim)
	s.Isolate("certifier-5", "certifier-6")
	marked = s.commit(3)
	holder.Kill()
	liar.Kill()
	s.Run(time.Second)
	s.Heal()

	f = &forger{shard: s, victim: victim}
	f.self, _ = s.Roster.Node(liar.Name)
	f.claim(marked.Term+2, func(g fence.Grant) bool { return g.Seat >= 2 })
	return f, holder, marked
}

// claim gets the forger a term, on five grants of its choice.
func (f *forger) claim(term uint64, chosen func(fence.Grant) bool) {
	s, liar := f.shard, f.Node(f.self.Name)
	f.term = term
	liar.Kill()
	var candidacy *fence.Candidacy
	liar.Boot = func(env loop.Env) (loop.Handler, error) {
		candidacy = fence.NewCandidacy(env, fence.SignClaim(s.Network.ID, env.Key, 0, f.term, uint8(f.self.Index), 1))
		return simloop.HandlerFunc(func(from roster.Node, m any) {
			if granted, is := m.(*fence.Granted); is {
				candidacy.Add(from, granted)
			}
		}), nil
	}
	liar.Restart()
	candidacy.Ask()
	s.Run(100 * time.Millisecond)
	f.mandate = candidacy.Mandate(chosen)
}

// address shows the mandate to a follower, whose log it will go on with after an index.
func (f *forger) address(victim *replica, after uint64) {
	at, _ := victim.log.wal.At(after)
	f.victim, f.last = victim, wal.Entry{Position: at, Link: victim.log.wal.Link(after)}
	victim.log.Handle(f.self, &Signal{Type: pb.MsgHeartbeat, Term: f.term, Mandate: f.mandate})
}

// forge sends entries of a term, up to an index, and calls each marked.
func (f *forger) forge(term, upTo uint64) {
	if f.last.Index == 0 {
		f.address(f.victim, f.victim.log.wal.Last().Index)
	}
	for f.last.Index < upTo {
		data := []byte("forged")
		e := wal.Entry{Position: proof.Position{Term: term, Index: f.last.Index + 1}, Data: data}.LinkedTo(f.last.Link)
		f.victim.log.Handle(f.self, &Append{
			Term: f.term, AfterTerm: f.last.Term, After: f.last.Index, Previous: e.Previous,
			EntryTerm: term, Mark: e.Index, Sum: disk.Checksum(0, data), Bulk: wire.Bulk{Data: data},
		})
		f.last = e
		f.Run(5 * time.Millisecond)
	}
}

// The shard's own checks fail the test if any replica reads a forged entry.
func TestALeaderCannotForgeWhatAnEarlierTermMarked(t *testing.T) {
	for name, lie := range map[string]func(f *forger, holder *replica, marked Entry){
		"other data at the true positions": func(f *forger, _ *replica, marked Entry) {
			f.forge(marked.Term, marked.Index)
			f.forge(f.term, marked.Index+1)
		},
		"with two grants made up": func(f *forger, _ *replica, marked Entry) {
			f.mandate.Grants[0].Noted, f.mandate.Grants[1].Noted = new(fence.Tip), new(fence.Tip)
			f.forge(f.term, marked.Index+1)
		},
		"a term in between":     func(f *forger, _ *replica, marked Entry) { f.forge(marked.Term+1, marked.Index+1) },
		"its own term too soon": func(f *forger, _ *replica, marked Entry) { f.forge(f.term, marked.Index+1) },
		"short of the mark, and called marked in every way": func(f *forger, _ *replica, marked Entry) {
			f.forge(marked.Term, marked.Index-1)
			f.victim.log.Handle(f.self, &fence.Proof{Term: f.term, Notes: slices.Repeat([]fence.SeatNote{{Index: f.last.Index}}, proof.Quorum)})
			f.victim.log.Handle(f.self, &Signal{Type: pb.MsgSnap, Term: f.term, LogTerm: f.last.Term, Index: f.last.Index})
		},
		"past the mark, on the way to a later one that one seat has": func(f *forger, _ *replica, marked Entry) {
			key, network := f.Node(f.self.Name).Key, f.Network.ID
			claim := f.mandate.Claim
			f.plantNoted(f.certifiers[2], fence.Record{Claim: claim, Mark: fence.SignMark(network, key, claim, 1000, proof.Hash{1})})
			f.claim(f.term+1, func(g fence.Grant) bool { return g.Seat >= 2 })
			if f.forge(claim.Term, marked.Index-1); f.victim.log.wal.Last().Term != claim.Term {
				f.t.Fatal("the follower takes nothing on the way to that mark")
			}
			f.claim(f.term+1, func(g fence.Grant) bool { return g.Seat != 2 })
			f.address(f.victim, marked.Index-1)
			f.forge(f.term, marked.Index+1)
		},
		"over the holder's entries": func(f *forger, holder *replica, marked Entry) {
			holder.Restart() // it does not know yet that the last is marked
			f.address(holder, marked.Index-1)
			f.forge(f.term, marked.Index)
		},
		"a false link after the holder's entries": func(f *forger, holder *replica, marked Entry) {
			holder.Restart()
			f.address(holder, marked.Index)
			f.last.Link[0]++
			f.forge(f.term, marked.Index+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, holder, marked := newForger(t)
			f.Hook = func(p *simloop.Packet) {
				if s, is := p.Message.(*Signal); is && s.Ack != nil && s.Term == f.term {
					t.Fatalf("%s acknowledges entry %d of the forger's term", p.From.Name, s.Index)
				}
			}
			lie(f, holder, marked)
			f.Run(100 * time.Millisecond)
			f.Node(f.self.Name).Kill()
			if !holder.Up() {
				holder.Restart()
			}
			f.commit(1)
			f.converge()
		})
	}
}

// replacedMark gives some seats the mark of an entry that every log has replaced with a later term's, which is not marked.
// That takes a follower that has gone back to an old disk. The other seats are down.
func replacedMark(t *testing.T, seats int) *shard {
	return spreadReplacedMark(t, seats, proof.Hash{1}, (*shard).plantNoted)
}

func spreadReplacedMark(t *testing.T, seats int, link proof.Hash, plant func(*shard, *simloop.Node, fence.Record)) *shard {
	s, a, _, _ := settled(t)
	claim, index := a.log.Claim(), a.log.wal.Last().Index+1
	s.Hook = dropNotes
	s.restartAll()
	s.Run(2 * time.Second)
	for _, n := range s.certifiers[:seats] {
		plant(s, n, fence.Record{Claim: claim, Mark: fence.SignMark(s.Network.ID, a.Key, claim, index, link)})
	}
	s.certifiers[5].Kill()
	s.certifiers[6].Kill()
	for _, r := range s.replicas {
		r.Kill()
	}
	s.Run(time.Second)
	s.Hook = nil
	for _, r := range s.replicas {
		r.Restart()
	}
	return s
}

func TestAMarkThatTwoSeatsNotedAndEveryLogReplacedStopsNoElection(t *testing.T) {
	s := replacedMark(t, 2)
	s.commit(1)
	s.converge()
}

// Every seat has noted the mark, and only the replica that was away has its entry. The others have a later term's,
// which is not marked, and which they cannot vouch for, as if an earlier release had stored it.
func TestTheHolderOfAMarkIsElectedOverLogsThatHavePassedIt(t *testing.T) {
	s, a, b, c := settled(t)
	backup, claim := b.Disk.Clone(), a.log.Claim()
	c.Kill()
	s.Hook = dropNotes
	e := s.propose(a)
	s.Run(100 * time.Millisecond)
	link := a.log.wal.Link(e.Index)
	a.Kill()
	b.restore(backup)
	c.Restart()
	s.await("a later term's entry", 5*time.Second, func() bool { return min(b.log.wal.Last().Term, c.log.wal.Last().Term) > e.Term })
	for _, r := range []*replica{b, c} {
		last := r.log.wal.Last()
		r.log.wal.Append(wal.Entry{Position: last}.LinkedTo(r.log.wal.Link(last.Index - 1)))
		r.log.startJobs()
	}
	s.Run(100 * time.Millisecond)
	b.Kill()
	c.Kill()
	record := fence.Record{Claim: claim, Mark: fence.SignMark(s.Network.ID, a.Key, claim, e.Index, link)}
	for _, n := range s.certifiers {
		s.plantNoted(n, record)
	}
	s.Run(100 * time.Millisecond)
	s.Hook = nil
	s.restartAll()
	s.commit(1)
	if !s.marked(e) {
		t.Fatal("the entry is gone")
	}
}

// Seats that lose their data can take the mark for their own, if a liar shows it beside those two.
func TestAMarkThatEveryLogReplacedStopsNoElectionThoughEverySeatHasIt(t *testing.T) {
	s := replacedMark(t, proof.Quorum)
	s.commit(1)
	s.converge()
}

// Each replica's last entries, and every mark, are as an earlier release left them. One replica lacks some.
func TestEntriesAndMarksWithoutLinksAreTakenUp(t *testing.T) {
	s := newShard(t, 1, 3)
	claim := fence.SignClaim(s.Network.ID, s.replicas[0].Key, 0, 1, 0, 1)
	for index, data := range [][]byte{nil, []byte("a"), []byte("b")} {
		e := wal.Entry{Position: proof.Position{Term: 1, Index: uint64(index) + 1}, Data: data, Sum: disk.Checksum(0, data)}
		s.truth = append(s.truth, Entry{e.Position, data})
		for _, r := range s.replicas[index:] {
			r.log.SetEligible(false)
			r.log.wal.Append(e)
			r.log.startJobs()
		}
	}
	s.Run(100 * time.Millisecond)
	for _, n := range s.certifiers {
		s.plant(n, fence.Record{Claim: claim, Mark: fence.SignMark(s.Network.ID, s.replicas[0].Key, claim, 3, proof.Hash{})})
	}
	s.restartAll()
	last := s.commit(1)
	s.converge()
	for _, r := range s.replicas {
		if link := r.log.wal.Link(last.Index); link.IsZero() || link != s.leader().log.wal.Link(last.Index) {
			t.Errorf("%s has the link %v", r.Name, link)
		}
	}
}
