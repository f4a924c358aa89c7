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

// Standing is what a certifier's node knows of its data. It is asked on the loop.
type Standing interface {
	// Intact reports whether the data has locked a round, and is still in the files that it was
	// written to. Empty, new, restored, copied and unstamped data is doubtful.
	Intact() bool
	// Excused reports whether the certifier may go on with too few intact seats: the
	// network is new, or its operator has said that no later round was certified.
	Excused() bool
	// Waived names all that its operator has told it to go on without.
	Waived() []string
	// Unheard names the nodes, and perhaps the archive, that have yet to show a seat on doubtful data their newest round.
	Unheard() []string
}

// Tally counts the seats whose locks and marks a certifier has merged since its start, its own included.
type Tally struct{ Merged, Intact int }

// Inquiry asks a peer for its Knowledge.
type Inquiry struct {
	Nonce uint64        // differs at each start, so that an old answer does not count
	Epoch uint32        // the asker knows the handovers up to it
	Sent  time.Duration `cbor:",omitempty"` // by the operator's own clock
	// Suspend counts only from the operator.
	Suspend *fence.Suspension `cbor:",omitempty"`
}

// Knowledge is all that a certifier can prove to a peer. A liar can only leave
// things out: each part is signed whole, and an old one raises nothing.
type Knowledge struct {
	Nonce     uint64
	Handovers []proof.Handover
	Latest    *chain.Round
	Open      *ballot.Open
	Lock      *ballot.Prepared
	Fence     fence.Export
	// Intact is the seat's Standing. It comes in the same message as the lock and the marks, or else a
	// seat could be counted on one disk and merged from another.
	Intact bool
	// Doubted lists the shards whose marks an intact seat may still have lost: see fence.Registry.Confine.
	Doubted []uint16 `cbor:",omitempty"`
	// Floors are the asking seat's own, which its folder may have forgotten.
	Floors floors.Set `cbor:",omitzero"`
	// Marking, Silent and Suspended list shards, as the registry judges them. They prove
	// nothing. They are for the operator, who is looking for lost ones, and for skipUnheardShards.
	Marking, Silent []uint16         `cbor:",omitempty"`
	Suspended       fence.Suspension `cbor:",omitzero"`
	// Sent, which is echoed, and Vector let the operator count suspensions: see fence/forgotten.go.
	Sent   time.Duration `cbor:",omitempty"`
	Vector fence.Vector  `cbor:",omitzero"`
}

type catchUp struct {
	nonce      uint64
	owing      [proof.CommitteeSize]bool // asked since it last answered
	questioned ballot.Seats              // the same, for the judge's question
	newcomers  []string                  // the same, for the replicas of restarted shards
	answered   ballot.Seats
	intact     ballot.Seats                       // those that answered from intact data
	doubted    []uint16                           // the shards that any of those still doubts
	heardAt    [proof.CommitteeSize]time.Duration // when each last answered anything
	marking    map[int][]uint16                   // by seat, as each peer last listed them, until it is done
	promised   [proof.CommitteeSize]*ballot.Open  // as each last showed it
	doubtful   bool                               // its own data was, at the start
	done       bool
	nextAsk    time.Duration
	answers    *loop.Spacer // to peers' inquiries

	heardOperator bool
}

// wantsMore reports whether some peer's answer is still worth having. A seat on doubtful data goes on asking once it votes,
// as liars can see to it that they answer first: see reviewDoubt.
func (c *catchUp) wantsMore() bool { return !c.done || c.doubtful && c.intact.Len() < proof.Quorum }

// askPeers is how a certifier catches up at its start, and later if it finds
// that it has missed a handover.
func (c *Certifier) askPeers() {
	if c.catchUp.done {
		c.askAllBut(0)
	} else {
		c.askAllBut(c.catchUp.intact)
	}
}

func (c *Certifier) askAllBut(heard ballot.Seats) {
	now := c.env.Elapsed()
	if now < c.catchUp.nextAsk || c.store.closed {
		return
	}
	c.catchUp.nextAsk = now + inquireEvery
	m := &Inquiry{Nonce: c.catchUp.nonce, Epoch: c.voter.Epoch.Number}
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
	due := c.catchUp.answers.Take(from.Name, c.env.Elapsed())
	if !due {
		return
	}
	if from.Role == roster.Certifier {
		c.registry.Briefing(from.Index, m.Nonce)
	}
	handovers := c.trust.Handovers()
	knowledge := &Knowledge{
		Nonce: m.Nonce, Handovers: handovers[min(uint64(m.Epoch), uint64(len(handovers))):],
		Latest: c.latest, Open: c.open, Lock: c.voter.State.Lock, Fence: c.registry.Export(), Intact: c.intact(), Doubted: c.doubtedShards(),
		Marking: c.shardsThat(c.registry.Marking), Silent: c.shardsThat(c.registry.Silent), Suspended: c.registry.Suspended(),
	}
	if from.Role != roster.Operator {
		knowledge.Floors = c.cfg.Floors.Of(from)
		c.env.Send(from.Name, knowledge)
		return
	}
	c.catchUp.heardOperator = true
	knowledge.Sent, knowledge.Vector = m.Sent, c.registry.Vector()
	if m.Suspend != nil {
		c.registry.Suspend(*m.Suspend)
	}
	// The newest round is otherwise stored only with the next vote. If it restarts every shard, and
	// the committee then lost power, nobody would tell the new replicas of it or certify it again.
	c.store.changed()
	c.store.whenSynced(func() { c.env.Send(from.Name, knowledge) })
}

// onKnowledge takes one answer for each inquiry. Checking one is slow enough
// that a liar who could send them at will would hold up every vote.
func (c *Certifier) onKnowledge(from roster.Node, m *Knowledge) {
	if m.Nonce != c.catchUp.nonce || from.Role != roster.Certifier || !c.catchUp.owing[from.Index] {
		return
	}
	c.catchUp.owing[from.Index], c.catchUp.heardAt[from.Index] = false, c.env.Elapsed()
	held, err := c.merge(from, m)
	c.store.sync()
	if err != nil {
		// It may be honest, with a newer roster. It is asked again.
		c.env.Log.Debug("ignored what a peer knows", "peer", from.Name, "error", err)
		return
	}
	c.catchUp.answered.Add(from.Index)
	if suspendedAlike := c.intact() || c.registry.MergeSuspension(from.Index, m.Suspended); m.Intact && suspendedAlike && (held || c.intact()) {
		c.catchUp.intact.Add(from.Index)
		c.catchUp.doubted = c.shardsThat(func(shard uint16) bool {
			return slices.Contains(c.catchUp.doubted, shard) || slices.Contains(m.Doubted, shard)
		})
	}
	c.reviewDoubt()
	if c.catchUp.done || !c.tenure.Admitted() {
		return
	}
	if c.catchUp.marking == nil {
		c.catchUp.marking = map[int][]uint16{}
	}
	c.catchUp.marking[from.Index] = m.Marking
	if tally := c.Tally(); tally.Merged > peersNeeded && (tally.Intact >= IntactNeeded || c.excused()) {
		c.catchUp.done = true
		c.releaseStrandedLock()
		c.registry.Activate()
		c.skipUnheardShards(slices.Collect(maps.Values(c.catchUp.marking)))
		c.catchUp.marking = nil
		c.briefChecker()
		c.env.Log.Info("caught up", "round", c.latestRound().Header.Round, "epoch", c.voter.Epoch.Number, "seated", c.seated)
		c.sendStatus()
	}
}

// Tally says how far the certifier has got with catching up.
func (c *Certifier) Tally() Tally {
	tally := Tally{Merged: c.catchUp.answered.Len() + 1, Intact: c.catchUp.intact.Len()}
	if c.intact() {
		tally.Intact++
	}
	return tally
}

func (c *Certifier) intact() bool  { return c.cfg.Standing == nil || c.cfg.Standing.Intact() }
func (c *Certifier) excused() bool { return c.cfg.Standing != nil && c.cfg.Standing.Excused() }

func (c *Certifier) merge(from roster.Node, m *Knowledge) (held bool, err error) {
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
