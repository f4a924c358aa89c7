package fence

import "keelstone.example/keelstone/internal/cluster/roster"

// A shard that dies may leave its last claim or mark with only one or two seats. A newcomer must hold to those, no third peer
// will vouch for them, and no leader will send better. But it can store whatever the replicas could still get stored by
// asking: a claim that a present key signed, and a mark that a follower has acknowledged. Those are as good as late messages.

// Acks returns what bore out the mark of each record of Export. It is not stored, so it is empty for a mark from before the start.
func (r *Registry) Acks() [][]Ack {
	acks := make([][]Ack, len(r.records))
	for i, rec := range r.records {
		acks[i] = r.acks[rec.Claim.Shard]
	}
	return acks
}

// Adopt stores the parts of a peer's records that prove themselves, if Merge has taken them on that peer's word.
// It is only for a seat that has just been admitted, whose roster therefore has the present keys.
func (r *Registry) Adopt(peer Export, acks [][]Ack) {
	for i, theirs := range peer[:min(len(peer), len(acks), roster.MaxShards)] {
		shard := theirs.Claim.Shard
		known, ours := r.known(shard), r.record(shard)
		if known == ours {
			continue
		}
		ours.Claim = known.Claim
		note := &Note{Claim: Claim{Shard: shard, Term: known.Mark.Term, Replica: known.Mark.Replica}, Mark: known.Mark, Acks: acks[i]}
		if theirs.Mark == known.Mark && ours.Mark != known.Mark && borneOut(r.env.Network.ID, r.env.Roster(), []*Note{note}) != nil {
			ours.Mark, r.acks[shard] = note.Mark, note.Acks
		}
		r.put(ours)
	}
	r.flush()
}
