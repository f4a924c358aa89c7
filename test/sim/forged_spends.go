package sim

import (
	"bytes"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// ForgedSpends is a leader that puts forged rivals before the spends of an entry, so many that its followers
// store it unchecked, and dies. The true spends must be certified, and no replica may need a copy of that round.
const ForgedSpends = 125 * themeSeeds

func init() { addStory(ForgedSpends, story{plan: (*plan).planForgedSpends, archived: true}) }

func (p *plan) planForgedSpends(uint64) {
	p.planSound(15*time.Second, func(r *run) {
		shard := r.anyShard()
		r.once(func() bool { return r.leader(shard) != nil }, func() { r.forgeSpends(r.leader(shard)) })
	})
}

func (r *run) forgeSpends(liar *machine) {
	r.injected("spends-forged", liar)
	r.raise(5*time.Second, &r.storm.widespread)
	var lie *shardlog.Append
	r.meddle(time.Second, func(p *simloop.Packet) {
		seen, is := p.Message.(*shardlog.Append)
		if !is || p.From != liar.Node {
			return
		}
		if lie == nil && ledger.SpendsOf(seen.Data) != nil {
			lie = withForgeries(*seen)
			r.logOf(liar.id.Shard).forged[proof.Position{Term: seen.EntryTerm, Index: seen.After + 1}] = true
			r.saw("forged-spends-sent")
			r.later(50*time.Millisecond, func() { r.stop(liar, false, oneOf(r.Rand(), time.Second, r.plan.stormTime)) })
		}
		if lie != nil && seen.After >= lie.After {
			p.Message, p.Drop = lie, seen.After > lie.After
		}
	})
	r.gateway.spend(r.gateway.fresh(func(subtree uint8) bool { return r.gateway.cut.Owner(subtree).Shard == liar.id.Shard }))
}

func withForgeries(a shardlog.Append) *shardlog.Append {
	spends := ledger.SpendsOf(a.Data)
	data := slices.Clone(a.Data[:len(a.Data)-len(spends)])
	for count := 0; count < 100; {
		for _, spend := range spends.All() {
			forged, payload := slices.Clone(spend), spend.Payload()
			forged[bytes.Index(forged, payload[:])] ^= 1
			data, count = append(data, forged...), count+1
		}
	}
	a.Data = append(data, spends...)
	a.Sum = disk.Checksum(0, a.Data)
	return &a
}
