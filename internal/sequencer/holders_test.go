package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

// hideRound has the next round certified by the liars and seats 0, 1 and 2, and shown to no node. Then 2 goes back to a backup,
// and no seat in reach admits to the lock. The test has seen the round, so any rival of it fails the test.
func (n *net) hideRound(writes func(to string) bool) {
	var hidden *ballot.Prepared
	n.Run(100 * ms)
	backups := map[int]*disk.Mem{}
	for _, seat := range []int{2, 5, 6} { // the liars lie by forgetting, too
		backups[seat] = n.certifier(seat).Disk.Clone()
	}
	n.Isolate(n.certifier(3).Name, n.certifier(4).Name)
	for end := n.Elapsed() + time.Minute; !slices.Equal(n.sequencer.attempt.holders[0], n.sequencer.candidate.all()); {
		if n.Elapsed() > end {
			n.t.Fatal("the record does not move")
		}
		n.hook = drop[ballot.CommitVote] // and their record moves meanwhile
		untilSent[ballot.CommitVote](n)
	}
	n.hook = func(p *simloop.Packet) {
		drop[wire.Certified](p)
		if m, ok := p.Message.(*Write); ok {
			hidden, p.Drop = m.Record.Prepared, !writes(p.To.Name)
		}
	}
	if !n.RunUntil(3*time.Second, func() bool { return hidden != nil && n.round() == hidden.Block.Header.Round }) {
		n.t.Fatal("the script is wrong: no round is certified")
	}
	n.hook, n.hidden, n.lag = nil, 1, func() int { return 1 }
	n.leader.Kill()
	n.Heal()
	n.Isolate(n.certifier(0).Name, n.certifier(1).Name)
	for _, seat := range []int{2, 5, 6} {
		n.certifier(seat).Crash()
		n.certifier(seat).Disk = backups[seat]
	}
	for _, seat := range []int{2, 5, 6} {
		n.certifier(seat).Restart()
	}
}

func (n *net) wipe(name string) {
	n.Node(name).Crash()
	n.Node(name).Disk = disk.NewMem()
	n.Node(name).Restart()
}

func TestTheRecordStopsTwoLiarsAndARestoredCertifierFromForking(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hideRound(func(to string) bool { return to != "aggregator-0-2" }) // which comes next
	n.elect()
	if lock := untilSent[ballot.Promised](n).Lock; lock.Block.Header.Round != 2 {
		t.Fatalf("the script is wrong: a certifier is locked on round %d", lock.Block.Header.Round)
	}
	n.wantRounds(2, 2*time.Second)
}

// The successor still takes the first three replicas for the candidates. They saw the record's move begin, and nothing after it.
func TestASuccessorFollowsTheRecordToOtherHolders(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	for _, newcomer := range append(n.Grow(0), n.Grow(0)...) {
		n.Add(newcomer.Name, n.boot(n.shards[0]))
		for _, seat := range n.Roster.Certifiers() { // as they answer every replica
			n.candidates[newcomer.Name].Handle(seat, new(wire.Echo))
		}
	}
	isNew := func(name string) bool { return name > "aggregator-0-2" }
	n.hideRound(isNew)
	successor := n.candidates["aggregator-0-2"]
	n.hook = func(p *simloop.Packet) {
		if _, found := p.Message.(*Found); found && isNew(p.From.Name) {
			p.Delay = 500 * ms
		}
		if s := successor.sequencer; s != nil && s.attempt != nil && s.attempt.guide.Prepared == nil {
			s.attempt.holders = ballot.Holders{successor.all()[:3]}
		}
	}
	n.elect()
	n.wantRounds(2, 5*time.Second)
}

func TestTheRecordDoesNotMoveToCandidatesThatHaveNotStarted(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Grow(0)
	n.wantRounds(4, 5*time.Second)
	n.Node("aggregator-0-0").Crash()
	n.elect()
	n.wantRounds(2, 2*time.Second)
}

func TestARecordThatAnEarlierReleaseLoggedStopsTheSameFork(t *testing.T) {
	n := newCommittee(t, 40, 1, Config{})
	n.Isolate(n.certifier(3).Name, n.certifier(4).Name)
	n.hook = drop[wire.Certified]
	n.elect()
	prepared := untilSent[ballot.Commit](n).Prepared
	n.wantRounds(1, time.Second)
	prepared.Endorsement, n.hidden = nil, 1
	n.logged = [][]byte{[]byte("nonsense"), wire.Pack(loggedVersion, logged{Prepared: &prepared})}

	n.leader.Kill()
	n.Heal()
	n.Isolate(n.certifier(0).Name, n.certifier(1).Name)
	for i, seat := range []int{2, 5, 6} {
		n.wipe(n.certifier(seat).Name)
		n.wipe(fmt.Sprint("aggregator-0-", i))
	}
	elected := n.Elapsed() + time.Second // shard 0 has no leader until then
	n.lag, n.hook = func() int { return 1 }, func(p *simloop.Packet) {
		if m, ok := p.Clone().(*Found); ok && n.Elapsed() < elected {
			p.Message, m.Logged = m, nil
		}
	}
	n.elect()
	n.wantRounds(2, 3*time.Second)
}

func TestOneHolderThatLiesEndsNoAttempt(t *testing.T) {
	n := newNet(t, 7, 1, Config{})
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*Written); ok && p.From.Name == "aggregator-0-0" {
			p.Message = &Outbid{Bid: m.Bid, By: m.Ballot}
		}
	}
	n.wantRounds(5, 4200*ms)
	if b := n.sequencer.ballot; b.Term != 1 || b.Attempt != 1 {
		t.Fatalf("it went on to %v", b)
	}
}

func TestLocksAreAskedForAtOnceAndCommitVotesAfterTheRecord(t *testing.T) {
	n := newNet(t, 7, 1, Config{})
	n.hook = func(p *simloop.Packet) {
		if p.To != n.leader {
			drop[Write](p)
		}
		if m, ok := p.Message.(*ballot.Commit); ok && len(m.Locked) > 0 {
			t.Fatal("commit votes are asked for, with the record on one holder of three")
		}
	}
	untilSent[ballot.LockVote](n)
	n.Run(time.Second)
	n.hook = nil
	n.wantRounds(1, 300*ms)
}
