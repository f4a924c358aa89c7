package newlog

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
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
	running   bool  // the holders have kept running, and so are sure
	leaves    error // why the hidden round's cannot be found
	drops     func(*simloop.Packet) bool
	certified map[uint64]proof.Header
	done      bool
}

// wipedHolder is the last of the quorum that had the record.
const wipedHolder = "aggregator-1-1"

func newHiding(t *testing.T) *hiding {
	h := &hiding{rig: newRigOf(t, 3), restored: true, certified: map[uint64]proof.Header{}}
	for _, n := range h.Roster.Aggregators()[len(h.Roster.Replicas(0)):] {
		h.Add(n.Name, func(env loop.Env) (loop.Handler, error) {
			c := sequencer.NewCandidate(env, bareHost{genesis: h.Genesis}, sequencer.Config{})
			return simloop.HandlerFunc(func(from roster.Node, m any) { c.Handle(from, m) }), nil
		})
	}
	holders := ballot.NewHolderSet(h.Roster.SequencingShards(nil))
	h.keeper, h.hidden = h.Node("aggregator-1-0"), h.Genesis.Child(h.Genesis.Header.Time+1, h.Genesis.Cut, h.Genesis.Roots, 0, nil)
	lost, epoch, first := h.AddStub("aggregator-0-0", nil), ballot.CurrentEpoch(h.Network, nil), proof.Ballot{Term: 1, Attempt: 1}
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
	case *sequencer.Found:
		p.Message, m.Sure = m, h.running && p.From.Name != wipedHolder
	case *sequencer.Written:
		p.Message, m.Sure = m, h.running && p.From.Name != wipedHolder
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

func TestARecoveryBesideARestoredSeatReadsTheRecord(t *testing.T) {
	h := newHiding(t)
	h.running = true
	h.Isolate(h.keeper.Name)
	h.recover()
	h.wantWaitFor(h.keeper.Name)
	h.Heal()
	h.wantEnd(true)
}

func TestARecoveryWithNoHolderLeftNeedsFiveSureSeats(t *testing.T) {
	h := &hiding{rig: newRig(t), restored: true, certified: map[uint64]proof.Header{}}
	h.onlyFive()
	told := false
	h.Hook, h.drops = h.tamper, func(p *simloop.Packet) bool {
		m, renews := p.Message.(*ballot.Renew)
		told = told || renews && len(m.Awaited) > 0 && p.To.Name == roster.CertifierName(2)
		return false
	}
	h.recover()
	h.wantWaitFor("start certifier-5, certifier-6")
	if h.wantWaitFor("--last-state` on certifier-2"); !told {
		t.Fatal("that seat does not know that it should ask for its operator's word")
	}
	h.restored = false
	h.wantEnd(false)
}

// The operator's roster may have gone back with theirs, and lack the only replicas that have a round.
func TestARecoveryNeedsTheWordBesideThreeUnsureSeatsThoughAllHaveAnswered(t *testing.T) {
	h := newHiding(t)
	h.Node(roster.CertifierName(5)).Restart()
	h.Node(roster.CertifierName(6)).Restart()
	h.Run(fence.Silence(h.Network.RoundLength))
	resumed, told := "", map[string]bool{}
	h.drops = func(p *simloop.Packet) bool {
		switch m := p.Clone().(type) {
		case *ballot.Promised:
			p.Message, m.Unsure = m, p.From.Name < roster.CertifierName(3) && p.From.Name != resumed
		case *ballot.Renew:
			told[p.To.Name] = told[p.To.Name] || slices.ContainsFunc(m.Awaited, func(name string) bool { return name != p.To.Name })
		}
		return false
	}
	h.recover()
	h.wantWaitFor("this roster lacks. If no round after 0 was ever certified, run `keelstone resume --last-state` on certifier-0, certifier-1, certifier-2")
	if resumed = roster.CertifierName(0); !told[resumed] {
		t.Fatal("that seat does not know that it should ask for its operator's word")
	}
	h.wantEnd(true)
}

func TestOnlyFiveSureSeatsLetARecoveryPassOverTheRecord(t *testing.T) {
	h := newHiding(t)
	h.running, h.leaves = true, errors.New("no slice")
	h.recover()
	h.wantWaitFor("no slice")
	h.restored = false
	h.wantEnd(false)
}

// Otherwise those replicas could certify its round again, with two liars and a seat that has since been wiped.
func TestARecoveryLeavesNoQuorumOfSurvivorsWithoutItsRecord(t *testing.T) {
	h := newHiding(t)
	h.restored = false
	h.drops = func(p *simloop.Packet) bool {
		_, writes := p.Message.(*sequencer.Write)
		return writes && p.To != h.keeper
	}
	h.Isolate(wipedHolder, "aggregator-2-0", "aggregator-2-1", "aggregator-2-2")
	h.recover()
	h.wantWaitFor("aggregator-1-2")
	h.drops = nil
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
