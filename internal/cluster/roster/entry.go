package roster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"keelstone.example/keelstone/proof"
)

// Number is the random number that a certifier draws when it asks to be admitted.
type Number [16]byte

// MarshalText writes the number in hex.
func (n Number) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (n *Number) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(n)) {
		return errors.New("an incarnation's number is not 16 bytes long")
	}
	_, err := hex.Decode(n[:], text)
	return err
}

// Incarnation is one life of a certifier's data, from its admission until the data is lost.
// The zero Incarnation is that of a seat which has kept its data since the chain began.
type Incarnation struct {
	// Since is the height of the entry that admitted it.
	Since  uint64 `json:"since,omitzero"`
	Number Number `json:"number,omitzero"`
}

// Holder is who fills a seat.
type Holder struct {
	Key      proof.PublicKey `json:"key"`
	Instance uint64          `json:"instance,omitzero"` // as in Node
	Incarnation
}

// Vacant reports whether the seat has a new key or instance, which has yet to be admitted.
func (h Holder) Vacant() bool { return h.Since > 0 && h.Number == Number{} }

// Entry is one state of the network's membership. The seats choose one at each height.
//
// The entry at height 0 has only the sitting committee's keys, so the rounds'
// handovers vouch for it. Until a later one counts, a node obeys the roster in its folder.
type Entry struct {
	Height   uint64     `json:"height"`
	Previous proof.Hash `json:"previous,omitzero"`
	// Voters is the hash of the newest earlier entry that is a link. The keys in that one chose this.
	Voters proof.Hash `json:"voters,omitzero"`
	// Link says that the certifiers' keys are not those of the entry before.
	Link bool `json:"link,omitzero"`
	// Version is the roster's, and Roster the hash of its signed form.
	Version uint64     `json:"roster_version,omitzero"`
	Roster  proof.Hash `json:"roster_hash,omitzero"`
	// Operator is the key that must sign the next roster. Just after a rotation it has not signed this one.
	Operator proof.PublicKey `json:"operator_key,omitzero"`
	Seats    [Seats]Holder   `json:"seats"`
}

// First returns the entry at height 0.
func First(committee proof.Committee) Entry {
	e := Entry{Link: true}
	for seat, key := range committee {
		e.Seats[seat].Key = key
	}
	return e
}

// Hash names the entry.
func (e *Entry) Hash() proof.Hash {
	b := append(make([]byte, 0, 640), "keelstone/entry1"...)
	b, _ = binary.Append(b, binary.BigEndian, e) // all its fields have a fixed size
	return sha256.Sum256(b)
}

// HashOf names a signed roster.
func HashOf(signed []byte) proof.Hash { return sha256.Sum256(signed) }

// Generation is the height at which a seat last changed hands. Five answers count only within one generation.
func (e *Entry) Generation() (g uint64) {
	for i := range e.Seats {
		g = max(g, e.Seats[i].Since)
	}
	return g
}

// Lists reports whether the entry gives a seat to the process with this key and incarnation.
func (e *Entry) Lists(seat int, key ed25519.PublicKey, in Incarnation) bool {
	if seat < 0 || seat >= Seats {
		return false
	}
	h := &e.Seats[seat]
	return key.Equal(ed25519.PublicKey(h.Key[:])) && h.Incarnation == in && !h.Vacant()
}

// Committee lists the keys that vote on the next entry. The rounds have their own, which follows by a handover.
func (e *Entry) Committee() (c proof.Committee) {
	for seat := range c {
		c[seat] = e.Seats[seat].Key
	}
	return c
}

// Vacancies counts the vacant seats.
func (e *Entry) Vacancies() (n int) {
	for _, h := range e.Seats {
		if h.Vacant() {
			n++
		}
	}
	return n
}

// Successor returns the entry at the next height, with nothing else changed as yet.
func (e *Entry) Successor() Entry {
	next := *e
	next.Height, next.Previous, next.Voters, next.Link = e.Height+1, e.Hash(), e.newestLink(), false
	return next
}

func (e *Entry) newestLink() proof.Hash {
	if e.Link {
		return e.Hash()
	}
	return e.Voters
}

// SetRoster makes a Successor name a roster. A seat whose key or instance that changes becomes vacant.
// The first roster changes no hands: it only says which instances are running.
func (e *Entry) SetRoster(r *Roster, signed []byte) {
	first := e.Roster == proof.Hash{}
	e.Version, e.Roster = r.Version, HashOf(signed)
	for _, n := range r.Certifiers() {
		h, key := &e.Seats[n.Index], proof.PublicKey(n.Key)
		e.Link = e.Link || h.Key != key
		if h.Key != key || h.Instance != n.Instance && !first {
			h.Incarnation = Incarnation{Since: e.Height}
		}
		h.Key, h.Instance = key, n.Instance
	}
}
