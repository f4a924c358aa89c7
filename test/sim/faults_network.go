package sim

import (
	"reflect"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/proof"
)

// meddle shows f every message for d.
func (r *run) meddle(d time.Duration, f func(*simloop.Packet)) (end func()) {
	s := &r.storm
	filter := new(func(p *simloop.Packet) {
		if p.From != p.To {
			f(p)
		}
	})
	s.filters = append(s.filters, filter)
	return r.lasting(d, func() {
		s.filters = slices.DeleteFunc(slices.Clone(s.filters), func(g *func(*simloop.Packet)) bool { return g == filter })
	})
}

// disrupt is meddle for a fault that may keep any shard out of a round.
func (r *run) disrupt(d time.Duration, f func(*simloop.Packet)) {
	r.raise(d, &r.storm.widespread)
	r.meddle(d, f)
}

func (r *run) loseMessages() {
	share, d := oneOf(r.Rand(), 0.02, 0.1, 0.3, 0.6), 2*r.spell()
	r.injected("loss", share, d)
	r.disrupt(d, func(p *simloop.Packet) { p.Drop = r.Chance(share) })
}

func (r *run) duplicateMessages() {
	d := r.spell()
	r.injected("duplication", d)
	r.meddle(d, func(p *simloop.Packet) {
		if r.Chance(0.2) {
			p.Duplicates++
		}
	})
}

func (r *run) reorderMessages() {
	most, d := oneOf(r.Rand(), 20*time.Millisecond, 300*time.Millisecond, 3*time.Second), 2*r.spell()
	r.injected("reordering", most, d)
	r.disrupt(d, func(p *simloop.Packet) {
		if r.Chance(0.25) {
			p.Delay += r.between(0, most)
		}
	})
}

// steps are the messages that mark a step of some protocol.
var steps = []any{
	&ballot.Open{}, &ballot.Promised{}, &ballot.Prepare{}, &ballot.PrepareVote{}, &ballot.Commit{}, &ballot.LockVote{}, &ballot.CommitVote{},
	&wire.Attestation{}, &wire.Certified{}, &wire.Agenda{}, &wire.Offer{}, &wire.SlicePart{}, &wire.Ahead{},
	&wire.Answers{}, &wire.Leaves{}, &wire.Rounds{}, &wire.SplitProgress{},
	&fence.Ask{}, &fence.Granted{}, &fence.Note{}, &fence.Noted{}, &shardlog.Append{},
	&ballot.Renew{}, &ballot.Renewed{}, &sequencer.Found{}, &sequencer.Write{}, &sequencer.Written{},
}

// starveOneKind loses or holds back one step, which fails attempts at that step.
func (r *run) starveOneKind() {
	kind, d := reflect.TypeOf(oneOf(r.Rand(), steps...)), r.between(time.Second, 6*time.Second)
	share, delay := oneOf(r.Rand(), 0.5, 1, 1), oneOf(r.Rand(), 0, r.spell())
	r.injected("one-step-lost-or-late", kind, share, delay, d)
	r.disrupt(d, func(p *simloop.Packet) {
		if reflect.TypeOf(unwrap(p.Message)) == kind && r.Chance(share) {
			p.Drop, p.Delay = delay == 0, p.Delay+delay
		}
	})
}

// unwrap returns the message in a relay, so that a fault of its kind hits every way that it takes.
func unwrap(message any) any {
	if relay, ok := message.(*wire.Relay); ok {
		message, _ = relay.Open()
	}
	return message
}

// rewrap sends another message the way that one was going.
func rewrap(old, message any) any {
	if relay, ok := old.(*wire.Relay); ok {
		return wire.NewRelay(relay.From, relay.To, message)
	}
	return message
}

func has(machines []*machine, n *simloop.Node) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return m.Node == n })
}

// cutOff loses all messages between the group and the rest.
func (r *run) cutOff(d time.Duration, group ...*machine) (end func()) {
	ends := []func(){r.meddle(d, func(p *simloop.Packet) { p.Drop = has(group, p.From) != has(group, p.To) })}
	for _, m := range group {
		ends = append(ends, r.raise(d, &m.troubles))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func (r *run) isolate() {
	m, d := r.victim(), 2*r.spell()
	r.injected("isolation", m, d)
	r.cutOff(d, m)
}

func (r *run) partition() {
	group, d, oneWay := r.some(1+r.Rand().IntN(len(r.machines)-1), r.machines), r.spell(), r.Chance(0.4)
	r.injected(either(oneWay, "one-way-partition", "partition"), group, d)
	r.disrupt(d, func(p *simloop.Packet) {
		from, to := has(group, p.From), has(group, p.To)
		p.Drop = from && !to || !oneWay && to && !from
	})
}

// cutLinks leaves one node unable to send to some others, or to hear them.
func (r *run) cutLinks() {
	m, d, outward := r.victim(), 2*r.spell(), r.Chance(0.5)
	others := oneOf(r.Rand(), r.machines, r.certifiers(), r.replicas(m.id.Shard), r.some(3, r.machines))
	r.injected("one-way-cut", m, outward, others, d)
	r.disrupt(d, func(p *simloop.Packet) {
		p.Drop = outward && p.From == m.Node && has(others, p.To) || !outward && p.To == m.Node && has(others, p.From)
	})
}

// cutFromSequencer leaves a shard's leader with its followers and the certifiers,
// but not the sequencer. The shard is not down, so nothing may expire.
func (r *run) cutFromSequencer() {
	m, sequencers, d := r.leader(r.anyShard()), r.candidates(), r.between(8*time.Second, 14*time.Second)
	if m == nil {
		return
	}
	sequencers = slices.DeleteFunc(sequencers, func(s *machine) bool { return s.id.Shard == m.id.Shard })
	outward, inward := oneOf(r.Rand(), true, false), r.Chance(0.5)
	r.injected("leader-cut-from-sequencer", m, d)
	r.raise(d, &m.troubles)
	r.meddle(d, func(p *simloop.Packet) {
		p.Drop = outward && p.From == m.Node && has(sequencers, p.To) || (inward || !outward) && p.To == m.Node && has(sequencers, p.From)
	})
}

// loseLeadersSlices lets one replica of a shard do all but get a witness to the certifiers.
func (r *run) loseLeadersSlices() {
	m, d := r.leader(r.anyShard()), r.between(12*time.Second, 18*time.Second)
	if m == nil || slices.ContainsFunc(r.replicas(m.id.Shard), func(o *machine) bool { return o.troubles > 0 }) {
		return
	}
	r.injected("leader-cannot-send-slices", m, d)
	r.raise(d, &m.troubles)
	r.meddle(d, func(p *simloop.Packet) {
		_, part := p.Message.(*wire.SlicePart)
		p.Drop = part && p.From == m.Node
	})
}

// strandEntries keeps a leader's new entries from its followers, as a stalled
// disk would, and then stops it. Whatever it has shown others since is in no log.
func (r *run) strandEntries() {
	m, d := r.leader(oneOf(r.Rand(), 0, r.anyShard())), r.between(r.plan.roundLength, 4*r.plan.roundLength)
	if m == nil {
		return
	}
	r.injected("entries-stranded", m, d)
	r.disrupt(d, func(p *simloop.Packet) {
		a, ok := p.Message.(*shardlog.Append)
		p.Drop = ok && a.EntryTerm != 0 && p.From == m.Node
	})
	r.later(d, func() { r.stop(m, r.Chance(0.5), time.Second+r.spell()) })
}

// isolateCertifier is a third fault beside two liars, which then decide what gets a quorum.
func (r *run) isolateCertifier() {
	m, d := oneOf(r.Rand(), r.certifiers()...), 2*r.spell()
	r.injected("isolation", m, d)
	r.cutOff(d, m)
}

// tamperWithSlices has leaders show the committee unsigned spends, rewritten
// witnesses, and roots with leaves deleted.
func (r *run) tamperWithSlices() {
	d, how := r.spell(), r.Rand().IntN(3)
	r.injected("dishonest-slices", how, d)
	flip := func(data []byte) []byte {
		data = slices.Clone(data)
		if len(data) > 0 { // a replayer may have sent none
			data[r.Rand().IntN(len(data))] ^= 1
		}
		return data
	}
	r.disrupt(d, func(p *simloop.Packet) {
		switch m := unwrap(p.Message).(type) {
		case *wire.Ahead:
			if how == 0 {
				p.Message = &wire.Ahead{Index: m.Index, Term: m.Term, Marked: m.Marked, Bulk: wire.Bulk{Data: flip(m.Data)}}
			}
		case *wire.SlicePart:
			if lie := *m; how == 1 && len(m.Refs) > 0 {
				lie.Data, p.Message = flip(m.Data), &lie
			}
		case *wire.Offer:
			if lie := *m; how == 2 && m.Added > 0 {
				lie.Roots = slices.Repeat([]proof.Hash{proof.BucketHash(nil, proof.Hash{})}, len(m.Roots))
				from, _ := r.Roster.Node(p.From.Name)
				lie.Move = attest.OfferedMove(from.Shard, &lie).Sign(r.Network.ID, from.Index, p.From.Key)
				p.Message = rewrap(p.Message, &lie)
			}
		}
	})
}
