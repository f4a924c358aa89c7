// Package fence makes the committee the witness of each shard's log, so that
// the log stays safe when a replica comes back on an old or empty disk.
//
// A replica leads a term only once five certifiers have granted its Claim, and
// an entry counts as committed only once five have noted a Mark at or past it.
// Any two sets of five share an honest certifier, and an honest certifier
//
//   - grants each term to one claim, and only above every term it has seen;
//   - returns its highest mark with each grant;
//   - notes no mark of a term below one it has granted;
//   - notes no mark without a follower's Ack, if the shard has followers, so
//     that one lying replica cannot mark an entry that nobody holds;
//   - notes no rival of its last mark in a term, and signs its answer, so that a follower need not
//     take its leader's word that an entry is marked: see chain.go and Proof;
//   - syncs before it answers.
//
// So a term has one leader, and that leader holds every marked entry, whatever
// the replicas' disks say. Claims and marks are signed by replicas, so a lying
// certifier can withhold or replay them but cannot invent one.
//
// It may hold a moved replica's former key, though. So one certifier's word
// counts only for what a present key signed, in a term that is Plausible.
// Anything else counts once three certifiers say it: see Vouched.
//
// A certifier that loses its disk forgets its word, and returns in a new generation once five peers have told it
// theirs. So each grant and note names its generation, and five count only within one. A quorum that was complete
// stays good in later generations, so no term ends with one.
//
// Registry is the certifier's half. Candidacy and Marker are the replica's.
package fence

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

// Domain tags of the five signed statements. Each ends in its format version.
const (
	claimTag = "keelstone/claim/1"
	markTag  = "keelstone/mark/2"
	ackTag   = "keelstone/ack/2"
	notedTag = "keelstone/noted/1"
	grantTag = "keelstone/grant/3"

	unlinkedMarkTag = "keelstone/mark/1"
)

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

func sign(key ed25519.PrivateKey, message []byte) Signature {
	return Signature(signing.Sign(key, message))
}

// Claim is a replica's signed bid to lead one term. The zero Claim is no claim.
type Claim struct {
	_       struct{} `cbor:",toarray"`
	Shard   uint16
	Term    uint64
	Replica uint8
	// Nonce differs at each start, so that a replica that has forgotten a term,
	// or a second process under its name, cannot be granted that term again.
	Nonce     uint64
	Signature Signature
}

// SignClaim returns the claim of the replica that holds key.
func SignClaim(network proof.Hash, key ed25519.PrivateKey, shard uint16, term uint64, replica uint8, nonce uint64) Claim {
	c := Claim{Shard: shard, Term: term, Replica: replica, Nonce: nonce}
	c.Signature = sign(key, c.message(claimTag, network))
	return c
}

// Owner is the name of the node that made the claim.
func (c Claim) Owner() string { return Signer(c.Shard, c.Replica) }

// Verify checks that the claim's owner signed it, with its present key or a former one.
func (c Claim) Verify(network proof.Hash, r *roster.Roster) error {
	if c.Term == 0 {
		return errors.New("there is no claim to term 0")
	}
	if err := r.Verify(c.Owner(), c.message(claimTag, network), c.Signature[:]); err != nil {
		return fmt.Errorf("the claim to term %d is %w", c.Term, err)
	}
	return nil
}

// Current reports whether the claim's owner signed it with its present key.
func (c Claim) Current(network proof.Hash, r *roster.Roster) bool {
	return c.Term != 0 && c.Replica != byOperator && signedNowBy(r, c.Owner(), c.message(claimTag, network), c.Signature)
}

func (c Claim) message(tag string, network proof.Hash) []byte {
	return statement(tag, network, c.Shard, c.Replica, c.Term, c.Nonce)
}

// Mark is a leader's signed statement that a majority of its shard has synced
// the log up to a position of its own term. The zero Mark marks the empty log.
type Mark struct {
	_         struct{} `cbor:",toarray"`
	Term      uint64
	Index     uint64
	Replica   uint8
	Signature Signature
	// Link is the entry's, and so binds the data of all before it. It is zero in a mark that an earlier release stored.
	Link proof.Hash
}

// SignMark returns the mark of an entry by the owner of claim, who holds key.
func SignMark(network proof.Hash, key ed25519.PrivateKey, claim Claim, index uint64, link proof.Hash) Mark {
	m := Mark{Term: claim.Term, Index: index, Replica: claim.Replica, Link: link}
	m.Signature = sign(key, m.message(network, claim.Shard))
	return m
}

// Position is the last position that the mark covers.
func (m Mark) Position() proof.Position { return proof.Position{Term: m.Term, Index: m.Index} }

// Tip is the entry that the mark names.
func (m Mark) Tip() Tip { return Tip{Term: m.Term, Index: m.Index, Link: m.Link} }

// Verify checks that the mark is zero or was signed by a replica of the shard.
func (m Mark) Verify(network proof.Hash, r *roster.Roster, shard uint16) error {
	if m == (Mark{}) {
		return nil
	}
	if err := r.Verify(roster.AggregatorName(shard, int(m.Replica)), m.message(network, shard), m.Signature[:]); err != nil {
		return fmt.Errorf("the mark at term %d, index %d is %w", m.Term, m.Index, err)
	}
	return nil
}

// current reports whether the mark is zero or was signed by a replica's present key.
func (m Mark) current(network proof.Hash, r *roster.Roster, shard uint16) bool {
	return m == Mark{} || signedNowBy(r, roster.AggregatorName(shard, int(m.Replica)), m.message(network, shard), m.Signature)
}

func (m Mark) message(network proof.Hash, shard uint16) []byte {
	if m.Link.IsZero() {
		return statement(unlinkedMarkTag, network, shard, m.Replica, m.Term, m.Index)
	}
	return append(statement(markTag, network, shard, m.Replica, m.Term, m.Index), m.Link[:]...)
}

// Grant is a certifier's signed consent to a claim, with the highest mark that it held.
type Grant struct {
	_         struct{} `cbor:",toarray"`
	Seat      uint8
	Mark      proof.Position
	Link      proof.Hash // of that mark
	Noted     *Tip       // the last mark that it has noted itself, if it knows: see chain.go
	Signature Signature
}

// SignGrant returns the grant of the seat that holds key and mark, in a generation.
func SignGrant(network proof.Hash, key ed25519.PrivateKey, c Claim, generation uint64, seat uint8, mark Mark, noted *Tip) Grant {
	g := Grant{Seat: seat, Mark: mark.Position(), Link: mark.Link, Noted: noted}
	g.Signature = sign(key, g.message(network, c, generation))
	return g
}

func (g Grant) message(network proof.Hash, c Claim, generation uint64) []byte {
	b := append(c.message(grantTag, network), g.Seat)
	b = binary.BigEndian.AppendUint64(b, g.Mark.Term)
	b = append(binary.BigEndian.AppendUint64(b, g.Mark.Index), g.Link[:]...)
	b = binary.BigEndian.AppendUint64(b, generation)
	if t := g.Noted; t != nil {
		b = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, t.Term), t.Index), t.Link[:]...)
	}
	return b
}

func (g Grant) valid(network proof.Hash, r *roster.Roster, c Claim, generation uint64) bool {
	return signedNowBy(r, roster.CertifierName(int(g.Seat)), g.message(network, c, generation), g.Signature)
}

// Mandate shows who owns a term: a claim, and five grants of one generation, in order of seat.
type Mandate struct {
	Claim      Claim
	Grants     []Grant
	Generation uint64 `cbor:",omitempty"`
}

// Verify checks that the term is the claimant's, and that a log which ends at
// last is long enough to lead it. Only present keys count.
func (t *Mandate) Verify(network proof.Hash, r *roster.Roster, last proof.Position) error {
	if len(t.Grants) != proof.Quorum {
		return fmt.Errorf("%d grants, not %d", len(t.Grants), proof.Quorum)
	}
	for i, g := range t.Grants {
		switch {
		case i > 0 && g.Seat <= t.Grants[i-1].Seat:
			return errors.New("grants are repeated or out of order")
		case g.Mark.Compare(last) > 0:
			return fmt.Errorf("the log stops short of the mark held by seat %d", g.Seat)
		case !g.valid(network, r, t.Claim, t.Generation):
			return fmt.Errorf("the grant of seat %d is not signed by it", g.Seat)
		}
	}
	if !t.Claim.Current(network, r) {
		return fmt.Errorf("the claim is not signed by the present key of %s", t.Claim.Owner())
	}
	return nil
}

// Granted reports whether five seats granted the claim. A term can outlast the
// certifiers that granted it, so their former keys count.
func (t *Mandate) Granted(network proof.Hash, r *roster.Roster) bool {
	return t.signers(network, r, signedBy) == proof.Quorum
}

// Attested is Granted for a roster that may lack the newest certifiers: it also takes three grants by present
// keys, as one of those is an honest certifier's. That is enough to follow a leader, and not to elect one.
func (t *Mandate) Attested(network proof.Hash, r *roster.Roster) bool {
	return t.signers(network, r, signedNowBy) >= vouchers || t.Granted(network, r)
}

// Verified returns the mandate with only the grants that present keys signed.
func (t *Mandate) Verified(network proof.Hash, r *roster.Roster) Mandate {
	return Mandate{t.Claim, slices.DeleteFunc(slices.Clone(t.Grants), func(g Grant) bool {
		return !g.valid(network, r, t.Claim, t.Generation)
	}), t.Generation}
}

// signers counts the grants that verify. It is zero unless they are of five different seats.
func (t *Mandate) signers(network proof.Hash, r *roster.Roster, signed func(*roster.Roster, string, []byte, Signature) bool) (count int) {
	for i, g := range t.Grants {
		if len(t.Grants) != proof.Quorum || i > 0 && g.Seat <= t.Grants[i-1].Seat {
			return 0
		}
		if signed(r, roster.CertifierName(int(g.Seat)), g.message(network, t.Claim, t.Generation), g.Signature) {
			count++
		}
	}
	return count
}

func statement(tag string, network proof.Hash, shard uint16, replica uint8, term, value uint64) []byte {
	b := append(make([]byte, 0, 128), tag...)
	b = append(b, network[:]...)
	b = append(binary.BigEndian.AppendUint16(b, shard), replica)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, term), value)
}

func signedBy(r *roster.Roster, name string, message []byte, sig Signature) bool {
	n, ok := r.Node(name)
	return ok && n.Signed(message, sig[:])
}

func signedNowBy(r *roster.Roster, name string, message []byte, sig Signature) bool {
	n, ok := r.Node(name)
	return ok && n.SignedNow(message, sig[:])
}
