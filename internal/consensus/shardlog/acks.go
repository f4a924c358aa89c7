package shardlog

import (
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// The certifiers note a mark only with a follower's signature. So a follower signs its
// acknowledgements, and a leader counts none that it could not show them.

// signedAck is the last acknowledgement that this replica signed. An idle follower repeats it.
type signedAck struct {
	at        proof.Position
	link      proof.Hash
	signature *fence.Signature
}

// signAck returns the signature for an acknowledgement, or nil if its entry is of
// another term than its leader's: no mark is made of those.
func (l *Log) signAck(s *Signal) *fence.Signature {
	at := proof.Position{Term: s.Term, Index: s.Index}
	if s.Reject || !l.wal.Contains(at) {
		return nil
	}
	if link := l.wal.Link(at.Index); l.signed.at != at || l.signed.link != link {
		ack := fence.SignAck(l.env.Network.ID, l.env.Key, l.config.Shard, uint8(l.self), at, link)
		l.signed = signedAck{at, link, &ack.Signature}
	}
	return l.signed.signature
}

// takeAck reports whether a follower's acknowledgement is signed, or need not be. One
// that has copied a tree cannot name the link of its cut, which is marked already.
func (l *Log) takeAck(peer int, s *Signal) bool {
	if !l.wal.Contains(proof.Position{Term: s.Term, Index: s.Index}) {
		return true
	}
	signed := s.Ack != nil && l.leading.marker.Acknowledge(fence.Ack{Replica: uint8(peer), Index: s.Index, Link: l.wal.Link(s.Index), Signature: *s.Ack})
	return signed || s.Index <= l.Marked().Index
}
