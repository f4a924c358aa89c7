package certifier

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// withCut is a child of the base that changes only the cut. Shard 1's entry gives way to these.
func (r *rig) withCut(spans ...proof.ShardCut) chain.Block {
	parent := r.base.Block
	return parent.Child(r.child(0).Header.Time, slices.Concat(parent.Cut[:1], spans), parent.Roots, parent.Header.Leaves, nil)
}

func shard1At(term, index uint64) proof.ShardCut {
	return proof.ShardCut{Shard: 1, First: 128, Last: 255, Position: proof.Position{Term: term, Index: index}}
}

func TestASequencerCannotChooseAnotherShardsCut(t *testing.T) {
	signed := func(name string, edit func(*attest.Move)) func(*rig, attest.Move) []wire.MoveSignature {
		return func(r *rig, m attest.Move) []wire.MoveSignature {
			passage := m.Passage(attest.Evidence{})
			edit(&m)
			return []wire.MoveSignature{shardtest.Cosign(r.World, m.Sign(r.Network.ID, 0, r.Keys[name]), passage)}
		}
	}
	for name, forge := range map[string]func(*rig, attest.Move) []wire.MoveSignature{
		"no signature":    func(*rig, attest.Move) []wire.MoveSignature { return nil },
		"no such replica": func(*rig, attest.Move) []wire.MoveSignature { return []wire.MoveSignature{{Replica: 9}} },
		"its own key":     signed(sequencer, func(*attest.Move) {}),
		"another round":   signed(shard1, func(m *attest.Move) { m.Round++ }),
		"another parent":  signed(shard1, func(m *attest.Move) { m.From.Index++ }),
		"another range":   signed(shard1, func(m *attest.Move) { m.From.Last-- }),
		"another index":   signed(shard1, func(m *attest.Move) { m.To.Index++ }),
		"another term":    signed(shard1, func(m *attest.Move) { m.To.Term++ }),
		"another tree":    signed(shard1, func(m *attest.Move) { m.Before[0]++ }),
		"leaves left out": signed(shard1, func(m *attest.Move) { m.After[0]++ }),
		"split left out":  signed(shard1, func(m *attest.Move) { m.Split = wire.Split{Shard: 2, First: 200} }),
		"a former key": func(r *rig, m attest.Move) []wire.MoveSignature {
			const moved = "aggregator-1-2"
			r.Roster = r.Roster.Next()
			r.Roster.Rekey(moved, make(ed25519.PublicKey, ed25519.PublicKeySize))
			return []wire.MoveSignature{shardtest.Cosign(r.World, m.Sign(r.Network.ID, 2, r.Keys[moved]), m.Passage(attest.Evidence{}))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			block := r.withCut(shard1At(1, 5))
			m := r.prepareOf(block)
			m.Proposal.Moves = forge(r, attest.MoveOf(r.Genesis, block, r.Genesis.Cut[1]))
			r.send(sequencer, m)
			r.wantRefusal("no replica of shard 1 signed")

			r.prepare(block)
			r.wantVote(block)
		})
	}
}

func TestOneReplicaCannotChooseItsShardsCut(t *testing.T) {
	const follower = "aggregator-1-1"
	edited := func(edit func(*attest.Passage)) func(*rig, attest.Passage) wire.Cosignature {
		return func(r *rig, p attest.Passage) wire.Cosignature {
			edit(&p)
			return p.Sign(r.Network.ID, 1, r.Keys[follower])
		}
	}
	by := func(name string, replica int) func(*rig, attest.Passage) wire.Cosignature {
		return func(r *rig, p attest.Passage) wire.Cosignature { return p.Sign(r.Network.ID, replica, r.Keys[name]) }
	}
	for name, forge := range map[string]func(*rig, attest.Passage) wire.Cosignature{
		"alone":            func(*rig, attest.Passage) wire.Cosignature { return wire.Cosignature{} },
		"its own":          by(shard1, 0),
		"in a peer's name": by(shard1, 1),
		"another shard's":  by("aggregator-0-1", 1),
		"no such replica":  by(follower, 9),
		"another round":    edited(func(p *attest.Passage) { p.Round++ }),
		"another start":    edited(func(p *attest.Passage) { p.From.Index++ }),
		"another end":      edited(func(p *attest.Passage) { p.To.Index++ }),
		"more spends":      edited(func(p *attest.Passage) { p.Added++ }),
		"other spends":     edited(func(p *attest.Passage) { p.Spends[0]++ }),
		"a split":          edited(func(p *attest.Passage) { p.Split = wire.Split{Shard: 2, First: 200} }),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			s := r.slice(1, r.entry(1, 1, 10))
			block, e := r.child(0, s), r.evidence(s, nil)
			m := r.prepareOf(block, e)
			m.Proposal.Moves[0].Cosignature = forge(r, attest.MoveOf(r.Genesis, block, r.Genesis.Cut[1]).Passage(e))
			r.send(sequencer, m)
			r.wantRefusal("no replica of shard 1 signed")

			r.send(sequencer, r.prepareOf(block, e))
			r.wantVote(block)
		})
	}
}

// Replicas that replayed their logs to the old cut would not reach the new roots.
func TestASequencerCannotTakeASlicesRootsWithoutItsCut(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(1, r.entry(1, 1, 10))
	m := r.prepareOf(r.child(0, s), r.evidence(s, nil))
	s.Position = proof.Position{}
	m.Proposal.Block = r.child(0, s)
	r.send(sequencer, m)
	r.wantRefusal("no replica of shard 1 signed")
}

func TestAShardsOwnSignatureCannotEndIt(t *testing.T) {
	r := newRig(t, Config{})
	r.Split(1, 192)
	now := uint64(r.child(0).Header.Time)
	kept := proof.ShardCut{Shard: 1, First: 128, Last: 191}
	for _, c := range []struct {
		reason string
		spans  []proof.ShardCut
	}{
		{"further than any log", []proof.ShardCut{shard1At(1, wire.MaxSliceEntries+1)}},
		{"further than any log", []proof.ShardCut{shard1At(now+60_000, 1)}},
		{"no such split", []proof.ShardCut{kept, {Shard: 7, First: 192, Last: 255}}},
		{"an empty log", []proof.ShardCut{kept, {Shard: 2, First: 192, Last: 255, Position: proof.Position{Index: 1 << 63}}}},
		{"all that shard 1 gives up", []proof.ShardCut{kept, {Shard: 2, First: 192, Last: 254}, {Shard: 7, First: 255, Last: 255}}},
	} {
		r.prepare(r.withCut(c.spans...))
		r.wantRefusal(c.reason)
	}
	kept.Position = proof.Position{Term: now, Index: wire.MaxSliceEntries}
	furthest := r.withCut(kept, proof.ShardCut{Shard: 2, First: 192, Last: 255})
	r.prepare(furthest)
	r.wantVote(furthest)
}

func TestOnlyTheRostersRestartMovesACutUnsigned(t *testing.T) {
	r := newRig(t, Config{})
	propose := func(at proof.Position) chain.Block {
		m := r.prepareOf(r.withCut(shard1At(at.Term, at.Index)))
		m.Proposal.Moves = nil
		r.send(sequencer, m)
		return m.Proposal.Block
	}
	ask := func(at proof.Position) {
		r.Roster = r.Roster.Next()
		r.Roster.SetRestart(roster.Restart{Shard: 1, Replaces: 1, At: at})
	}
	at, tooFar := proof.Position{Term: 9, Index: 1 << 32}, proof.Position{Term: 9, Index: 1 << 63}
	propose(at)
	r.wantRefusal("further than any log")
	ask(tooFar)
	propose(tooFar)
	r.wantRefusal("further than any log")
	ask(at)
	propose(proof.Position{Term: 9, Index: 7})
	r.wantRefusal("no replica of shard 1 signed")
	r.wantVote(propose(at))
}
