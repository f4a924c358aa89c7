package certifier

import (
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Inquiry]()
	wire.Register[Knowledge]()
}

const (
	// peersNeeded make a quorum with the asker. Of any five certifiers that
	// signed something, it is one or hears from two.
	peersNeeded = proof.Quorum - 1
	// IntactNeeded of those five must have intact data. Five seats lock each certified round and note
	// each mark, so any four include two that did, and it takes two hidden faults to keep either from
	// the asker. A seat on doubtful data may have forgotten, but says so: any number of those is safe.
	IntactNeeded = proof.Quorum - 1
	inquireEvery = 200 * time.Millisecond
)

// Tally counts the seats whose locks and marks a certifier has merged since its start, its own included.
type Tally struct{ Merged, Intact int }

// Inquiry asks a peer for its Knowledge.
type Inquiry struct {
	Nonce uint64 // differs at each start, so that an old answer does not count
	Epoch uint32 // the asker knows the handovers up to it
	// Number is that of a newcomer which asks to be briefed.
	Number roster.Number `cbor:",omitzero"`
	// Suspend counts only from the operator.
	Suspend *fence.Suspension `cbor:",omitempty"`
}

// Knowledge is a certifier's state, for a peer or the operator. A liar gains only by leaving things out: a
// part counts only if it is signed whole or three seats show it, and an old one raises nothing.
type Knowledge struct {
	Nonce     uint64
	Handovers []proof.Handover
	Latest    *chain.Round
	// Promise, Lock and Floor are of this Epoch. Open proves the promise, unless the seat lacks that too.
	Epoch   uint32         `cbor:",omitempty"`
	Promise ballot.Promise `cbor:",omitzero"`
	Open    *ballot.Open
	Lock    *ballot.Prepared
	Floor   ballot.Rank `cbor:",omitzero"`
	Fence   fence.Export
	// Intact is the seat's Standing. It comes in the same message as the lock and the marks, or else a
	// seat could be counted on one disk and merged from another.
	Intact bool
	// Briefs repeats the Inquiry's Number, if the seat is intact and has installed an entry that lists it.
	Briefs roster.Number `cbor:",omitzero"`
	// Acks come with a briefing, and bear out the marks of Fence: see fence.Registry.Adopt.
	Acks [][]fence.Ack `cbor:",omitempty"`
	// Doubted lists the shards whose marks an intact seat may still have lost: see fence.Registry.Confine.
	Doubted []uint16 `cbor:",omitempty"`
	// Floors are the asking seat's own, which its folder may have forgotten.
	Floors floors.Set `cbor:",omitzero"`
	// Marking, Silent and Suspended list shards, as the registry judges them. They prove
	// nothing. They are for the operator, who is looking for lost ones, and for skipUnheardShards.
	Marking, Silent []uint16         `cbor:",omitempty"`
	Suspended       fence.Suspension `cbor:",omitzero"`
	// Member says that the seat may sign, in this Generation. Only then does its suspension count.
	Member     bool   `cbor:",omitempty"`
	Generation uint64 `cbor:",omitempty"`
}

type catchUp struct {
	nonce      uint64
	owing      [proof.CommitteeSize]bool // asked since it last answered
	questioned ballot.Seats              // the same, for the judge's question
	newcomers  []string                  // the same, for the replicas of restarted shards
	answered   ballot.Seats
	intact     ballot.Seats                        // those that answered from intact data
	doubted    []uint16                            // the shards that any peer which briefed it still doubts
	heardAt    [proof.CommitteeSize]time.Duration  // when each last answered anything
	marking    map[int][]uint16                    // by seat, as each peer last listed them, until it is done
	promised   [proof.CommitteeSize]*ballot.Open   // as each last showed it
	promises   [proof.CommitteeSize]ballot.Promise // the same, in this epoch, for a newcomer
	done       bool
	nextAsk    time.Duration
	answers    *loop.Spacer // to peers' inquiries
}

// keepAsking asks those whose answers a starting certifier lacks, if any.
func (c *Certifier) keepAsking() {
	switch {
	case c.seat.admitted() && !c.cfg.Standing.Intact() && !c.seat.briefed.Quorum():
		c.askAllBut(c.seat.briefed)
	case !c.catchUp.done:
		c.askAllBut(c.catchUp.intact)
	case c.leftWithHearsay():
		c.askAllBut(0)
	}
}

// askPeers is for a certifier that finds that it has missed a handover or a certificate.
func (c *Certifier) askPeers() {
	if c.catchUp.done {
		c.askAllBut(0)
	}
}

func (c *Certifier) askAllBut(heard ballot.Seats) {
	now := c.env.Elapsed()
	if now < c.catchUp.nextAsk || c.store.closed {
		return
	}
	c.catchUp.nextAsk = now + inquireEvery
	m := &Inquiry{Nonce: c.catchUp.nonce, Epoch: c.voter.Epoch.Number}
	if c.seat.admitted() && !c.cfg.Standing.Intact() {
		m.Number = c.seat.number
	}
	for _, peer := range c.env.Roster().Certifiers() {
		if peer.Name != c.env.Name && !heard.Has(peer.Index) {
			c.catchUp.owing[peer.Index] = true
			c.env.Send(peer.Name, m)
		}
	}
}

// onInquiry answers even while starting. Otherwise five certifiers that lost
// power together would wait for each other for ever.
func (c *Certifier) onInquiry(from roster.Node, m *Inquiry) {
	if due := c.catchUp.answers.Take(from.Name, c.env.Elapsed()); !due {
		return
	}
	handovers, state := c.trust.Handovers(), c.voter.State
	knowledge := &Knowledge{
		Nonce: m.Nonce, Handovers: handovers[min(uint64(m.Epoch), uint64(len(handovers))):], Latest: c.latest,
		Epoch: c.voter.Epoch.Number, Promise: state.Promised(), Open: c.open, Lock: state.Lock, Floor: state.Floor,
		Fence: c.registry.Export(), Intact: c.seat.intact(), Doubted: c.doubtedShards(),
		Marking: c.shardsThat(c.registry.Marking), Silent: c.shardsThat(c.registry.Silent), Suspended: c.registry.Suspended(),
		Member: c.seat.member(), Generation: c.env.Entry().Generation(),
	}
	send := func() { c.env.Send(from.Name, knowledge) }
	if from.Role == roster.Operator {
		if m.Suspend != nil && knowledge.Member {
			c.registry.Suspend(*m.Suspend)
		}
		// The newest round is otherwise stored only with the next vote. If it restarts every shard, and
		// the committee then lost power, nobody would tell the new replicas of it or certify it again.
		c.store.changed()
		c.store.whenSynced(send)
		return
	}
	if knowledge.Floors = c.cfg.Floors.Of(from); !c.briefs(from, m.Number) {
		send()
		return
	}
	knowledge.Acks = c.registry.Acks()
	if knowledge.Briefs = m.Number; c.seat.noteGeneration() {
		c.store.changed()
	}
	c.store.whenSynced(send)
}

// onKnowledge takes one answer for each inquiry. Checking one is slow enough
// that a liar who could send them at will would hold up every vote.
func (c *Certifier) onKnowledge(from roster.Node, m *Knowledge) {
	if m.Nonce != c.catchUp.nonce || from.Role != roster.Certifier || !c.catchUp.owing[from.Index] {
		return
	}
	c.catchUp.owing[from.Index], c.catchUp.heardAt[from.Index] = false, c.env.Elapsed()
	holdsMarks, err := c.merge(from, m)
	defer c.store.sync()
	if err != nil {
		// It may be honest, with a newer roster. It is asked again.
		c.env.Log.Debug("ignored what a peer knows", "peer", from.Name, "error", err)
		return
	}
	c.catchUp.answered.Add(from.Index)
	if m.Intact {
		c.catchUp.intact.Add(from.Index)
	}
	if !c.cfg.Standing.Intact() {
		c.takeBriefing(from, m, holdsMarks)
	}
	if !c.catchUp.done {
		c.catchUp.marking[from.Index] = m.Marking
	}
	c.reviewSeat()
}

// finishCatchingUp lets a member start to vote. One on intact data needs no peer to be safe within the fault model. It
// merges four all the same, as its data may be a snapshot that only looks intact.
func (c *Certifier) finishCatchingUp() {
	tally := c.Tally()
	enough := tally.Merged > peersNeeded && (tally.Intact >= IntactNeeded || c.cfg.Standing.Excused())
	if c.catchUp.done || !enough || !c.seat.member() || !c.tenure.Admitted() {
		return
	}
	c.catchUp.done = true
	c.releaseStrandedLock()
	c.registry.Activate()
	c.skipUnheardShards(slices.Collect(maps.Values(c.catchUp.marking)))
	clear(c.catchUp.marking)
	c.briefChecker()
	c.env.Log.Info("caught up", "round", c.latestRound().Header.Round, "epoch", c.voter.Epoch.Number, "seated", c.seated)
	c.sendStatus()
}

// Tally says how far the certifier has got with catching up.
func (c *Certifier) Tally() Tally {
	tally := Tally{Merged: c.catchUp.answered.Len() + 1, Intact: c.catchUp.intact.Len()}
	if c.seat.intact() {
		tally.Intact++
	}
	return tally
}

func (c *Certifier) merge(from roster.Node, m *Knowledge) (holdsMarks bool, err error) {
	c.cfg.Floors.TakeOwn(m.Floors)
	c.crew.Tick() // before this answer lets it license a checker that was withdrawn
	c.trust.Hear(from, 0, m.Handovers)
	c.followEpoch()
	if err := c.trust.Knows(m.Handovers); err != nil {
		return false, err
	}
	if err := c.learnRound(m.Latest); err != nil {
		return false, err
	}
	return c.registry.Merge(from.Index, m.Fence), c.adoptBallot(from.Index, m.Open, m.Lock)
}
