package check

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// Horizon is how far past the newest certified round a seat attests: about a minute, and
// well beyond the furthest round that a leader may be at work on. Without it, a lying
// replica could fill its shard's room with rounds that no archive will ever reach.
func Horizon(roundLength time.Duration) uint64 { return max(uint64(time.Minute/roundLength), 16) }

func (c *Checker) inReach(round uint64) bool {
	return round <= c.brief.Certified+Horizon(c.env.Network.RoundLength)
}

// isExcused reports whether the leader lets this seat attest while it is still writing a slice's witness. It may
// excuse only two, so that any five attestations include an honest seat that has synced it.
func (c *Checker) isExcused(m *wire.SlicePart) bool {
	self, _ := c.env.Roster().Node(c.env.Name)
	excused := ballot.Seats(m.Excused)
	return self.Seat() >= 0 && excused.Has(self.Seat()) && !excused.Blocking()
}

func (c *Checker) stashTakes(shard uint16, overdraw bool) bool {
	return c.stash.Takes(shard, overdraw) && c.kept.HasRoom(shard, overdraw)
}

// stashTakesPartOf has a planned slice wait until the copies that earlier runs stored are known.
func (c *Checker) stashTakesPartOf(s *shard, b *build) bool {
	return c.stashTakes(s.id, c.mayOverdraw(b)) && (b.plan == 0 || c.stash.Loaded())
}

// mayOverdraw reports whether a build may go past its shard's limits. Only later rounds free any room, so the next round
// must not wait for it. A planned slice is stored once however often it is built, so repeats cannot use up what is left.
func (c *Checker) mayOverdraw(b *build) bool { return b.plan != 0 && b.id.Round <= c.brief.Certified+1 }

// headOf names a part in the stash. All the builds of one plan share a name.
func (b *build) headOf(m *wire.SlicePart) carry.Head {
	name := carry.Slice{Round: m.Round, Build: m.Build, Leader: b.leader}
	if b.plan != 0 {
		name = carry.Slice{Round: m.Round, Build: b.plan}
	}
	return carry.Head{Slice: name, Step: m.Step, First: m.PartFirst, Last: m.PartLast}
}

func (c *Checker) stashPart(s *shard, b *build, m *wire.SlicePart, leaves []proof.Leaf) {
	if len(leaves) > 0 {
		c.stash.AddPart(s.id, b.headOf(m), carry.Body{Leaves: leaves, Witness: m.Data})
	}
}

// stashStep follows the check of a step. Its witness is synced while its spends are.
func (c *Checker) stashStep(s *shard, b *build) {
	count := func() { c.countSaved(b, &b.stashed, 1) }
	if b.excused {
		count()
		count = func() {}
	}
	c.stash.SyncParts(s.id, count)
}

// signedSpends is for a job. It copies out the spends of a part that has passed its check.
func signedSpends(m *wire.SlicePart, entries []*entry) []byte {
	count := len(m.Refs) / wire.RefSize
	spends := make([]byte, 0, count*proof.MaxSpendSize)
	for i := range count {
		index, slot := m.Ref(i)
		spends = append(spends, entries[index-m.Base].spend(slot)...)
	}
	return spends
}

// keep has a shard's checked steps synced, one write at a time, and attests each once it is.
func (c *Checker) keep(s *shard) {
	for _, b := range s.builds {
		for len(b.unsaved) > 0 && len(b.unsaved[0].Spends) == 0 {
			c.spendsSaved(b, 1)
		}
		if len(b.unsaved) == 0 || !c.kept.Takes(s.id, c.mayOverdraw(b)) {
			continue
		}
		count, start := len(b.unsaved), c.env.Elapsed()
		steps := slices.DeleteFunc(slices.Clone(b.unsaved), func(step kept.Step) bool { return len(step.Spends) == 0 })
		c.kept.Save(steps, b.plan != 0, func(saved bool) {
			if saved {
				c.lastSync = c.env.Elapsed() - start
				c.spendsSaved(b, count)
			}
			c.keep(s)
		})
	}
}

// spendsSaved is for a build's oldest unsaved steps, whose spends are on the disk now or need not be.
func (c *Checker) spendsSaved(b *build, count int) {
	clear(b.unsaved[:count])
	b.unsaved = b.unsaved[count:]
	c.countSaved(b, &b.written, count)
}

// countSaved adds to one of a build's two counts of steps, and attests those that both now include.
func (c *Checker) countSaved(b *build, steps *int, more int) {
	number, step := b.saved(), b.id
	for *steps += more; number < b.saved(); number++ {
		step.Step = uint8(number)
		c.attest(b.leader, step, b.facts[number])
	}
}

// SyncTime is how long the latest attestation waited for its spends to be synced.
func (c *Checker) SyncTime() time.Duration { return c.lastSync }

// Short reports whether a shard should take no new spends, as this checker has little room to keep them.
func (c *Checker) Short(shard uint16) bool { return c.kept.Short(shard) || c.stash.Short(shard) }

func (c *Checker) shortShards() []uint16 {
	return slices.DeleteFunc(c.env.Roster().Shards(), func(shard uint16) bool { return !c.Short(shard) })
}

// HungAfter is how long a write may take before its node is no longer ready.
const HungAfter = 5 * time.Second

// DiskTrouble says why the checker cannot keep some shard's spends, if it cannot. Leaders count
// its seat out, so an operator must not count it in. The node goes on with all its other work.
func (c *Checker) DiskTrouble() string {
	for _, shard := range c.env.Roster().Shards() {
		if c.Short(shard) {
			return "its disk has too little room to keep spends for the archive"
		}
		if c.kept.WritingFor(shard) >= HungAfter {
			return "its disk does not finish writing the spends that it keeps for the archive"
		}
		if c.stash.WritingFor(shard) >= HungAfter {
			return "its disk does not finish writing what proves a stopped shard's spends"
		}
	}
	return ""
}

// Stalled reports whether a shard's attestations wait for a disk that is full, or a sync that has taken too long.
func (c *Checker) Stalled(shard uint16) bool {
	return c.kept.Stalled(shard) || c.stash.Stalled(shard)
}
