package ballot

import (
	"errors"
	"fmt"
	"math/bits"

	"keelstone.example/keelstone/proof"
)

// Seats is a set of certifiers.
type Seats uint8

// Add puts a seat in the set.
func (s *Seats) Add(seat int) { *s |= 1 << seat }

// Has reports whether a seat is in the set.
func (s Seats) Has(seat int) bool { return s&(1<<seat) != 0 }

// Len counts the seats.
func (s Seats) Len() int { return bits.OnesCount8(uint8(s)) }

// Quorum reports whether there are enough seats to certify.
func (s Seats) Quorum() bool { return s.Len() >= proof.Quorum }

// Blocking reports whether the other seats are too few to certify.
func (s Seats) Blocking() bool { return s.Len() > proof.CommitteeSize-proof.Quorum }

// Tally collects votes for a list of statements. A certifier counts only if it
// signed them all.
type Tally struct {
	Voted      Seats
	epoch      Epoch
	statements [][]byte
	signatures [proof.CommitteeSize][]proof.Signature
}

// NewTally returns a tally with no votes.
func NewTally(e Epoch, statements ...[]byte) *Tally { return &Tally{epoch: e, statements: statements} }

// Add verifies and counts one certifier's signatures, one for each statement.
// Repeats, and votes beyond a quorum, are ignored unchecked.
func (t *Tally) Add(seat int, signatures []proof.Signature) error {
	if t.Voted.Quorum() {
		return nil
	}
	return t.AddSpare(seat, signatures)
}

// AddSpare is Add, but also counts votes beyond a quorum.
func (t *Tally) AddSpare(seat int, signatures []proof.Signature) error {
	if t.Voted.Has(seat) {
		return nil
	}
	if len(signatures) != len(t.statements) {
		return fmt.Errorf("%d signatures for %d statements", len(signatures), len(t.statements))
	}
	for i, signature := range signatures {
		if !t.epoch.signed(proof.Vote{Signer: uint8(seat), Signature: signature}, t.statements[i]) {
			return errors.New("the signature does not verify")
		}
	}
	t.Voted.Add(seat)
	t.signatures[seat] = signatures
	return nil
}

// Votes returns the votes for statement i, in seat order.
func (t *Tally) Votes(i int) []proof.Vote {
	var votes []proof.Vote
	for seat, signatures := range t.signatures {
		if t.Voted.Has(seat) {
			votes = append(votes, proof.Vote{Signer: uint8(seat), Signature: signatures[i]})
		}
	}
	return votes
}

// Canvass collects the statuses of one ballot, and picks the base to build on.
type Canvass struct {
	Answered Seats
	epoch    Epoch
	ballot   proof.Ballot
	statuses [proof.CommitteeSize]Status
	locks    [proof.CommitteeSize]*Prepared
}

// NewCanvass returns a canvass with no statuses.
func NewCanvass(e Epoch, b proof.Ballot) *Canvass { return &Canvass{epoch: e, ballot: b} }

// Add verifies and counts a certifier's status. Its lock may be nil. A floor needs no
// proof: a false one only gets that status passed over.
func (c *Canvass) Add(seat int, m *Promised) error {
	if c.Answered.Has(seat) {
		return nil
	}
	lock := m.Lock
	status := Status{proof.Vote{Signer: uint8(seat), Signature: m.Signature}, higher(lock.Rank(), m.Floor)}
	if !c.epoch.signed(status.Vote, c.epoch.StatusStatement(c.ballot, status.Lock)) {
		return errors.New("the signature does not verify")
	}
	if status.Lock.Ballot.Compare(c.ballot) >= 0 {
		return errors.New("the lock is not from a lower ballot")
	}
	if lock != nil {
		if err := c.epoch.Verify(lock); err != nil {
			return err
		}
	}
	c.Answered.Add(seat)
	c.statuses[seat], c.locks[seat] = status, lock
	return nil
}

// PassOver keeps the locks of which unusable is true from being chosen. Their
// statuses then count only towards a base that ranks at least as high.
func (c *Canvass) PassOver(unusable func(*Prepared) bool) {
	for seat, lock := range c.locks {
		if lock != nil && unusable(lock) {
			c.locks[seat] = nil
		}
	}
}

// Choose returns the highest of known and the locks, and the statuses that
// justify it, once there are five.
//
// A base must come with every block between it and the newest certified header,
// or history would have a hole. An honest lock always does, so a lock that does
// not is passed over, together with its status.
func (c *Canvass) Choose(known *Prepared, certified proof.Header) (base *Prepared, statuses []Status, ok bool) {
	for _, p := range append([]*Prepared{known}, c.locks[:]...) {
		if p == nil || base != nil && p.Rank().Compare(base.Rank()) <= 0 {
			continue
		}
		if _, whole := p.Above(certified); whole {
			base = p
		}
	}
	if base == nil {
		return nil, nil, false
	}
	backers := c.Backers(base)
	for seat, status := range c.statuses {
		if backers.Has(seat) && len(statuses) < proof.Quorum {
			statuses = append(statuses, status)
		}
	}
	return base, statuses, len(statuses) == proof.Quorum
}

// Backers returns the seats whose statuses allow a base.
func (c *Canvass) Backers(base *Prepared) (seats Seats) {
	for seat, status := range c.statuses {
		if c.Answered.Has(seat) && status.Lock.Compare(base.Rank()) <= 0 {
			seats.Add(seat)
		}
	}
	return seats
}
