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
// which has forgotten it, and seats 5 and 6, which are down. Of all that answer, only the keeper has a trace of it.
// Seat 3 has locked nothing since the upgrade, and the liars show the same lock, so the record seems lost with shard 0.
type hiding struct {
	*rig
	hidden    chain.Block
	keeper    *simloop.Node
	leaves    error // why the hidden round's cannot be found
	drops     func(*simloop.Packet) bool
	certified map[uint64]proof.Header
	done      bool
}

// wipedHolder is the last of the quorum that had the record.
const wipedHolder = "aggregator-1-1"

func newHiding(t *testing.T) *hiding {
	h := &hiding{rig: newRigOf(t, 3), certified: map[uint64]proof.Header{}}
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
	for _, seat := range h.Roster.Certifiers()[5:] {
		lost.Env.Send(seat.Name, commit)
	}
	h.Run(time.Second)
	lost.Crash()
	h.onlyFive()
	h.Hook = h.tamper
	return h
}

func (h *hiding) tamper(p *simloop.Packet) {
	switch m := p.Clone().(type) {
	case *certifier.Knowledge:
		if p.Message, m.Silent = m, m.Silent[:min(len(m.Silent), 1)]; strings.ContainsAny(p.From.Name, "013") {
			m.Lock = &ballot.Prepared{Endorsement: new(ballot.Endorsement)}
		}
	case *wire.Certified:
		h.certified[m.Round.Header.Round] = m.Round.Header
	}
	p.Drop = h.drops != nil && h.drops(p)
}

// recover starts the recovery of shard 0, and gives it some time.
func (h *hiding) recover() { h.enactAfterWiping() }

func (h *hiding) enact() {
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

func TestARecoveryBesideARestoredSeatKeepsItsRoundWithoutTheRecord(t *testing.T) {
	h := newHiding(t)
	h.Isolate(h.keeper.Name)
	h.enactAfterWiping(2)
	h.wantWaitFor("certifier-2 may have forgotten")
	h.drops = func(p *simloop.Packet) bool { return p.From.Name == "certifier-5" && p.To == h.operator }
	h.Node("certifier-5").Restart() // which only briefs it
	h.wantEnd(true)
}

// enactAfterWiping starts the recovery of shard 0 once some seats have lost their disks, which they had while it was planned.
func (h *hiding) enactAfterWiping(seats ...int) {
	h.publish(h.plan())
	for _, seat := range seats {
		h.seats[seat].Restore(h.Node(roster.CertifierName(seat)), nil)
	}
	h.enact()
}

func TestARecoveryWithNoHolderLeftNeedsFiveIntactSeats(t *testing.T) {
	h := &hiding{rig: newRig(t), certified: map[uint64]proof.Header{}}
	h.onlyFive()
	h.Hook = h.tamper
	h.enactAfterWiping(2)
	h.wantWaitFor("--last-state` on certifier-2")
	awaited := h.Node(roster.CertifierName(2)).Handler.(*certifier.Certifier).Awaited()
	if !slices.Equal(awaited, []string{"certifier-5", "certifier-6"}) {
		t.Fatalf("that seat asks for its operator's word on %v", awaited)
	}
	h.seats[2].Word = awaited
	h.wantEnd(false)
}

// The operator's roster may have gone back with theirs, and lack the only replicas that have a round.
func TestARecoveryNeedsTheWordBesideThreeWipedSeatsThoughAllHaveAnswered(t *testing.T) {
	h := newHiding(t)
	h.Node(roster.CertifierName(5)).Restart()
	h.Node(roster.CertifierName(6)).Restart()
	h.Run(fence.Silence(h.Network.RoundLength))
	h.enactAfterWiping(0, 1, 2)
	h.wantWaitFor("no round after 0 was ever certified, run `keelstone resume --last-state` on certifier-0, certifier-1, certifier-2")
	h.seats[0].Word = []string{"certifier-1", "certifier-2"}
	h.wantEnd(true)
}

func TestOnlyFiveIntactSeatsLetARecoveryPassOverTheRecord(t *testing.T) {
	for _, restored := range []bool{true, false} {
		h := newHiding(t)
		h.leaves = errors.New("no slice")
		if restored {
			h.enactAfterWiping(2)
			h.wantWaitFor("five certifiers on intact data")
		} else {
			h.recover()
			h.wantEnd(false)
		}
	}
}

// Otherwise those replicas could certify its round again, with two liars and a seat that has since been wiped.
func TestARecoveryLeavesNoQuorumOfSurvivorsWithoutItsRecord(t *testing.T) {
	h := newHiding(t)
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
