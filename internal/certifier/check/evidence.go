package check

import (
	"slices"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// quietRounds with no new leaf bear out a gateway that calls a shard stopped. One that lies cannot have a busy shard's witnesses written.
const quietRounds = 1

// evidence is some of what a seat holds against one shard's death. The carrier and the tracer work from memory, and the stash has the copy on disk.
type evidence struct {
	shard    uint16
	parts    []carry.Part
	absences []*wire.Absences
	receipts []*wire.Receipts
}

// remember puts evidence where the gateways' questions find it.
func (c *Checker) remember(e evidence) {
	for _, p := range e.parts {
		c.carrier.parts.Add(e.shard, p, p.Size())
	}
	for _, m := range e.absences {
		c.carrier.absences.Add(e.shard, m)
	}
	for _, m := range e.receipts {
		c.tracer.keep(e.shard, m)
	}
}

// hold remembers new evidence, and has it stored with the stash's next write.
func (c *Checker) hold(e evidence) {
	c.remember(e)
	c.stash.add(e)
}

// takeDeposit takes a deposit's absence proofs or its receipts. One answer and one sync serve both, unless the receipts
// come first. There is no answer while the seat is far behind the rounds, and the leader then turns to others.
func (c *Checker) takeDeposit(leader roster.Node, deposit uint64, e evidence) {
	if !c.stash.inReach(e.round()) {
		return
	}
	if !c.holds(deposit, e) {
		c.hold(e)
	}
	receipts := c.tracer.receipts.Of(e.shard)
	at := slices.IndexFunc(receipts, func(m *wire.Receipts) bool { return m.Deposit == deposit })
	if at < 0 {
		return
	}
	hasAbsences := slices.ContainsFunc(c.carrier.absences.Of(e.shard), func(m *wire.Absences) bool {
		return m.Deposit == deposit || receipts[at].Position == proof.Position{Term: m.Term, Index: m.Index}
	})
	c.stash.whenStored(func() { c.env.Send(leader.Name, &wire.Saved{Deposit: deposit, Absences: hasAbsences}) })
	c.stash.flush()
}

// holds reports whether the seat already has this half of a deposit. A leader may repeat one all through a pause, in which no file is deleted.
func (c *Checker) holds(deposit uint64, e evidence) bool {
	if len(e.receipts) > 0 {
		return slices.ContainsFunc(c.tracer.receipts.Of(e.shard), func(m *wire.Receipts) bool { return m.Deposit == deposit })
	}
	return slices.ContainsFunc(c.carrier.absences.Of(e.shard), func(m *wire.Absences) bool { return m.Deposit == deposit })
}

// stashStep follows the check of a step. The attestation does not wait for it, as the leader needs only three seats' word.
func (c *Checker) stashStep(b *build) {
	step := b.id
	step.Step = uint8(b.step() - 1)
	c.stash.whenStored(func() {
		b.stashed++
		c.env.Send(b.leader, &wire.StepSaved{StepID: step})
	})
	c.stash.flush()
}

// onStopped stores a stopped shard's evidence, if the stash has had to leave any out.
func (c *Checker) onStopped(shard uint16) {
	if !c.stash.lacks(shard) {
		return
	}
	parts := c.carrier.parts.Of(shard)
	if slices.ContainsFunc(parts, func(p carry.Part) bool { return p.CameIn+quietRounds > c.brief.Certified && len(p.Leaves) > 0 }) {
		return
	}
	var all []evidence
	for _, m := range c.tracer.receipts.Of(shard) {
		all = append(all, evidence{shard: shard, receipts: []*wire.Receipts{m}})
	}
	for _, m := range c.carrier.absences.Of(shard) {
		all = append(all, evidence{shard: shard, absences: []*wire.Absences{m}})
	}
	for _, p := range slices.Backward(parts) { // the newest are needed most
		all = append(all, evidence{shard: shard, parts: []carry.Part{p}})
	}
	c.stash.makeUp(shard, all)
}

// round is the latest that any of it is from.
func (e evidence) round() (round uint64) {
	for _, p := range e.parts {
		round = max(round, p.Slice.Round)
	}
	for _, m := range e.absences {
		round = max(round, m.Deadline-min(m.Deadline, wire.DeadlineRounds))
	}
	for _, m := range e.receipts {
		round = max(round, m.Deadline-min(m.Deadline, wire.DeadlineRounds))
	}
	return round
}

// size includes an overhead for each item, so that tiny ones are bounded too.
func (e evidence) size() int {
	size := 256 * (len(e.parts) + len(e.absences) + len(e.receipts))
	for _, p := range e.parts {
		size += p.Size()
	}
	for _, m := range e.absences {
		size += len(m.Data)
	}
	for _, m := range e.receipts {
		size += len(m.Data)
	}
	return size
}

const evidenceVersion = 1

// storedEvidence is its form on disk. A message's bulk is not encoded with it.
type (
	storedEvidence struct {
		Shard    uint16
		Parts    []storedPart                   `cbor:",omitempty"`
		Absences []storedMessage[wire.Absences] `cbor:",omitempty"`
		Receipts []storedMessage[wire.Receipts] `cbor:",omitempty"`
	}
	storedMessage[M any] struct {
		Head M
		Data []byte
	}
	storedPart struct {
		Head   carry.Part // with no leaves
		Leaves []byte
	}
)

func (e evidence) encode() []byte {
	s := storedEvidence{Shard: e.shard}
	for _, m := range e.receipts {
		s.Receipts = append(s.Receipts, storedMessage[wire.Receipts]{*m, m.Data})
	}
	for _, m := range e.absences {
		s.Absences = append(s.Absences, storedMessage[wire.Absences]{*m, m.Data})
	}
	for _, p := range e.parts {
		leaves := make([]byte, 0, len(p.Leaves)*proof.LeafSize)
		for _, leaf := range p.Leaves {
			leaves = leaf.Append(leaves)
		}
		p.Leaves = nil
		s.Parts = append(s.Parts, storedPart{p, leaves})
	}
	return wire.Pack(evidenceVersion, s)
}

func decodeEvidence(data []byte) (evidence, error) {
	var s storedEvidence
	if err := wire.Unpack(evidenceVersion, data, &s); err != nil {
		return evidence{}, err
	}
	e := evidence{shard: s.Shard}
	for _, m := range s.Receipts {
		m.Head.Data = m.Data
		e.receipts = append(e.receipts, &m.Head)
	}
	for _, m := range s.Absences {
		m.Head.Data = m.Data
		e.absences = append(e.absences, &m.Head)
	}
	for _, p := range s.Parts {
		for raw := range slices.Chunk(p.Leaves, proof.LeafSize) {
			p.Head.Leaves = append(p.Head.Leaves, proof.DecodeLeaf(raw))
		}
		e.parts = append(e.parts, p.Head)
	}
	return e, nil
}
