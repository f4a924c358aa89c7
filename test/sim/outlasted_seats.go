package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/cosign"
	"keelstone.example/keelstone/proof"
)

// In these themes a term outlasts the certifiers whose keys granted it and noted its marks.
const (
	// OutlastedSeats is up to three replacements of honest seats beside two liars, while a follower is away. Two seats may
	// be far behind at the last. The follower returns, at times on an empty disk, and the other dies: the shard must go on.
	OutlastedSeats = 133 * themeSeeds
	// RetiredGrants is RivalBranches with a liar that then opens a new term on its branch, by
	// the grants of the two seats that noted it and of a retired key: no accepted spend may be lost.
	RetiredGrants = 134 * themeSeeds
)

func init() {
	addStory(OutlastedSeats, story{plan: (*plan).planOutlastedSeats, assents: true})
	addStory(RetiredGrants, story{plan: (*plan).planRetiredGrant})
}

// markLimit is how long a shard may mark no spend, once five honest seats and a majority of its replicas are up.
const markLimit = 12 * time.Second

func (p *plan) planOutlastedSeats(seed uint64) {
	p.mode, p.replicas, p.maxRate, p.certifyDelay, p.stormTime = pair, either(seed%4 == 2, 1, 3), 0, 0, 90*time.Second
	p.story = func(r *run) {
		for _, liar := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) }) {
			liar.lie = honest // but for their grants and notes, since a replacement needs their votes
		}
		shard := r.anyShard()
		r.later(r.between(4*time.Second, 5*time.Second), func() {
			r.once(func() bool { return r.leader(shard) != nil }, func() { r.outlastSeats(r.leader(shard)) })
		})
	}
}

func (r *run) outlastSeats(leader *machine) {
	shard, stale := leader.id.Shard, r.Roster
	seats := r.some(quorum, r.machinesWhere(func(m *machine) bool { return m.certifies() && !r.lies(m.Node) }))
	r.injected("seats-outlasted", leader)
	r.raise(r.plan.stormTime, &r.storm.widespread)
	r.grantNoMarks()
	if r.plan.replicas == 1 { // no follower can take over from a leader whose marks are late
		r.strandSeats(shard, seats[0], seats[1:3], func() { r.requireMark(shard, func() { r.stormEnds = true }) })
		return
	}
	away := oneOf(r.Rand(), slices.DeleteFunc(r.replicas(shard), func(m *machine) bool { return m == leader })...)
	heal := r.cutOff(r.plan.stormTime, away)
	comeBack := func() {
		away.Roster = stale
		r.lasting(r.between(0, time.Second), func() { away.Roster = nil })
		if heal(); r.Chance(0.3) {
			r.loseDisk(away, 0)
		}
		r.later(r.between(2*time.Second, 4*time.Second), func() {
			r.once(func() bool { return away.loss == nil }, func() { r.leaveOnly(away) })
		})
	}
	r.replaceSeats(seats[:r.Rand().IntN(3)], func() {
		if r.Chance(0.4) {
			r.replaceSeats(seats[2:3], comeBack)
			return
		}
		r.strandSeats(shard, seats[2], seats[3:], func() { r.requireMark(shard, comeBack) })
	})
}

// replaceSeats replaces each once the last is in office, and then calls next.
func (r *run) replaceSeats(seats []*machine, next func()) {
	if len(seats) == 0 {
		next()
		return
	}
	r.replaceSeat(seats[0])
	r.once(func() bool { return r.inOffice() && seats[0].ready() }, func() { r.replaceSeats(seats[1:], next) })
}

// grantNoMarks has the liars' grants say that they cannot tell what they have noted.
func (r *run) grantNoMarks() {
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		if m, is := p.Message.(*fence.Granted); is && r.lies(p.From) {
			grant := fence.SignGrant(r.Network.ID, p.From.Key, m.Claim, m.Generation, m.Grant.Seat, fence.Mark{}, nil)
			p.Message = &fence.Granted{Claim: m.Claim, Grant: grant, Generation: m.Generation}
		}
	})
}

// strandSeats replaces a seat whose note is in the only proof by which two others could catch up. The liars then sign no more of that term.
func (r *run) strandSeats(shard uint16, replaced *machine, behind []*machine, next func()) {
	var last fence.Mark
	deaf, repeating := true, false
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		from, _ := r.Roster.Node(p.From.Name)
		to, _ := r.Roster.Node(p.To.Name)
		switch m := p.Message.(type) {
		case *fence.Note:
			if p.Drop = deaf && from.Shard == shard && has(behind, p.To); !repeating && p.Drop {
				last = m.Mark
			}
		case *fence.Noted:
			if repeating && r.lies(p.From) && to.Shard == shard && m.Term == last.Term {
				p.Message = &fence.Noted{Term: m.Term, Index: last.Index, Sent: m.Sent}
			}
		}
	})
	const farBehind = 24 // entries, which is more than a leader keeps the digests of
	start := r.logOf(shard).last.Index
	r.once(func() bool {
		r.spendIn(shard)
		return last.Index >= start+farBehind
	}, func() {
		repeating = true
		r.injected("seats-stranded", behind)
		r.replaceSeat(replaced)
		r.once(func() bool { return replaced.Up() && replaced.Intact() && r.allHaveTheRoster(behind) }, func() {
			deaf = false
			next()
		})
	})
}

func (r *run) allHaveTheRoster(group []*machine) bool {
	return !slices.ContainsFunc(group, func(m *machine) bool { return m.View.Roster.Version < r.Roster.Version })
}

func (r *run) spendIn(shard uint16) {
	r.gateway.spend(r.gateway.fresh(func(subtree uint8) bool { return r.gateway.cut.Owner(subtree).Shard == shard }))
}

// leaveOnly stops another follower, so that the shard needs this one, and ends the storm once it has gone on.
func (r *run) leaveOnly(needed *machine) {
	shard := needed.id.Shard
	r.stopForGood(oneOf(r.Rand(), slices.DeleteFunc(r.replicas(shard), func(m *machine) bool { return m == needed || m == r.leader(shard) })...))
	r.later(time.Second, func() { r.requireMark(shard, func() { r.stormEnds = true }) })
}

// requireMark sends a shard spends until it marks one, and then calls next.
func (r *run) requireMark(shard uint16, next func()) {
	before, limit := len(r.logOf(shard).marked), r.Elapsed()+markLimit
	r.once(func() bool {
		if r.spendIn(shard); r.Elapsed() > limit {
			r.failf("stopped-though-sound", "shard %d has marked no spend for %v, with five honest seats and a majority", shard, markLimit)
		}
		return len(r.logOf(shard).marked) > before
	}, next)
}

func (p *plan) planRetiredGrant(uint64) {
	p.planSound(40*time.Second, func(r *run) {
		shard := r.anyShard()
		r.replaceSeats(r.some(1, r.certifiers()), func() {
			r.once(func() bool { return r.allHaveTheRoster(r.machines) && r.leader(shard) != nil }, func() {
				r.forgeWithRetiredKey(r.leader(shard))
			})
		})
	})
	p.replicas = 3
}

func (r *run) forgeWithRetiredKey(liar *machine) {
	for _, m := range r.machines {
		m.fuse = nil // a seat that restarts beside a longer rival is TestOpenAShardOutlivesARivalThatARestartedSeatHearsOf
	}
	b := r.forgeBranch(liar, 2)
	r.meddle(2*time.Second, func(p *simloop.Packet) { // no round may take the true entries, though the liar is the sequencer
		_, asks := p.Message.(*cosign.Request)
		p.Drop = asks && p.From == liar.Node
	})
	r.later(750*time.Millisecond, func() { b.openTerm(r.loot.retired[0]) })
	r.later(1500*time.Millisecond, func() { r.stopForGood(liar) })
	r.later(10*time.Second, func() { r.stormEnds = true })
}

// openTerm has the liar claim the next term. From here on, its true logic hears nothing.
func (b *rivalBranch) openTerm(old retiredKey) {
	if !b.overt || !b.liar.Up() {
		return
	}
	claim := fence.SignClaim(b.Network.ID, b.liar.Key, b.claim.Shard, b.claim.Term+1, b.claim.Replica, 1)
	var granted [proof.CommitteeSize]*fence.Granted
	b.meddle(time.Second, func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *fence.Granted:
			if m.Claim == claim {
				granted[m.Grant.Seat] = m
			}
		case *fence.Ask:
			p.Drop = p.From == b.liar.Node && m.Claim != claim
		}
		p.Drop = p.Drop || p.To == b.liar.Node
	})
	for _, seat := range b.Roster.Certifiers() {
		b.send(&fence.Ask{Claim: claim}, seat.Name)
	}
	b.later(150*time.Millisecond, func() {
		if !slices.Contains(granted[:], nil) {
			b.claim = claim
			b.showGrants(granted, old)
		}
	})
}

// showGrants gives the victim three grants that name the branch and two that do not, and then the new term's first entry.
func (b *rivalBranch) showGrants(granted [proof.CommitteeSize]*fence.Granted, old retiredKey) {
	last := b.entries[len(b.entries)-1]
	tip, others := fence.Tip{Term: last.Term, Index: last.Index, Link: last.Link}, 0
	mandate := &fence.Mandate{Claim: b.claim, Generation: granted[0].Generation}
	for seat, m := range granted {
		switch {
		case seat == old.id.Index:
			mark := fence.Mark{Term: tip.Term, Index: tip.Index, Link: tip.Link}
			mandate.Grants = append(mandate.Grants, fence.SignGrant(b.Network.ID, old.key, b.claim, mandate.Generation, uint8(seat), mark, &tip))
		case slices.Contains(b.missers, seat):
			mandate.Grants = append(mandate.Grants, m.Grant)
		case others < 2:
			mandate.Grants, others = append(mandate.Grants, m.Grant), others+1
		}
	}
	b.saw("retired-grants-shown")
	b.send(&shardlog.Signal{Type: pb.MsgHeartbeat, Term: b.claim.Term, Mandate: mandate}, b.victim.Name)
	b.later(50*time.Millisecond, func() {
		b.entries = nil
		b.add(proof.Position{Term: b.claim.Term, Index: last.Index + 1}, last.Link)
		b.append(last, b.claim.Term)
	})
}
