package sim

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/proof"
)

// lostFor is how long the leaves of a locked round stay lost. They turn up in
// the end, since liars can leave no quorum that passes over that round.
const lostFor = 15 * time.Second

// restartChecks holds restarts to their rules.
type restartChecks struct {
	published []roster.Restart
	kept      map[uint64]chain.Round // the certificates that outlast every replica
	notedAt   map[seatShard]time.Duration
	lostUntil map[proof.Hash]time.Duration // by header
	settled   map[uint16]chain.Block       // a destroyed shard's roots must stay as in this round
	// givenUp has the honest seats that have noted a mark of each shard since it was given up, under the roster of that version.
	givenUp   map[uint16]ballot.Seats
	givenUpIn uint64
	// endedAt is when each restart was certified.
	endedAt map[roster.Restart]time.Duration
}

type seatShard struct {
	seat  int
	shard uint16
}

func newRestartChecks() restartChecks {
	return restartChecks{
		kept: map[uint64]chain.Round{}, notedAt: map[seatShard]time.Duration{},
		lostUntil: map[proof.Hash]time.Duration{}, settled: map[uint16]chain.Block{}, endedAt: map[roster.Restart]time.Duration{},
	}
}

// noteReceived keeps the certified rounds that reach an honest certifier.
func (r *run) noteReceived(m *machine, message any) {
	if r.operator == nil || !m.certifies() || m.lie != honest {
		return
	}
	var rounds []chain.Round
	switch message := message.(type) {
	case *wire.Certified:
		rounds = []chain.Round{message.Round}
	case *ballot.Commit:
		rounds = message.Certified
	}
	for _, round := range rounds {
		r.operator.checks.keep(round)
	}
}

func (c *restartChecks) keep(round chain.Round) { c.kept[round.Header.Round] = round }

// noteSent follows what honest nodes say, as far as it bears on a restart.
func (r *run) noteSent(m *machine, to string, message any) {
	o := r.operator
	if o == nil {
		return
	}
	switch message := message.(type) {
	case *wire.Latest: // a liar may have passed the round on, so it counts only once an honest certifier shows it
		if m.certifies() {
			o.checks.keep(message.Round)
		}
	case *certifier.Knowledge:
		if message.Latest != nil {
			o.checks.keep(*message.Latest)
		}
	case *fence.Noted:
		leader, _ := r.Roster.Node(to)
		o.checks.notedAt[seatShard{m.id.Index, leader.Shard}] = r.Elapsed()
		o.checks.noted(r, m, leader.Shard)
	case *ballot.Open, *ballot.Prepare, *ballot.Commit:
		if m == o.machine && !slices.Contains(o.said, message) {
			o.said = append(o.said, message)
		}
	}
	if commit, ok := message.(*ballot.Commit); ok && m == o.machine {
		for _, block := range commit.Prepared.Blocks() {
			o.checks.leavesLost(r, block, o.shards) // they may be, whether or not it has asked
		}
	}
}

// seats counts the suspects, and the other certifiers of which is holds.
func (r *run) seats(is func(*machine) bool) int {
	seats := r.plan.suspects
	for _, m := range r.certifiers() {
		if is(m) {
			seats.Add(m.id.Index)
		}
	}
	return seats.Len()
}

// quietFor reports whether a certifier has noted no mark of a shard for d.
func (c *restartChecks) quietFor(m *machine, shard uint16, d time.Duration) bool {
	return m.run.Elapsed()-c.notedAt[seatShard{m.id.Index, shard}] >= d
}

func (c *restartChecks) isMarking(r *run, shard uint16) bool {
	return r.seats(func(m *machine) bool { return c.quietFor(m, shard, 5*time.Second) }) < quorum
}

// looked takes the operator's word on which leaves a recovery needs.
func (c *restartChecks) looked(r *run, outlook *newlog.Outlook, what fate) {
	if slices.ContainsFunc(outlook.Restarts, func(s roster.Restart) bool { return s.Shard == 0 }) || what != destroyed {
		return
	}
	for _, s := range outlook.Restarts {
		c.settled[s.Shard] = outlook.Latest.Block
	}
}

// gaveUp takes the operator's word that some shards can accept nothing more.
func (c *restartChecks) gaveUp(r *run, shards []uint16) {
	c.givenUp, c.givenUpIn = map[uint16]ballot.Seats{}, r.Roster.Version
	for _, shard := range shards {
		c.givenUp[shard] = 0
	}
}

// noted holds it to that word.
func (c *restartChecks) noted(r *run, by *machine, shard uint16) {
	seats, givenUp := c.givenUp[shard]
	if !givenUp || r.Roster.Version != c.givenUpIn {
		return
	}
	seats.Add(by.id.Index)
	c.givenUp[shard] = seats
	if (seats | r.plan.suspects).Quorum() {
		r.failf("marked-after-given-up", "shard %d was given up, and can get its log marked", shard)
	}
}

// leavesLost decides whether a locked round's leaves exist. Those of one that could have been certified do.
func (c *restartChecks) leavesLost(r *run, block chain.Block, shards []uint16) bool {
	hash := block.Header.Hash()
	if _, decided := c.lostUntil[hash]; !decided {
		c.lostUntil[hash] = 0
		parent := cmp.Or(r.rounds.blocks[block.Header.Previous].Roots, r.Genesis.Roots)
		changes := func(shard uint16) bool {
			span, _ := block.Cut.Of(shard)
			return !block.AddsNothing(chain.Block{Roots: parent}, span.First, span.Last)
		}
		if block.Header.Round > r.rounds.number() && slices.ContainsFunc(shards, changes) && r.Chance(0.7) {
			r.injected("leaves-of-a-locked-round-lost", block.Header.Round)
			c.lostUntil[hash] = r.Elapsed() + lostFor
		}
	}
	return r.Elapsed() < c.lostUntil[hash]
}

// restartIn returns the restart that a round's span is the result of.
func (r *run) restartIn(span proof.ShardCut) (roster.Restart, bool) {
	if r.operator != nil {
		for _, s := range r.operator.checks.published {
			if s.Shard == span.Shard && s.At == span.Position {
				return s, true
			}
		}
	}
	return roster.Restart{}, false
}

// checkLogNotLost judges an acceptance. A log that a restart had ended before the spend came must give none.
func (r *run) checkLogNotLost(from *life, e entry, came time.Duration) {
	if r.operator == nil {
		return
	}
	for s, at := range r.operator.checks.endedAt {
		if s.Shard == e.shard && s.At.Index >= e.index && at < came {
			r.failf("accepted-by-a-lost-log", "%s accepts a spend in entry %d, after that log was restarted", from.m, e.index)
			return
		}
	}
}

// checkProposedRestarts judges a header when it is first proposed.
func (r *run) checkProposedRestarts(b, parent chain.Block) {
	for _, span := range b.Cut {
		before, _ := parent.Cut.Of(span.Shard)
		s, restarts := r.restartIn(span)
		if !restarts || before.Position == span.Position {
			continue
		}
		c, number := &r.operator.checks, b.Header.Round
		if r.seats(func(m *machine) bool { return c.quietFor(m, s.Shard, r.silence()*3/4) }) < quorum {
			r.failf("restart-too-soon", "round %d restarts shard %d, which has not been silent", number, s.Shard)
		}
		if r.seats(func(m *machine) bool { return m.conduct.marks[s.Shard].Term <= s.Replaces }) < quorum {
			r.failf("restart-of-another-term", "round %d restarts shard %d, which went on after term %d", number, s.Shard, s.Replaces)
		}
		if last := r.logOf(s.Shard).last; last.Term >= s.At.Term || last.Index >= s.At.Index || !b.AddsNothing(parent, span.First, span.Last) {
			r.failf("bad-restart", "round %d restarts shard %d at %v, and changes its roots or is not above its log at %v", number, s.Shard, s.At, last)
		}
	}
}

// checkCertifiedLeaves follows each certified round. It must need no leaves that the operator did not know of or could not find.
func (r *run) checkCertifiedLeaves(b chain.Block) {
	if r.operator == nil {
		return
	}
	c := &r.operator.checks
	if r.Elapsed() < c.lostUntil[b.Header.Hash()] {
		r.failf("certified-lost-leaves", "round %d is certified, and nobody has its leaves", b.Header.Round)
	}
	for _, span := range b.Cut {
		if s, restarts := r.restartIn(span); restarts {
			c.endedAt[s] = cmp.Or(c.endedAt[s], r.Elapsed())
		}
		looked, lost := c.settled[span.Shard]
		if lost && !b.AddsNothing(looked, span.First, span.Last) {
			r.failf("certified-lost-leaves", "round %d changes shard %d, whose leaves were checked at round %d", b.Header.Round, span.Shard, looked.Header.Round)
		}
		if s, _ := r.Roster.RestartOf(span.Shard); s.At == span.Position {
			delete(c.settled, span.Shard)
		}
	}
}
