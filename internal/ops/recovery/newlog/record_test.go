package newlog

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/proof"
)

// bareHost is a replica that only holds the sequencer's record.
type bareHost struct {
	sequencer.Host
	genesis chain.Block
}

func (h bareHost) Latest() chain.Round                      { return chain.Round{Block: h.genesis} }
func (h bareHost) Handovers() []proof.Handover              { return nil }
func (h bareHost) Logged() ([][]byte, bool)                 { return nil, false }
func (h bareHost) Fit() bool                                { return false }
func (h bareHost) OutOfRoom() bool                          { return false }
func (h bareHost) UsualDelay() (delay, doubt time.Duration) { return 0, 0 }
func (h bareHost) Delay() (delay, doubt time.Duration)      { return 0, 0 }

// hiding is a network of three shards that has lost the first. Round 1 was locked by seats 0 and 1, which lie, seat 2,
// which is now restored, and seats 5 and 6, which are down. Of all that answer, only the keeper has a trace of it.
// Seat 3 has locked nothing since the upgrade, and the liars show the same lock, so the record seems lost with shard 0.
type hiding struct {
	*rig
	hidden    chain.Block
	keeper    *simloop.Node
	restored  bool
	leaves    error // why the hidden round's cannot be found
	drops     func(*simloop.Packet) bool
	certified map[uint64]proof.Header
	done      bool
}

func newHiding(t *testing.T) *hiding { return newHidingOf(t, 3) }

func newHidingOf(t *testing.T, shards int) *hiding {
	h := &hiding{rig: newRigOf(t, shards), restored: true, certified: map[uint64]proof.Header{}}
	var holders []string
	for _, n := range h.Roster.Aggregators()[len(h.Roster.Replicas(0)):] {
		h.Add(n.Name, func(env loop.Env) (loop.Handler, error) {
			c := sequencer.NewCandidate(env, bareHost{genesis: h.Genesis}, sequencer.Config{})
			return simloop.HandlerFunc(func(from roster.Node, m any) { c.Handle(from, m) }), nil
		})
	}
	for _, n := range h.Roster.Candidates() {
		holders = append(holders, n.Name)
	}
	h.keeper, h.hidden = h.Node(holders[1]), h.Genesis.Child(h.Genesis.Header.Time+1, h.Genesis.Cut, h.Genesis.Roots, 0, nil)
	lost, epoch, first := h.AddStub(holders[0], nil), ballot.CurrentEpoch(h.Network, nil), proof.Ballot{Term: 1, Attempt: 1}
	prepared := ballot.Prepared{Ballot: first, Block: h.hidden, Votes: h.votes(epoch.PrepareStatement(first, h.hidden.Header))}
	commit := ballot.SignCommit(epoch, ballot.SignOpen(epoch, first, lost.Name, lost.Key), prepared, lost.Key, holders)
	lost.Env.Send(h.keeper.Name, &sequencer.Write{Bid: sequencer.Bid{Ballot: first}, Record: sequencer.Record{Prepared: &commit.Prepared, Serial: 1}})
	h.Run(time.Second)
	lost.Crash()
	h.onlyFive()
	h.Hook = h.tamper
	return h
}

func (h *hiding) tamper(p *simloop.Packet) {
	unsure := h.restored && p.From.Name == roster.CertifierName(2)
	switch m := p.Clone().(type) {
	case *certifier.Knowledge:
		if p.Message, m.Silent = m, m.Silent[:min(len(m.Silent), 1)]; strings.ContainsAny(p.From.Name, "013") {
			m.Lock = &ballot.Prepared{Endorsement: new(ballot.Endorsement)}
		}
	case *ballot.Promised:
		p.Message, m.Unsure = m, unsure
	case *ballot.LockVote:
		p.Message, m.Unsure = m, unsure
	case *wire.Certified:
		h.certified[m.Round.Header.Round] = m.Round.Header
	}
	p.Drop = h.drops != nil && h.drops(p)
}

// recover starts the recovery of shard 0, and gives it some time.
func (h *hiding) recover() {
	h.publish(h.plan())
	h.operator.Boot = func(env loop.Env) (loop.Handler, error) {
		return StartEnact(env, h.config(), func(b chain.Block) error {
			if b.Header == h.hidden.Header {
				return h.leaves
			}
			return nil
		}, func([]chain.Round) { h.done = true })
	}
	h.operator.Restart()
	h.RunUntil(time.Minute, func() bool { return h.done })
}

func (h *hiding) wantWaitFor(what string) {
	h.t.Helper()
	if first, found := h.certified[1]; found {
		h.t.Fatalf("round 1 is certified (as a fork: %v)", first != h.hidden.Header)
	}
	if !strings.Contains(h.waiting, what) {
		h.t.Fatalf("it is %s", h.waiting)
	}
}

func (h *hiding) wantEnd(onHidden bool) {
	h.t.Helper()
	if !h.RunUntil(time.Minute, func() bool { return h.done }) {
		h.t.Fatalf("it is still %s (%v)", h.waiting, h.operator.Err)
	}
	if got := h.certified[1] == h.hidden.Header; got != onHidden {
		h.t.Fatalf("round 1 is the recorded one: %v", got)
	}
}

func TestARecoveryBesideARestoredSeatReadsEveryCopyOfTheRecord(t *testing.T) {
	h := newHiding(t)
	h.keeper.Crash()
	h.recover()
	h.wantWaitFor(h.keeper.Name)
	h.keeper.Restart()
	h.wantEnd(true)
}

func TestOnlyFiveSureSeatsLetARecoveryPassOverTheRecord(t *testing.T) {
	h := newHiding(t)
	h.leaves = errors.New("no slice")
	h.recover()
	h.wantWaitFor("no slice")
	h.restored = false
	h.wantEnd(false)
}

func TestARecoveryOnFiveSureSeatsNeedsOneHolderOfItsRecord(t *testing.T) {
	h := newHiding(t)
	h.restored = false
	toOthers := func(p *simloop.Packet) bool { return strings.HasPrefix(p.To.Name, "aggregator") && p.To != h.keeper }
	h.drops = func(p *simloop.Packet) bool { _, writes := p.Message.(*sequencer.Write); return writes || toOthers(p) }
	h.recover()
	h.wantWaitFor(h.keeper.Name)
	h.drops = toOthers
	h.wantEnd(true)
}

func TestARecoveryKeepsNoRoundThatAHolderMakesUp(t *testing.T) {
	h := newHiding(t)
	h.restored = false
	forged := chain.Round{Block: h.Genesis.Child(h.Genesis.Header.Time+2, h.Genesis.Cut, h.Genesis.Roots, 0, nil)}
	h.drops = func(p *simloop.Packet) bool {
		if m, found := p.Clone().(*sequencer.Found); found && p.From != h.keeper {
			p.Message, m.Later = m, []chain.Round{forged}
		}
		return false
	}
	h.recover()
	j, err := openJournal(h.operator.Disk)
	if err != nil || !h.done || j.rounds[0].Header != h.certified[1] || j.rounds[0].Header == forged.Header {
		t.Fatalf("it is %s, and has stored a false round or none (%v)", h.waiting, err)
	}
}

func TestARecoveryWaitsForNoQueuedReplicaThatCanHaveNoRecord(t *testing.T) {
	h := newHidingOf(t, roster.MaxCandidates)
	h.Split(1, h.Genesis.Cut[1].Last)
	h.recover()
	h.wantEnd(true)
}
