package fence

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/proof"
)

// Every shard's marks come to the loop that also votes, and each has two signatures. So a job
// checks them, many at a time, and the rules are applied to a Note only afterwards. To the rules,
// that is as if the network had delayed it.

// batchesPerSpacing is how many batches may start in the time between one shard's marks. A wide
// network, whose marks are far apart anyway, thereby shares each check and each sync among many shards.
const batchesPerSpacing = 8

// unverified holds the Notes that wait for their signatures to be checked.
type unverified struct {
	notes  []*Note // at most one of each replica, so that none can crowd out another
	busy   bool    // a job or a timer will start the next batch
	nextAt time.Duration
}

// queue takes a Note from its claim's owner. A mark covers all before it, so one that still waits gives way to a later one.
func (r *Registry) queue(n *Note) {
	q := &r.unverified
	i := slices.IndexFunc(q.notes, func(other *Note) bool {
		return other.Claim.Shard == n.Claim.Shard && other.Claim.Replica == n.Claim.Replica
	})
	switch {
	case i < 0:
		q.notes = append(q.notes, n)
	case n.Mark.Position().Compare(q.notes[i].Mark.Position()) >= 0:
		q.notes[i] = n
	}
	if !q.busy {
		r.verifyQueued()
	}
}

func (r *Registry) verifyQueued() {
	q, now := &r.unverified, r.env.Elapsed()
	q.busy = len(q.notes) > 0
	if !q.busy {
		return
	}
	if now < q.nextAt {
		r.env.After(q.nextAt-now, r.verifyQueued)
		return
	}
	notes, nodes := q.notes, r.env.Roster()
	q.notes, q.nextAt = nil, now+spacingAmong(len(r.records))/batchesPerSpacing
	if len(notes) == 1 { // waking a job would cost as much, and the pace leaves the loop nine tenths of its time
		q.busy = false
		r.noteAll(borneOut(r.env.Network.ID, nodes, notes))
		return
	}
	var genuine []*Note
	r.env.Go(func() { genuine = borneOut(r.env.Network.ID, nodes, notes) }, func() {
		if r.env.Roster() == nodes {
			r.noteAll(genuine)
		} else { // a key that signed one may be a former key by now
			for _, n := range notes {
				r.queue(n)
			}
		}
		r.verifyQueued()
	})
}

func (r *Registry) noteAll(genuine []*Note) {
	if !r.serving() {
		return
	}
	for _, n := range genuine {
		if reply := r.note(n, true); reply != nil {
			r.waiting = append(r.waiting, answer{n.Claim.Owner(), reply})
		}
	}
	r.flush()
}

// borneOut returns the Notes whose leader signed the mark, and whose entry a follower has acknowledged,
// if the shard has any. One is enough however large the shard, so nodes need not agree on its size
// while it grows. So only the first Ack is in the batch. If that is a moved replica's, the others are tried.
func borneOut(network proof.Hash, nodes *roster.Roster, notes []*Note) (genuine []*Note) {
	var batch statements
	marks, firstAcks := make([]int, len(notes)), make([]int, len(notes))
	for i, n := range notes {
		shard := n.Claim.Shard
		marks[i], firstAcks[i] = batch.add(nodes, shard, n.Mark.Replica, n.Mark.message(network, shard), n.Mark.Signature), unsigned
		if first := slices.IndexFunc(n.Acks, n.coveredBy); first >= 0 {
			a := n.Acks[first]
			firstAcks[i] = batch.add(nodes, shard, a.Replica, a.message(network, n.Claim), a.Signature)
		}
	}
	verdicts := sigcheck.Messages(batch)
	valid := func(place int) bool { return place != unsigned && verdicts[place] }
	for i, n := range notes {
		if !valid(marks[i]) || len(n.Acks) >= roster.MaxReplicas {
			continue
		}
		acknowledged := valid(firstAcks[i]) || slices.ContainsFunc(n.Acks, func(a Ack) bool {
			return n.coveredBy(a) && a.valid(network, nodes, n.Claim)
		})
		if acknowledged || len(nodes.Replicas(n.Claim.Shard)) == 1 {
			genuine = append(genuine, n)
		}
	}
	return genuine
}

// coveredBy reports whether an Ack, if it is genuine, bears out the mark.
func (n *Note) coveredBy(a Ack) bool {
	return a.Replica != n.Claim.Replica && a.Index == n.Mark.Index && a.Link == n.Mark.Link
}

// statements is a batch of replicas' signatures.
type statements []sigcheck.Signed

// unsigned is the place of a statement that is missing, or whose signer the roster lacks.
const unsigned = -1

// add returns the place of a statement that the replica's present key must have signed.
func (s *statements) add(nodes *roster.Roster, shard uint16, replica uint8, message []byte, sig Signature) (place int) {
	n, listed := nodes.Node(roster.AggregatorName(shard, int(replica)))
	if !listed || len(n.Key) != len(proof.PublicKey{}) || nodes.Closed(shard, int(replica)) {
		return unsigned
	}
	*s = append(*s, sigcheck.Signed{Key: proof.PublicKey(n.Key), Message: message, Signature: proof.Signature(sig)})
	return len(*s) - 1
}
