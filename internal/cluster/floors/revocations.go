package floors

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Copies of a certifier's folder can each change its list of checkers, and then no order of whole lists is
// right. So a seat revokes one checker's key at a time, and whoever has two sets of revocations takes their union.

// MaxRevocations bounds what is kept for one seat, which may lie. The oldest are dropped, so a seat can always revoke another key.
const MaxRevocations = 4 * roster.MaxCheckers

// Revocation is a seat's signed word that a key never counts again, nor any approval
// of that checker before Serial. The second covers a key that only another copy of the folder knows.
type Revocation struct {
	Checker   string          `json:"checker"`
	Key       proof.PublicKey `json:"key,omitzero"` // zero if the folder knew of none
	Serial    int64           `json:"serial"`
	Signature proof.Signature `json:"signature"`
}

// Revoke signs a revocation with a seat's key.
func Revoke(network proof.Hash, seat ed25519.PrivateKey, checker string, key proof.PublicKey, serial int64) Revocation {
	r := Revocation{Checker: checker, Key: key, Serial: serial}
	r.Signature = proof.Signature(ed25519.Sign(seat, r.Statement(network)))
	return r
}

// Statement is what the seat's key signs.
func (r Revocation) Statement(network proof.Hash) []byte {
	return fmt.Appendf(nil, "keelstone/revocation1 %s %s %d %s", network, r.Key, r.Serial, r.Checker)
}

// signedBy also bounds the revocation's size, as a node's name is short.
func (r Revocation) signedBy(network proof.Hash, seat proof.PublicKey) bool {
	_, named := roster.ParseName(r.Checker)
	return named && seat.Verify(r.Statement(network), r.Signature)
}

func (r Revocation) sameSubject(other Revocation) bool {
	return r.Key == other.Key && r.Checker == other.Checker
}

func newestFirst(a, b Revocation) int {
	return cmp.Or(cmp.Compare(b.Serial, a.Serial), cmp.Compare(a.Checker, b.Checker), bytes.Compare(a.Key[:], b.Key[:]))
}

// Revocations are one seat's, newest first. They are immutable.
type Revocations []Revocation

// lacks reports whether With would keep r.
func (s Revocations) lacks(r Revocation) bool {
	at, held := slices.BinarySearchFunc(s, r, newestFirst)
	return !held && at < MaxRevocations && !slices.ContainsFunc(s[:at], r.sameSubject)
}

// With returns the union. It is the same in whatever order revocations arrive.
func (s Revocations) With(more ...Revocation) Revocations {
	for _, r := range more {
		if s.lacks(r) {
			s = slices.DeleteFunc(slices.Clone(s), r.sameSubject)
			at, _ := slices.BinarySearchFunc(s, r, newestFirst)
			s = slices.Insert(s, at, r)[:min(len(s)+1, MaxRevocations)]
		}
	}
	return s
}

// Names reports whether a key itself is revoked.
func (s Revocations) Names(key proof.PublicKey) bool {
	return slices.ContainsFunc(s, func(r Revocation) bool { return r.Key == key })
}

// CheckerApproval is a seat's consent to the key that one checker attests with.
type CheckerApproval struct {
	Key    proof.PublicKey
	Serial int64
}

// CheckerList is what a certifier's folder says of its checkers.
type CheckerList struct {
	Approved map[string]CheckerApproval // by checker's name
	Revoked  Revocations
	// Floor is the serial of the last list that an earlier release signed. Those releases
	// withdrew a key by leaving it out of a later list, so no approval before that list counts.
	Floor int64
}

// InForce returns the keys that count, given what else is known of the seat.
func (l CheckerList) InForce(known Set) map[string]proof.PublicKey {
	revoked, floor := known.Revoked.With(l.Revoked...), max(l.Floor, known.Floors[Checkers].Serial)
	if len(revoked) == MaxRevocations { // any approval before these may have had a revocation that was dropped
		floor = max(floor, revoked[len(revoked)-1].Serial)
	}
	keys := map[string]proof.PublicKey{}
	for name, a := range l.Approved {
		ends := func(r Revocation) bool { return r.Key == a.Key || r.Checker == name && a.Serial < r.Serial }
		if Reaches(a.Serial, floor) && !slices.ContainsFunc(revoked, ends) {
			keys[name] = a.Key
		}
	}
	return keys
}
