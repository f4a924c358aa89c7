package sim

import (
	"encoding/binary"
	"math"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/cosign"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// One replica of each shard signs marks and cuts that its log does not bear out, whether
// it leads or not. No check is told of it: a lie that counts stops the shard or loses a spend.

// lyingReplica returns a shard's one liar, or nil while that is down. In most runs it is the preferred leader.
func (r *run) lyingReplica() *machine {
	shard := r.anyShard()
	replicas := r.replicas(shard)
	if m := replicas[(int(shard)+int(r.result.Seed%3/2))%len(replicas)]; m.Up() {
		return m
	}
	return nil
}

// markFalsely sends a mark beyond the log, in the present term or the next. It comes
// with the acks of a true mark, or with some that the liar has signed itself.
func (r *run) markFalsely() {
	m := r.lyingReplica()
	if m == nil {
		return
	}
	var end func()
	end = r.meddle(r.spell(), func(p *simloop.Packet) {
		seen, is := p.Message.(*fence.Note)
		if !is || seen.Claim.Shard != m.id.Shard || !m.Up() {
			return
		}
		end()
		flaw := oneOf(r.Rand(), "old-acks", "own-acks", "spoiled-signature")
		r.injected("false-mark-"+flaw, m)
		claim := fence.SignClaim(r.Network.ID, m.Key, m.id.Shard, seen.Claim.Term+r.Rand().Uint64N(2), uint8(m.id.Index), 0)
		lie := &fence.Note{Claim: claim, Mark: fence.SignMark(r.Network.ID, m.Key, claim, seen.Mark.Index+1000, seen.Mark.Link), Acks: seen.Acks}
		switch flaw {
		case "own-acks":
			lie.Acks = nil
			for replica := range uint8(3) {
				lie.Acks = append(lie.Acks, fence.SignAck(r.Network.ID, m.Key, m.id.Shard, replica, lie.Mark.Position(), lie.Mark.Link))
			}
		case "spoiled-signature":
			lie.Mark.Index = seen.Mark.Index
		}
		l := m.life
		l.After(0, func() { loop.Broadcast(loop.Env{Loop: l.Loop}, r.Roster.Certifiers(), lie) })
	})
}

// offerFalsely has the liar change each of its shard's offers, and send it under its own
// signature: in place of the true one if it leads. It asks its peers to cosign the lie.
func (r *run) offerFalsely() {
	m, d := r.lyingReplica(), r.spell()
	if m == nil {
		return
	}
	flaw := oneOf(r.Rand(), "far", "other-term", "skipped-spends", "short")
	r.injected("false-cut-"+flaw, m, d)
	if r.leader(m.id.Shard) == m {
		r.raise(d, &r.storm.widespread)
	}
	var latest *wire.Offer
	var sequencer string
	tell := func(lie wire.Offer, cosignature wire.Cosignature) {
		lie.Move = attest.OfferedMove(m.id.Shard, &lie).Sign(r.Network.ID, m.id.Index, m.Key)
		lie.Move.Cosignature, r.storm.falseOffers[&lie] = cosignature, true
		l, to := m.life, sequencer
		l.After(0, func() { l.Loop.Send(to, &lie) })
	}
	r.meddle(d, func(p *simloop.Packet) {
		from, _ := r.Roster.Node(p.From.Name)
		switch seen := p.Message.(type) {
		case *cosign.Answer:
			if seen.Build == 0 && p.To == m.Node && latest != nil && m.Up() {
				tell(*latest, wire.Cosignature{Replica: uint8(from.Index), Signature: seen.Signature})
			}
		case *wire.Offer:
			if from.Shard != m.id.Shard || r.storm.falseOffers[seen] || seen.Added == 0 || !m.Up() {
				return
			}
			latest, sequencer, p.Drop = falsify(*seen, flaw), p.To.Name, p.From == m.Node
			passage := attest.OfferedMove(m.id.Shard, latest).Passage(attest.EvidenceOf(latest))
			tell(*latest, oneOf(r.Rand(), seen.Move.Cosignature, passage.Sign(r.Network.ID, r.Rand().IntN(3), m.Key)))
			l := m.life
			l.After(0, func() {
				loop.Broadcast(loop.Env{Loop: l.Loop}, r.Roster.Replicas(m.id.Shard), &cosign.Request{Passage: passage})
			})
			r.saw("false-cuts-offered")
		}
	})
}

func falsify(o wire.Offer, flaw string) *wire.Offer {
	switch flaw {
	case "far":
		o.Cut.Index += 1000
	case "other-term":
		o.Cut.Term++
	case "skipped-spends":
		o.Added, o.Spends, o.Roots, o.Votes, o.Licences = 0, proof.Hash{}, nil, nil, nil
	case "short":
		o.Cut.Index--
	}
	o.Final = true
	return &o
}

// spoilSignatures has a lying follower's acks and cosignatures fail to verify.
func (r *run) spoilSignatures() {
	m, d := r.lyingReplica(), 2*r.spell()
	if m == nil {
		return
	}
	r.injected("spoiled-cosignatures", m, d)
	r.raise(d, &m.troubles)
	r.meddle(d, func(p *simloop.Packet) {
		switch seen := p.Message.(type) {
		case *cosign.Answer:
			if p.From == m.Node {
				p.Message = &cosign.Answer{StepID: seen.StepID}
			}
		case *shardlog.Signal:
			if lie := *seen; p.From == m.Node && seen.Ack != nil {
				lie.Ack, p.Message = new(fence.Signature), &lie
			}
		}
	})
}

// logFalsely has the liar, whenever it leads, send its followers false entries in place of those with spends.
func (r *run) logFalsely() {
	m, d := r.lyingReplica(), r.spell()
	if m == nil {
		return
	}
	flaw := oneOf(r.Rand(), "unsigned", "far-deadline", "cut-short", "unknown-split")
	r.injected("false-entry-"+flaw, m, d)
	r.raise(d, &r.storm.widespread)
	r.meddle(d, func(p *simloop.Packet) {
		seen, is := p.Message.(*shardlog.Append)
		if !is || p.From != m.Node || ledger.SpendsOf(seen.Data) == nil {
			return
		}
		lie := *seen
		lie.Data = slices.Clone(seen.Data)
		switch flaw {
		case "unsigned":
			ledger.SpendsOf(lie.Data)[proof.SpendSignatureOffset-1] ^= 1
		case "far-deadline":
			binary.BigEndian.PutUint64(lie.Data[2:], math.MaxUint64)
		case "cut-short":
			lie.Data = lie.Data[:len(lie.Data)-1]
		case "unknown-split":
			lie.Data = []byte{1, 3, 0, 99, 255}
		}
		lie.Sum, p.Message = disk.Checksum(0, lie.Data), &lie
		r.saw("false-entries-sent")
	})
}

// leadFalsely has the liar speak as a leader that it is not. It takes an entry of the true leader's, and
// tells its peers that an empty one is marked in that place, in the same term or the next.
func (r *run) leadFalsely() {
	m := r.lyingReplica()
	if m == nil {
		return
	}
	var end func()
	end = r.meddle(r.spell(), func(p *simloop.Packet) {
		seen, is := p.Message.(*shardlog.Append)
		if !is || p.To != m.Node || seen.EntryTerm == 0 || !m.Up() {
			return
		}
		end()
		r.injected("false-leader", m)
		term := seen.Term + r.Rand().Uint64N(2)
		lie := &shardlog.Append{Term: term, AfterTerm: seen.AfterTerm, After: seen.After, EntryTerm: term, Mark: seen.After + 1}
		r.storm.falseAppends[lie] = true
		l := m.life
		l.After(0, func() { loop.Broadcast(loop.Env{Loop: l.Loop}, r.Roster.Replicas(m.id.Shard), lie) })
	})
}
