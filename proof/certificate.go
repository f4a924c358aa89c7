package proof

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"keelstone.example/keelstone/internal/sys/exactjson"
)

// Any two quorums share three certifiers, so one of them is honest.
const (
	CommitteeSize = 7
	Quorum        = 5
)

// CommitDomain starts the message that a certifier signs to certify a header.
const CommitDomain = "keelstone/commit1"

// Committee holds the certifiers' keys by seat.
type Committee [CommitteeSize]PublicKey

// Hash returns the value that a header's NextCommittee holds.
func (c Committee) Hash() Hash { return sha256.Sum256(c.Append([]byte{CommitteeTag})) }

// Append appends the keys in seat order.
func (c Committee) Append(dst []byte) []byte {
	for _, key := range c {
		dst = append(dst, key[:]...)
	}
	return dst
}

// UnmarshalJSON reads exactly seven keys.
func (c *Committee) UnmarshalJSON(data []byte) error {
	return exactjson.List(data, c[:], "a committee's keys")
}

// Check reports an empty seat, or a key that holds two and would vote twice.
// A key that nobody can sign for passes: if a network has ever seated one, its
// files must still open. No vote by such a key verifies.
func (c Committee) Check() error {
	for i, key := range c {
		if key == (PublicKey{}) {
			return invalid("committee: seat %d has no key", i)
		}
		for j := range i {
			if c[j] == key {
				return invalid("committee: seats %d and %d have the same key", j, i)
			}
		}
	}
	return nil
}

// CheckSeating is Check for a committee that is about to follow sitting, which is
// zero for a new network. Somebody must be able to sign for each key that is new.
// Those that stay are let be, so that two bad ones can be replaced in turn.
func (c Committee) CheckSeating(sitting Committee) error {
	if err := c.Check(); err != nil {
		return err
	}
	for seat, key := range c {
		if key != sitting[seat] && !key.Usable() {
			return invalid("committee: nobody can sign for the key of seat %d, %s", seat, key)
		}
	}
	return nil
}

// VerifyVotes checks that votes are a quorum's signatures over message. Seats
// must strictly increase, and one bad vote fails the whole, spare or not.
func (c Committee) VerifyVotes(message []byte, votes []Vote) error {
	return c.verifyVotes(message, votes, PublicKey.Verify)
}

func (c Committee) verifyVotes(message []byte, votes []Vote, verify func(PublicKey, []byte, Signature) bool) error {
	if len(votes) < Quorum {
		return invalid("certificate: %d votes, want at least %d", len(votes), Quorum)
	}
	for i, vote := range votes {
		if vote.Signer >= CommitteeSize {
			return invalid("certificate: there is no certifier %d", vote.Signer)
		}
		if i > 0 && vote.Signer <= votes[i-1].Signer {
			return invalid("certificate: certifier %d is repeated or out of order", vote.Signer)
		}
		if !verify(c[vote.Signer], message, vote.Signature) {
			return invalid("certificate: certifier %d did not sign this", vote.Signer)
		}
	}
	return nil
}

// Ballot names one attempt, by one sequencer, to certify rounds.
type Ballot struct {
	Term    uint64 `json:"term"`
	Attempt uint64 `json:"attempt"`
}

// Compare orders ballots by term and then attempt.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Term, other.Term), cmp.Compare(b.Attempt, other.Attempt))
}

// Vote is one certifier's signature.
type Vote struct {
	Signer    uint8     `json:"signer"` // seat, from 0
	Signature Signature `json:"signature"`
}

// Certificate is a quorum of votes from one ballot, sorted by seat.
type Certificate struct {
	Ballot `json:"ballot"`
	Votes  []Vote `json:"votes"`
}

// CommitMessage returns what each vote in a header's certificate signs.
func CommitMessage(network Hash, epoch uint32, ballot Ballot, header Hash) []byte {
	m := make([]byte, 0, len(CommitDomain)+2*HashSize+4+16)
	m = append(append(m, CommitDomain...), network[:]...)
	m = binary.BigEndian.AppendUint32(m, epoch)
	m = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(m, ballot.Term), ballot.Attempt)
	return append(m, header[:]...)
}
