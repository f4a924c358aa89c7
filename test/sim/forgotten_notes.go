package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/sys/disk"
)

// ForgottenNotes is a seat that notes a mark beside two liars, is wiped, and rejoins before two more note it. The
// leader is then cut off, and its follower restored: no accepted spend may be lost.
const ForgottenNotes = 90 * themeSeeds

func init() { addStory(ForgottenNotes, story{plan: (*plan).planForgottenNote, assents: true}) }

func (p *plan) planForgottenNote(uint64) {
	p.mode, p.replicas, p.maxRate, p.certifyDelay, p.stormTime = third, 3, 0, 0, 16*time.Second
	p.story = func(r *run) {
		for _, liar := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) }) {
			liar.lie = signsAnything
		}
		shard := r.anyShard()
		r.later(r.between(4*time.Second, 5*time.Second), func() {
			r.once(func() bool { return r.leader(shard) != nil }, func() { r.forgetNote(r.leader(shard)) })
		})
	}
}

func (r *run) forgetNote(leader *machine) {
	seats, wiped := r.honestSeats(), r.certifiers()[r.plan.restored]
	followers := r.some(2, slices.DeleteFunc(r.replicas(leader.id.Shard), func(m *machine) bool { return m == leader }))
	backup, leading := followers[0].Disk.Clone(), leader.life
	r.injected("note-forgotten", leader, wiped)

	noting := []*machine{wiped}
	heal := r.cutOff(r.plan.stormTime, followers[1])
	r.disrupt(r.plan.stormTime, func(p *simloop.Packet) {
		if _, note := p.Message.(*fence.Note); note && p.From == leader.Node {
			p.Drop = !r.lies(p.To) && !has(noting, p.To)
		}
	})
	r.gateway.spend(r.gateway.fresh(func(subtree uint8) bool { return r.gateway.cut.Owner(subtree).Shard == leader.id.Shard }))

	notedAlone := func() bool {
		return leading.firstMark.reached[wiped.View.Entry().Generation()][wiped.id.Index] > leading.firstMark.marked() && len(leading.firstMark.unmarked) > 0
	}
	r.once(notedAlone, func() {
		noting = nil
		r.swapDisk(wiped, disk.NewMem(), 0)
		r.later(50*time.Millisecond, func() {
			r.believeMark(leading)
			r.once(wiped.Intact, func() {
				noting = seats[:2]
				r.later(300*time.Millisecond, func() {
					heal()
					r.cutOff(6*time.Second, leader, seats[0], seats[1])
					r.swapDisk(followers[0], backup, 0)
				})
			})
		})
	})
}

// believeMark has the checks take whatever a leader calls marked to be so, though five seats have not noted it in one generation.
func (r *run) believeMark(leader *life) {
	f := &leader.firstMark
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		if a, is := p.Message.(*shardlog.Append); is && p.From == leader.m.Node && a.Term == f.at.Term && a.Mark > f.marked() {
			for seat := range quorum {
				f.heard(seat, &fence.Noted{Term: a.Term, Index: a.Mark})
			}
			r.noteMarked(leader)
		}
	})
}
