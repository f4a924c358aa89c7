package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// RivalBranches is a leader that gives one follower its own term's entries without their spends, asks the
// seats to mark that branch too, and dies: no accepted spend may be lost, and the other two must go on.
const RivalBranches = 124 * themeSeeds

func init() { addStory(RivalBranches, story{plan: (*plan).planRivalBranch}) }

func (p *plan) planRivalBranch(uint64) {
	p.planSound(10*time.Second, func(r *run) {
		shard := r.anyShard()
		r.once(func() bool { return r.leader(shard) != nil }, func() {
			liar := r.leader(shard)
			r.forgeBranch(liar, 0)
			r.later(750*time.Millisecond, func() { r.stopForGood(liar) })
		})
	})
	p.replicas = 3
}

// rivalBranch is what a liar has sent its victim, and what it has collected for that.
type rivalBranch struct {
	*run
	liar, victim *machine
	claim        fence.Claim
	entries      []wal.Entry // empty, and consecutive
	overt        bool        // it has stopped marking the true log
	notes        []fence.SeatNote
	missers      []int
}

// forgeBranch takes 750 ms. At least so many seats miss the true marks, and so note the rival.
func (r *run) forgeBranch(liar *machine, leastMissers int) *rivalBranch {
	followers := slices.DeleteFunc(r.replicas(liar.id.Shard), func(m *machine) bool { return m == liar })
	b := &rivalBranch{run: r, liar: liar, victim: oneOf(r.Rand(), followers...)}
	r.injected("branch-forged", liar, b.victim)
	b.victim.misread = true // a round that was cosigned earlier may take forged entries, whose tree it must then find wrong

	// No round may take the true entries meanwhile, as that would bind them. Two seats may miss their marks.
	r.raise(r.plan.stormTime, &r.storm.widespread)
	b.missers = r.Rand().Perm(proof.CommitteeSize)[:max(r.Rand().IntN(3), leastMissers)]
	r.meddle(2*time.Second, func(p *simloop.Packet) {
		to, _ := r.Roster.Node(p.To.Name)
		switch seen := p.Message.(type) {
		case *wire.Offer:
			p.Drop = p.From == liar.Node
		case *fence.Note:
			if p.From == liar.Node && !b.isForged(seen.Mark.Link) {
				b.claim = either(b.overt, b.claim, seen.Claim)
				p.Drop = b.overt || slices.Contains(b.missers, to.Index)
			}
		case *shardlog.Append:
			if p.From == liar.Node && p.To == b.victim.Node && !r.storm.falseAppends[seen] {
				b.replace(p, seen)
			}
		case *shardlog.Signal:
			if p.From == b.victim.Node && seen.Ack != nil && b.overt {
				b.mark(seen)
			}
		case *fence.Noted:
			if p.To == liar.Node && b.overt {
				b.prove(p.From.Name, seen)
			}
		}
	})
	for wait := time.Duration(0); wait < 300*time.Millisecond; wait += 100 * time.Millisecond {
		r.later(wait, func() { r.spendIn(liar.id.Shard) })
	}
	r.later(600*time.Millisecond, b.lengthen)
	return b
}

func (b *rivalBranch) isForged(link proof.Hash) bool {
	return slices.ContainsFunc(b.entries, func(e wal.Entry) bool { return e.Link == link })
}

// replace sends an empty entry in place of a true one, from the first that has any data.
func (b *rivalBranch) replace(p *simloop.Packet, seen *shardlog.Append) {
	previous := seen.Previous
	if len(b.entries) > 0 {
		last := b.entries[len(b.entries)-1]
		if p.Drop = b.overt || seen.After != last.Index || seen.EntryTerm != last.Term; p.Drop {
			return
		}
		previous = last.Link
	} else if len(seen.Data) == 0 || seen.EntryTerm != seen.Term {
		return
	}
	lie := *seen
	lie.Data, lie.Sum, lie.Previous, p.Message = nil, 0, previous, &lie
	b.add(proof.Position{Term: lie.Term, Index: lie.After + 1}, previous)
}

func (b *rivalBranch) add(at proof.Position, previous proof.Hash) {
	b.entries, b.logOf(b.liar.id.Shard).forged[at] = append(b.entries, wal.Entry{Position: at}.LinkedTo(previous)), true
	b.saw("rival-entries-sent")
}

// lengthen may make the branch longer than the true log, and calls it all marked.
func (b *rivalBranch) lengthen() {
	if b.overt = len(b.entries) > 0; !b.overt {
		return
	}
	for range oneOf(b.Rand(), 0, 1, 20) {
		last := b.entries[len(b.entries)-1]
		b.add(proof.Position{Term: last.Term, Index: last.Index + 1}, last.Link)
		b.append(last, last.Term)
	}
	b.append(b.entries[len(b.entries)-1], 0)
}

func (b *rivalBranch) append(after wal.Entry, entryTerm uint64) {
	lie := &shardlog.Append{Term: max(after.Term, entryTerm), AfterTerm: after.Term, After: after.Index, Previous: after.Link, EntryTerm: entryTerm, Mark: after.Index}
	b.storm.falseAppends[lie] = true
	b.send(lie, b.victim.Name)
}

func (b *rivalBranch) send(m any, to string) {
	if l := b.liar.life; b.liar.Up() {
		l.After(0, func() { l.Loop.Send(to, m) })
	}
}

// mark asks every seat to note the branch, once the victim has acknowledged all of it.
func (b *rivalBranch) mark(ack *shardlog.Signal) {
	last := b.entries[len(b.entries)-1]
	if ack.Index != last.Index || b.claim.Term != last.Term {
		return
	}
	note := &fence.Note{
		Claim: b.claim, Mark: fence.SignMark(b.Network.ID, b.liar.Key, b.claim, last.Index, last.Link), Chain: fence.Chain{Previous: b.entries[0].Previous},
		Acks: []fence.Ack{{Replica: uint8(b.victim.id.Index), Index: last.Index, Link: last.Link, Signature: *ack.Ack}},
	}
	for _, e := range b.entries {
		note.Chain.Digests = append(note.Chain.Digests, e.Digest[:]...)
	}
	for _, seat := range b.Roster.Certifiers() {
		b.send(note, seat.Name)
	}
	b.saw("rival-marks-sent")
}

// prove shows the victim the seats' answers so far.
func (b *rivalBranch) prove(from string, n *fence.Noted) {
	seat, _ := b.Roster.Node(from)
	b.notes = slices.DeleteFunc(slices.Clone(b.notes), func(old fence.SeatNote) bool { return int(old.Seat) == seat.Index })
	b.notes = append(b.notes, fence.SeatNote{Seat: uint8(seat.Index), Index: n.Index, Signature: n.Signature})
	b.send(&fence.Proof{Term: n.Term, Generation: n.Generation, Notes: b.notes}, b.victim.Name)
}
