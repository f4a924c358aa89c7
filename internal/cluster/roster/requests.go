package roster

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

// maxVacancies leaves a quorum to admit the newcomers.
const maxVacancies = Seats - proof.Quorum

// ErrOutdated marks a request for which the entry is too new or too old.
var ErrOutdated = errors.New("it was made for another entry")

// Request asks for a change in the next entry. Exactly one field is set.
//
// Each names what it replaces, so none can take effect twice, and of two that race only one does.
type Request struct {
	Admission *Admission `cbor:",omitempty"`
	Founding  *Founding  `cbor:",omitempty"`
	Change    *Change    `cbor:",omitempty"`
	Rotation  *Rotation  `cbor:",omitempty"`
	Step      *Step      `cbor:",omitempty"`
}

// Admission asks that a new incarnation hold a seat. The seat's key signs it.
type Admission struct {
	Seat     uint8
	Instance uint64
	// Replaces is the Since of the seat's present holder.
	Replaces  uint64
	Number    Number
	Signature proof.Signature
}

// Founding asks that entry 1 name the roster which the network already has. The seats ask for it by themselves.
//
// That roster may replace a certifier whose key still sits, and nobody may have approved that. So the entry keeps
// the sitting key, and the seat is vacant. The roster's key takes its place only with its admission.
type Founding struct {
	// Sitting is the rounds' committee.
	Sitting  proof.Committee
	Operator proof.PublicKey
	Roster   []byte
}

// Change asks for the operator's next roster.
type Change struct {
	// Replaces is the hash of the present one.
	Replaces proof.Hash
	Roster   []byte
	// SeatsOnly says that the roster changes nothing but certifiers. Their approvals may take days, in which
	// the operator's key is away. So it outlasts any Steps, and its certifiers then go into the roster that those have left.
	SeatsOnly bool `cbor:",omitempty"`
	Signature proof.Signature
}

// Rotation asks that Key be the operator's. That key signs it. It names no roster, so that a thief of the old key cannot outdate it.
type Rotation struct {
	Replaces, Key proof.PublicKey
	Signature     proof.Signature
}

// Statement returns the bytes to sign for a purpose. Each field must have a fixed size.
func Statement(purpose string, network proof.Hash, fields ...any) []byte {
	b := slices.Concat([]byte("keelstone/chain1/"+purpose+"\x00"), network[:])
	for _, field := range fields {
		var err error
		if b, err = binary.Append(b, binary.BigEndian, field); err != nil {
			panic(err)
		}
	}
	return b
}

// ToSign returns the statement that an Admission, a Change or a Rotation must have signed, and the place for the signature.
func (r Request) ToSign(network proof.Hash) (statement []byte, signature *proof.Signature) {
	switch {
	case r.Admission != nil:
		return r.Admission.statement(network), &r.Admission.Signature
	case r.Change != nil:
		return r.Change.statement(network), &r.Change.Signature
	}
	return r.Rotation.statement(network), &r.Rotation.Signature
}

// Sign signs such a request in place, and returns it.
func (r Request) Sign(network proof.Hash, key crypto.Signer) (_ Request, err error) {
	statement, signature := r.ToSign(network)
	*signature, err = signing.By(key, statement)
	return r, err
}

func (r Request) signInMemory(network proof.Hash, key ed25519.PrivateKey) Request {
	r, _ = r.Sign(network, key) // only a key elsewhere can fail
	return r
}

// Admit asks that the process which drew number replace the entry's holder of its seat. It is yet to be signed.
func (e *Entry) Admit(seat int, number Number) Request {
	return Request{Admission: &Admission{Seat: uint8(seat), Instance: e.Seats[seat].Instance, Replaces: e.Seats[seat].Since, Number: number}}
}

// NewAdmission is Entry.Admit, signed with a key in memory.
func NewAdmission(network proof.Hash, e *Entry, seat int, number Number, key ed25519.PrivateKey) Request {
	return e.Admit(seat, number).signInMemory(network, key)
}

// NewChange asks, with a key in memory, that a signed roster replace the one with this hash.
func NewChange(network, replaces proof.Hash, signed []byte, operator ed25519.PrivateKey) Request {
	return Request{Change: &Change{Replaces: replaces, Roster: signed}}.signInMemory(network, operator)
}

// NewRotation asks that a key in memory replace the operator's present one.
func NewRotation(network proof.Hash, replaces proof.PublicKey, key ed25519.PrivateKey) Request {
	return Request{Rotation: &Rotation{Replaces: replaces, Key: proof.PublicKey(key.Public().(ed25519.PublicKey))}}.signInMemory(network, key)
}

func (a *Admission) statement(network proof.Hash) []byte {
	return Statement("admission", network, a.Seat, a.Instance, a.Replaces, a.Number)
}

func (c *Change) statement(network proof.Hash) []byte {
	return Statement("change", network, c.Replaces, HashOf(c.Roster), c.SeatsOnly)
}

func (r *Rotation) statement(network proof.Hash) []byte {
	return Statement("rotation", network, r.Replaces, r.Key)
}

func (f *Founding) statement(network proof.Hash) []byte {
	return Statement("founding", network, f.Sitting, f.Operator, HashOf(f.Roster))
}

// kind is what each kind of request does.
type kind interface {
	statement(network proof.Hash) []byte
	// apply checks the request against now, and changes next.
	apply(network proof.Hash, now, next *View) error
}

// kind is nil unless exactly one field is set.
func (r Request) kind() kind {
	switch r {
	case Request{}:
	case Request{Admission: r.Admission}:
		return r.Admission
	case Request{Founding: r.Founding}:
		return r.Founding
	case Request{Change: r.Change}:
		return r.Change
	case Request{Rotation: r.Rotation}:
		return r.Rotation
	case Request{Step: r.Step}:
		return r.Step
	}
	return nil
}

// ID names what a request asks for, whatever its signature. It is zero for a malformed one.
func (r Request) ID() proof.Hash {
	if k := r.kind(); k != nil {
		return sha256.Sum256(k.statement(proof.Hash{}))
	}
	return proof.Hash{}
}

// Next returns what follows v if the seats grant these requests, as yet without votes. They are any admissions,
// in order of seat, and then at most one other. It is a pure function, so every seat gets the same answer.
func (v *View) Next(network proof.Hash, requests ...Request) (*View, error) {
	if len(requests) == 0 {
		return nil, errors.New("an entry must change something")
	}
	next, seat := v.Successor(), -1
	for i, r := range requests {
		k := r.kind()
		switch {
		case k == nil:
			return nil, errors.New("a request must be of one kind")
		case r.Admission != nil && int(r.Admission.Seat) > seat:
			seat = int(r.Admission.Seat)
		case r.Admission != nil || i < len(requests)-1:
			return nil, errors.New("an entry takes admissions in order of seat, and then at most one other request")
		}
		if (v.Height() == 0) != (r.Founding != nil) {
			return nil, fmt.Errorf("entry 1, and no other, names the roster that the network already has: %w", ErrOutdated)
		}
		if err := k.apply(network, v, next); err != nil {
			return nil, err
		}
	}
	e, voters := next.Entry(), next.Links[len(next.Links)-1].Entry.Committee()
	switch e.Link = e.Committee() != voters; {
	case e.Link && !oneKeyApart(e.Committee(), voters):
		return nil, errors.New("an entry can change only one certifier's key")
	case e.Vacancies() > maxVacancies:
		return nil, fmt.Errorf("at most %d new or moved certifiers can be waiting to join", maxVacancies)
	}
	return next, nil
}

func (a *Admission) apply(network proof.Hash, _, next *View) error {
	if a.Seat >= Seats || a.Number == (Number{}) {
		return errors.New("an admission must name a seat and a number")
	}
	h := &next.Entry().Seats[a.Seat]
	if h.Instance != a.Instance || h.Since != a.Replaces {
		return fmt.Errorf("the admission of %s: %w", CertifierName(int(a.Seat)), ErrOutdated)
	}
	if h.Key = next.Roster.Committee()[a.Seat]; !h.Key.Verify(a.statement(network), a.Signature) {
		return fmt.Errorf("%s did not sign its admission", CertifierName(int(a.Seat)))
	}
	h.Incarnation = Incarnation{next.Height(), a.Number}
	return nil
}

func (f *Founding) apply(network proof.Hash, _, next *View) error {
	*next = *(&View{Chain: Chain{Newest: Chosen{Entry: First(f.Sitting)}}}).Successor()
	e := next.Entry()
	e.Operator = f.Operator
	if err := next.setRoster(network, f.Roster); err != nil {
		return err
	}
	for seat, key := range f.Sitting {
		e.Seats[seat].Key = key
	}
	return nil
}

func (c *Change) apply(network proof.Hash, now, next *View) error {
	e := now.Entry()
	if c.Replaces != e.Roster && !c.outlasts(now) {
		return fmt.Errorf("the roster does not follow version %d: %w", e.Version, ErrOutdated)
	}
	if !e.Operator.Verify(c.statement(network), c.Signature) {
		return errors.New("the change is not signed by the operator's present key")
	}
	held := next.Entry().Seats
	if err := next.setRoster(network, c.Roster); err != nil {
		return err
	}
	if c.SeatsOnly {
		if err := next.takeSeats(now, held); err != nil {
			return err
		}
	}
	was, is := now.Roster.Committee(), next.Roster.Committee()
	for seat, key := range is {
		if key == was[seat] && key != held[seat].Key { // as Founding has left it
			next.Entry().Seats[seat].Key, next.Entry().Seats[seat].Incarnation = held[seat].Key, held[seat].Incarnation
		}
	}
	switch {
	case next.Roster.Version != e.Version+1:
		return fmt.Errorf("roster version %d cannot follow version %d", next.Roster.Version, e.Version)
	case now.AwaitsRoster(): // the present one may be a thief's, so it sets no conditions
		return nil
	}
	return now.Roster.CheckSuccessor(next.Roster)
}

// outlasts reports whether nothing but steps has come since the roster that a change of seats was made for.
func (c *Change) outlasts(now *View) bool {
	if !c.SeatsOnly || now.Roster.Steps == 0 {
		return false
	}
	version := Unverified(c.Roster).Version
	return now.Roster.SignedVersion() < version && version <= now.Roster.Version
}

// takeSeats keeps only the certifiers of a Successor's roster, and puts them into the one that follows now's. held is who had the seats before.
func (v *View) takeSeats(now *View, held [Seats]Holder) error {
	if now.AwaitsRoster() || v.Roster.Version > now.Roster.Version+1 || v.Roster.Version <= now.Roster.SignedVersion() {
		return fmt.Errorf("the change of seats: %w", ErrOutdated)
	}
	r := now.Roster.Next()
	for _, n := range v.Roster.Certifiers() {
		r.Put(n)
	}
	if err := r.Check(); err != nil {
		return err
	}
	v.Entry().Seats = held
	return v.derive(now, r)
}

func (r *Rotation) apply(network proof.Hash, now, next *View) error {
	if r.Replaces != now.Entry().Operator || r.Key == r.Replaces {
		return fmt.Errorf("the rotation does not replace the operator's present key: %w", ErrOutdated)
	}
	if !r.Key.Usable() || !r.Key.Verify(r.statement(network), r.Signature) {
		return errors.New("the rotation is not signed by the new key")
	}
	next.Entry().Operator = r.Key
	var err error
	next.Roster, err = next.open() // as a node would that skips this height
	return err
}

// setRoster makes a Successor name a roster, which its operator's key must have signed.
func (v *View) setRoster(network proof.Hash, signed []byte) error {
	e := v.Entry()
	r, err := Open(signed, network, e.Operator[:])
	if err != nil {
		return err
	}
	if !r.Lists(OperatorName, e.Operator[:]) {
		return errors.New("only a rotation can change the operator's key")
	}
	if r.Steps != 0 || r.DerivedFrom != (proof.Hash{}) { // it would pass for another's work
		return errors.New("a roster that the operator signs cannot say that the seats derived it")
	}
	e.SetRoster(r, signed)
	v.Roster, v.Signed = r, signed
	return nil
}

// derive makes a Successor name a roster that the seats have worked out. It has no signature: the entry's votes vouch for its hash.
func (v *View) derive(now *View, r *Roster) (err error) {
	r.DerivedFrom = now.Origin()
	if v.Signed, err = r.unsigned(); err != nil {
		return err
	}
	v.Entry().SetRoster(r, v.Signed)
	v.Roster, err = v.open() // as a node would that skips this height
	return err
}
