package wal

import (
	"crypto/sha256"
	"encoding/binary"

	"keelstone.example/keelstone/proof"
)

const linkTag = "keelstone/link/1"

// LinkedTo returns the entry with its link: the SHA-256 of the link before it, its position and its data.
func (e Entry) LinkedTo(previous proof.Hash) Entry {
	head := append(append(make([]byte, 0, sha256.BlockSize), linkTag...), previous[:]...)
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(head, e.Term), e.Index))
	hash.Write(e.Data)
	e.Previous, e.Link = previous, proof.Hash(hash.Sum(nil))
	return e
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
