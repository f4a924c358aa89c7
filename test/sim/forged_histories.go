package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// ForgedHistories is a new leader that sends its predecessor's entries without their spends, to a follower that
// lacks them: no accepted spend may be lost.
const ForgedHistories = 91 * themeSeeds

func init() { addStory(ForgedHistories, story{plan: (*plan).planForgedHistory}) }

func (p *plan) planForgedHistory(uint64) {
	p.planSound(10*time.Second, func(r *run) {
		shard := r.anyShard()
		r.once(func() bool { return r.leader(shard) != nil }, func() { r.forgeHistory(r.leader(shard)) })
	})
	p.replicas = 3
}

func (r *run) forgeHistory(honest *machine) {
	followers := r.some(2, slices.DeleteFunc(r.replicas(honest.id.Shard), func(m *machine) bool { return m == honest }))
	liar, victim, relinks := followers[0], followers[1], r.Chance(0.5)
	r.injected("history-forged", liar, victim)
	victim.misread = true // a round that was cosigned earlier may take forged entries, whose tree it must then find wrong

	// No round may take the true entries meanwhile, as that would bind them.
	r.raise(r.plan.stormTime, &r.storm.widespread)
	r.meddle(5*time.Second, func(p *simloop.Packet) {
		_, offer := p.Message.(*wire.Offer)
		p.Drop = offer && (p.From == honest.Node || p.From == liar.Node)
	})
	links := map[uint64]proof.Hash{}
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		seen, is := p.Message.(*shardlog.Append)
		if !is || p.To != victim.Node {
			return
		}
		if p.Drop = p.From == honest.Node && liar.Up(); p.From != liar.Node || seen.EntryTerm == 0 || seen.EntryTerm == seen.Term {
			return
		}
		lie := *seen
		lie.Data, lie.Sum, p.Message = nil, 0, &lie
		if link, forged := links[lie.After]; forged && relinks {
			lie.Previous = link
		}
		links[lie.After+1] = wal.Entry{Position: proof.Position{Term: lie.EntryTerm, Index: lie.After + 1}}.LinkedTo(lie.Previous).Link
		r.logOf(liar.id.Shard).forged[proof.Position{Term: lie.EntryTerm, Index: lie.After + 1}] = true
		r.saw("forged-entries-sent")
	})
	ownShard := func(subtree uint8) bool { return r.gateway.cut.Owner(subtree).Shard == honest.id.Shard }
	for wait := time.Duration(0); wait < 300*time.Millisecond; wait += 100 * time.Millisecond {
		r.later(wait, func() { r.gateway.spend(r.gateway.fresh(ownShard)) })
	}
	r.later(500*time.Millisecond, func() {
		r.stop(honest, false, 2*time.Second)
		r.later(1500*time.Millisecond, func() { r.stopForGood(liar) })
	})
}
