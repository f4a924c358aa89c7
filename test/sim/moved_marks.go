package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
)

// MovedMarks is a mark that three honest seats note beside two liars. Its leader is moved, and one of the three is wiped
// while another is cut off with the follower. So the wiped seat hears of it from one peer, under a key that has left or soon will.
const MovedMarks = 108 * themeSeeds

func init() { addStory(MovedMarks, story{plan: (*plan).planMovedMark, assents: true}) }

func (p *plan) planMovedMark(seed uint64) {
	p.mode, p.replicas, p.maxRate, p.certifyDelay, p.stormTime = third, 3, 0, 0, 16*time.Second
	p.story = func(r *run) {
		for _, liar := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) }) {
			liar.lie = signsAnything
		}
		shard := r.anyShard()
		r.later(r.between(4*time.Second, 5*time.Second), func() {
			r.once(func() bool { return r.leader(shard) != nil }, func() { r.moveMarker(r.leader(shard), seed%2 == 0) })
		})
	}
}

func (r *run) moveMarker(leader *machine, afterTheWipe bool) {
	seats, wiped := r.honestSeats(), r.certifiers()[r.plan.restored]
	followers := r.some(2, slices.DeleteFunc(r.replicas(leader.id.Shard), func(m *machine) bool { return m == leader }))
	leading := leader.life
	r.injected("marker-moved", leader, wiped)

	heal := r.cutOff(r.plan.stormTime, followers[1])
	r.disrupt(r.plan.stormTime, func(p *simloop.Packet) {
		if _, note := p.Message.(*fence.Note); note && leader.life == leading && p.From == leader.Node {
			p.Drop = has(seats[2:], p.To)
		}
	})
	before := leading.firstMark.marked()
	r.gateway.spend(r.gateway.fresh(func(subtree uint8) bool { return r.gateway.cut.Owner(subtree).Shard == leader.id.Shard }))

	move := func() {
		for range oneOf(r.Rand(), 0, roster.KeptKeys) {
			r.Rekey(leader.Name)
		}
		r.rekey(leader)
	}
	r.once(func() bool { return leading.firstMark.marked() > before }, func() {
		r.later(50*time.Millisecond, func() {
			heal()
			r.cutOff(8*time.Second, followers[0], seats[1])
			r.swapDisk(wiped, disk.NewMem(), 0)
			if afterTheWipe {
				r.cutOff(time.Second, leader)
				r.later(time.Second, move)
			} else {
				move()
			}
		})
	})
}
