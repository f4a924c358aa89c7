package attest

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

const moveDomain = "keelstone/move1" // ends in the statement's version

// Move is what a round does to one shard: how far it goes in the shard's log, and
// to which roots. Attestations cover the roots alone, because a certifier sees no log.
//
// A cut never goes back, and replicas must reach a round's roots by replaying their
// log up to its cut. So a wrong cut stops a shard, and two rules guard against one:
//
//   - A replica of the shard signs each move, and another, if there is one, its
//     [Passage]. An honest one signs only what its marked log bears out, so no
//     one node, not even the sequencer, can choose the cut.
//   - Two liars sign what they like. So a move must leave room for a new log,
//     and may give subtrees only to a shard that the roster lists. The worst that
//     they can do is then mended by restarting its shard's log.
type Move struct {
	Round         uint64
	From          proof.ShardCut // the shard's entry in the parent's cut
	To            proof.Position
	Split         wire.Split // zero if there is none
	Before, After proof.Hash // the Digest of the roots of From's range
}

// OfferedMove returns the move that a shard's offer asks for.
func OfferedMove(shard uint16, o *wire.Offer) Move {
	from := proof.ShardCut{Shard: shard, First: o.First, Last: o.Last, Position: o.Parent}
	m := Move{Round: o.Round, From: from, To: o.Cut, Before: o.Before, After: o.Before}
	if o.Split != nil {
		m.Split = *o.Split
	}
	if o.Added > 0 {
		m.After = Digest(o.Roots)
	}
	return m
}

// MoveOf returns what a child does to one entry of its parent's cut. The child must follow the parent.
func MoveOf(parent, child chain.Block, span proof.ShardCut) Move {
	now, _ := child.Cut.Of(span.Shard)
	end := int(span.Last) + 1
	m := Move{
		Round: child.Header.Round, From: span, To: now.Position,
		Before: Digest(parent.Roots[span.First:end]), After: Digest(child.Roots[span.First:end]),
	}
	if now.Last < span.Last {
		m.Split = wire.Split{Shard: child.Cut.Owner(now.Last + 1).Shard, First: now.Last + 1}
	}
	return m
}

func (m Move) splits() bool { return m.Split != wire.Split{} }

// keepsTree reports whether the move changes nothing but the position.
func (m Move) keepsTree() bool { return m.After == m.Before && !m.splits() }

func (m Move) stays() bool { return m.To == m.From.Position && m.keepsTree() }

// NeedsSignature is false for a shard that stays as it was, and for a restart that
// the roster asks for: that shard has no replica with a log.
func (m Move) NeedsSignature(nodes *roster.Roster) bool {
	return !m.stays() && !m.restarts(nodes)
}

func (m Move) restarts(nodes *roster.Roster) bool {
	restart, _ := nodes.RestartOf(m.From.Shard)
	return m.From.Term < restart.At.Term && m.To == restart.At && m.keepsTree()
}

func (m Move) statement(network proof.Hash) []byte {
	return slices.Concat(m.Passage(Evidence{}).head(moveDomain, network), m.Before[:], m.After[:])
}

// Sign returns the signature of the shard's replica that has this number and key.
func (m Move) Sign(network proof.Hash, replica int, key ed25519.PrivateKey) wire.MoveSignature {
	return wire.MoveSignature{Replica: uint8(replica), Signature: signing.Sign(key, m.statement(network))}
}

// CheckOffer returns an error unless a header of this date may take a shard's offer. So one
// shard's bad offer cannot spoil everyone's header. What the offer stands on is left to the caller.
func (p Panel) CheckOffer(nodes *roster.Roster, shard uint16, o *wire.Offer, date int64) error {
	switch {
	case o.Split != nil && *o.Split == wire.Split{}:
		return errors.New("the split is blank")
	case o.Added == 0 && len(o.Roots)+len(o.Votes)+len(o.Licences) > 0:
		return errors.New("the slice has new roots or attestations, and no leaves")
	}
	if err := OfferedMove(shard, o).Check(nodes, date); err != nil {
		return err
	}
	return p.verifyOffer(nodes, shard, o)
}

// verifyOffer checks that the shard's replicas signed an offer's move with their present keys,
// and that five seats have attested any leaves. One batch takes them all: a round waits for this.
func (p Panel) verifyOffer(nodes *roster.Roster, shard uint16, o *wire.Offer) error {
	m, b := OfferedMove(shard, o), batch{Panel: p}
	signed, enough := m.signedBy(p.Network, nodes, o.Move, EvidenceOf(o))
	if m.stays() { // no follower is asked about that
		signed, enough = signed[:min(len(signed), 1)], len(signed) > 0
	}
	if !enough {
		return errUnsigned(shard)
	}
	if o.Added > 0 {
		if err := b.addQuorum(Fact{o.Round, shard, o.First, o.Last, m.Before, m.After, o.Added, o.Spends}, EvidenceOf(o)); err != nil {
			return err
		}
	}
	switch bad := firstInvalid(append(b.signed, signed...)); {
	case bad >= len(b.signed):
		return errUnsigned(shard)
	case bad >= 0:
		return b.origins[bad].invalid()
	}
	return nil
}

// EvidenceOf returns an offer's attestations.
func EvidenceOf(o *wire.Offer) Evidence {
	return Evidence{Added: o.Added, Spends: o.Spends, Votes: o.Votes, Licences: o.Licences}
}

// signedBy returns the signatures that must verify for a move with this evidence to
// count, unless they are not in the names of two of the shard's replicas, or of its only one.
func (m Move) signedBy(network proof.Hash, nodes *roster.Roster, s wire.MoveSignature, e Evidence) (signed []sigcheck.Signed, enough bool) {
	replicas, c := nodes.Replicas(m.From.Shard), s.Cosignature
	if int(max(s.Replica, c.Replica)) >= len(replicas) {
		return nil, false
	}
	signed = []sigcheck.Signed{{Key: proof.PublicKey(replicas[s.Replica].Key), Message: m.statement(network), Signature: s.Signature}}
	if len(replicas) == 1 {
		return signed, true
	}
	cosigned := sigcheck.Signed{Key: proof.PublicKey(replicas[c.Replica].Key), Message: m.Passage(e).statement(network), Signature: c.Signature}
	return append(signed, cosigned), c.Replica != s.Replica
}

func errUnsigned(shard uint16) error {
	return fmt.Errorf("no replica of shard %d signed its cut, or no other cosigned it", shard)
}

// Check applies the rules that hold whoever signed the move. date is the header's, in
// Unix milliseconds. No clock is read, so the sequencer can tell what the voters will say.
func (m Move) Check(nodes *roster.Roster, date int64) error {
	leap := uint64(wire.MaxSliceEntries)
	if m.restarts(nodes) {
		leap = fence.MaxRestartLeap
	}
	switch {
	case m.To.Term < m.From.Term || m.To.Index < m.From.Index:
		return errors.New("the cut goes back in the log")
	case !fence.LeavesRoom(m.From.Position, m.To, leap, time.UnixMilli(date)):
		return fmt.Errorf("a cut at term %d, index %d goes further than any log can have", m.To.Term, m.To.Index)
	case m.splits() && (m.Split.First <= m.From.First || m.Split.First > m.From.Last):
		return errors.New("the split is outside the shard's range")
	case m.splits() && !slices.Contains(nodes.Splits, roster.Split{Parent: m.From.Shard, Shard: m.Split.Shard, First: m.Split.First}):
		return errors.New("the roster has no such split")
	case m.splits() && nodes.CallsOff(m.Split.Shard):
		return errors.New("the split is called off")
	}
	return nil
}

// CheckMoves checks all that a child does to its parent's cut. It must follow the
// parent. There is one signature for each move that needs one, in the order of the parent's cut.
// The evidence is taken as it is: see CheckChild.
func CheckMoves(nodes *roster.Roster, parent, child chain.Block, signatures []wire.MoveSignature, evidence []Evidence) error {
	var signed []sigcheck.Signed
	var shards []uint16 // of each of those
	for _, span := range parent.Cut {
		m := MoveOf(parent, child, span)
		if err := m.Check(nodes, child.Header.Time); err != nil {
			return fmt.Errorf("shard %d: %w", span.Shard, err)
		}
		born, _ := child.Cut.Of(m.Split.Shard)
		if m.splits() && born != (proof.ShardCut{Shard: m.Split.Shard, First: m.Split.First, Last: span.Last}) {
			return fmt.Errorf("the new shard %d must start with an empty log, and all that shard %d gives up", m.Split.Shard, span.Shard)
		}
		if !m.NeedsSignature(nodes) {
			continue
		}
		if len(signatures) == 0 {
			return errUnsigned(span.Shard)
		}
		var e Evidence
		if m.After != m.Before && len(evidence) > 0 {
			e, evidence = evidence[0], evidence[1:]
		}
		next, enough := m.signedBy(child.Header.Network, nodes, signatures[0], e)
		if !enough {
			return errUnsigned(span.Shard)
		}
		signed, signatures = append(signed, next...), signatures[1:]
		shards = append(shards, slices.Repeat([]uint16{span.Shard}, len(next))...)
	}
	if bad := firstInvalid(signed); bad >= 0 {
		return errUnsigned(shards[bad])
	}
	return nil
}
