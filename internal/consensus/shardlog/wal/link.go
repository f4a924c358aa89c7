package wal

import (
	"crypto/sha256"

	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// LinkedTo returns the entry with its digest and its link: the SHA-256 of the link before it, its position and that digest.
func (e Entry) LinkedTo(previous proof.Hash) Entry {
	e.Previous, e.Digest = previous, sha256.Sum256(e.Data)
	e.Link = fence.Tip{Index: e.Index - 1, Link: previous}.Next(e.Term, e.Digest).Link
	return e
}

// Tip returns the position and the link of an index from the base to the last entry.
func (l *Log) Tip(index uint64) fence.Tip {
	at, _ := l.At(index)
	return fence.Tip{Term: at.Term, Index: at.Index, Link: l.Link(index)}
}

// Link returns the link of an index from the base to the last entry. It is zero for an
// entry of an earlier release, and for a base whose link the log has yet to be told.
func (l *Log) Link(index uint64) proof.Hash {
	if r := l.record(index); r != nil {
		return r.link
	}
	if next := l.record(index + 1); next != nil {
		return next.previous
	}
	return l.baseLink
}

// LinkBase gives the base its link, if it has none and no entry follows it.
func (l *Log) LinkBase(link proof.Hash) {
	if len(l.records) == 0 && l.baseLink.IsZero() && !link.IsZero() {
		l.baseLink = link
		l.queueState()
	}
}

// Vouched reports whether the last entry was appended as Vouched. That is forgotten if its header is lost.
func (l *Log) Vouched() bool { return len(l.records) > 0 && l.records[len(l.records)-1].vouched }
