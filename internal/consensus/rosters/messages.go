package rosters

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func init() { wire.Register[Report]() }

// Report is the one message between seats. It has all that its sender now says, so any one makes up for those that were lost.
// It also passes between programs of different protocols, so that an upgrade can be called off: its form must not change.
type Report struct {
	// Height is that of the entry which the sender has installed. The votes are on the next.
	Height uint64
	Counts bool
	Roster proof.Hash // of that entry's

	Installed *proof.Signature `cbor:",omitempty"`
	// Backs names the requests that the sender would grant, with any step that it urges last, and Holds all that it has.
	Backs, Holds []proof.Hash `cbor:",omitempty"`
	Votes

	// The rest may be large, and is sent only to a seat that lacks it.
	Request  *roster.Request `cbor:",omitempty"`
	Proposal *Proposal       `cbor:",omitempty"`
	Lock     *Lock           `cbor:",omitempty"` // for the leader: the one that Status names
	Chain    *roster.Chain   `cbor:",omitempty"`
}

// Idle reports whether the sender has nothing under way.
func (m *Report) Idle() bool {
	return m.Counts && len(m.Backs) == 0 && m.Status == nil && m.Chain == nil
}

// Votes are a seat's latest of each kind, at one height.
type Votes struct {
	Status   *Status `cbor:",omitempty"`
	Prepared *Vote   `cbor:",omitempty"`
	Locked   *Vote   `cbor:",omitempty"`
	Commit   *Vote   `cbor:",omitempty"` // of no ballot
}

// Status is a seat's promise to vote in no lower ballot.
type Status struct {
	Seat   uint8
	Ballot uint64
	// Locked is the ballot of its lock, or zero.
	Locked    uint64
	Signature proof.Signature
}

// Choice is an entry in a ballot.
type Choice struct {
	Ballot uint64
	Entry  proof.Hash
}

// Vote is one seat's signature for a choice.
type Vote struct {
	Choice
	Signature proof.Signature
}

// Prepared shows that five seats have prepared a choice.
type Prepared struct {
	Choice
	Votes roster.Votes
}

// Lock is such a choice, with the requests from which its entry follows.
type Lock struct {
	Prepared
	Requests []roster.Request
}

// Proposal is a leader's choice for its ballot.
type Proposal struct {
	Ballot   uint64
	Requests []roster.Request
	// Statuses are five or more for this ballot, in order of seat.
	Statuses []Status
	// Earlier is needed if any of those shows a lock.
	Earlier *Prepared `cbor:",omitempty"`
}

// election is the choice of the entry that follows a view.
type election struct {
	network proof.Hash
	view    *roster.View
	// keys are the entry's. At height 0 that has only the roster's word for them, so they are the rounds' committee.
	keys proof.Committee
}

func (e election) height() uint64 { return e.view.Height() + 1 }

func (e election) key(seat uint8) proof.PublicKey { return e.keys[seat] }

// leader returns the seat that a ballot belongs to. Each height begins one seat further on, so that no liar leads them all.
func (e election) leader(ballot uint64) uint8 {
	return uint8((e.height()%roster.Seats + ballot%roster.Seats) % roster.Seats)
}

func (e election) statusStatement(ballot, locked uint64) []byte {
	return roster.Statement("status", e.network, e.height(), ballot, locked)
}

func (e election) prepareStatement(c Choice) []byte {
	return roster.Statement("prepare", e.network, e.height(), c)
}

func (e election) lockStatement(c Choice) []byte {
	return roster.Statement("lock", e.network, e.height(), c)
}

func (e election) commitStatement(c Choice) []byte {
	return roster.CommitStatement(e.network, e.height(), c.Entry)
}

func (e election) installedStatement() []byte {
	return roster.InstalledStatement(e.network, e.view.Height(), e.view.Entry().Hash())
}

func (e election) validStatus(s *Status) bool {
	return s.Seat < roster.Seats && e.key(s.Seat).Verify(e.statusStatement(s.Ballot, s.Locked), s.Signature)
}

func (e election) validPrepared(p *Prepared) bool {
	return p.Votes.Quorum(e.keys, e.prepareStatement(p.Choice))
}

// candidate is an entry that may be chosen, with the requests from which it follows.
type candidate struct {
	requests []roster.Request
	next     *roster.View
	hash     proof.Hash
}

func (e election) candidate(requests ...roster.Request) (*candidate, error) {
	next, err := e.view.Next(e.network, requests...)
	if err != nil {
		return nil, err
	}
	return &candidate{requests, next, next.Entry().Hash()}, nil
}
