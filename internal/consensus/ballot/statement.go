package ballot

import (
	"cmp"
	"encoding/binary"

	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
)

// Each signed statement starts with its domain, which ends in its version.
const (
	openDomain    = "keelstone/open1"
	statusDomain  = "keelstone/status1"
	prepareDomain = "keelstone/prepare1"
	lockDomain    = "keelstone/lock1"
	endorseDomain = "keelstone/endorse1"
)

// Epoch is one committee's time in office. Ballots and locks do not outlive it.
type Epoch struct {
	Number    uint32
	Committee proof.Committee
	// Base is the certified header that the epoch starts from: the genesis, or
	// the last round of the epoch before.
	Base proof.Header
	// generation is that of the statements which the Epoch makes: see In.
	generation uint64
}

// In returns the epoch, making its statements in a generation. Each Open, status, prepare vote and lock vote
// names one, so five of them count together only if no seat changed hands between them.
func (e Epoch) In(generation uint64) Epoch {
	e.generation = generation
	return e
}

// CurrentEpoch returns the epoch that follows handovers, which are verified.
func CurrentEpoch(network *proof.Network, handovers []proof.Handover) Epoch {
	if len(handovers) == 0 {
		return Epoch{Committee: network.Committee, Base: network.Genesis}
	}
	last := handovers[len(handovers)-1]
	return Epoch{Number: last.Epoch + 1, Committee: last.Next, Base: last.Header}
}

// Panel returns the seats that attest in the epoch.
func (e Epoch) Panel() attest.Panel {
	return attest.Panel{Network: e.Base.Network, Epoch: e.Number, Committee: e.Committee}
}

// Rank orders prepare certificates. The zero Rank is the epoch's base.
type Rank struct {
	Ballot proof.Ballot
	Round  uint64
}

// Compare orders ranks by ballot and then round.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(r.Ballot.Compare(other.Ballot), cmp.Compare(r.Round, other.Round))
}

func higher(a, b Rank) Rank {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// Promise is a ballot, and the one generation in which a seat signs for it.
type Promise struct {
	Ballot     proof.Ballot
	Generation uint64 `cbor:",omitempty"`
}

// Compare orders promises by how much they rule out. Of two with one ballot, that of the earlier
// generation rules out more: a seat that has left it signs nothing more in that ballot.
func (p Promise) Compare(other Promise) int {
	return cmp.Or(p.Ballot.Compare(other.Ballot), cmp.Compare(other.Generation, p.Generation))
}

func (e Epoch) statement(domain string, b proof.Ballot) []byte {
	m := append(append(make([]byte, 0, 128), domain...), e.Base.Network[:]...)
	return appendBallot(binary.BigEndian.AppendUint32(m, e.Number), b)
}

// dated ends a statement of fixed length with the generation. Generation 0 adds nothing, so stored votes verify.
func (e Epoch) dated(m []byte) []byte {
	if e.generation == 0 {
		return m
	}
	return binary.BigEndian.AppendUint64(m, e.generation)
}

func (e Epoch) openStatement(b proof.Ballot) []byte { return e.dated(e.statement(openDomain, b)) }

func appendBallot(m []byte, b proof.Ballot) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(m, b.Term), b.Attempt)
}

// StatusStatement says: I vote in no ballot below b, and my lock has this rank.
func (e Epoch) StatusStatement(b proof.Ballot, lock Rank) []byte {
	return e.dated(binary.BigEndian.AppendUint64(appendBallot(e.statement(statusDomain, b), lock.Ballot), lock.Round))
}

// PrepareStatement says: this header is valid, and on my one chain in ballot b.
func (e Epoch) PrepareStatement(b proof.Ballot, header proof.Header) []byte {
	hash := header.Hash()
	return e.dated(append(e.statement(prepareDomain, b), hash[:]...))
}

// LockStatement says: in ballot b I locked this header or a descendant.
func (e Epoch) LockStatement(b proof.Ballot, header proof.Header) []byte {
	hash := header.Hash()
	return e.dated(append(e.statement(lockDomain, b), hash[:]...))
}

// CommitStatement says: I have seen five locks of this header, or of a descendant, in ballot b.
// It is what clients verify. It reports a fact, so it names no generation. Up to the fourth release it said only what LockStatement does.
func (e Epoch) CommitStatement(b proof.Ballot, header proof.Header) []byte {
	return proof.CommitMessage(e.Base.Network, e.Number, b, header.Hash())
}

// CommitStatements returns one for each of p's blocks, oldest first.
func (e Epoch) CommitStatements(b proof.Ballot, p *Prepared) (statements [][]byte) {
	for _, block := range p.Blocks() {
		statements = append(statements, e.CommitStatement(b, block.Header))
	}
	return statements
}

// Status is a certifier's signed answer to an Open.
type Status struct {
	proof.Vote
	Lock Rank
}

func (e Epoch) signed(vote proof.Vote, statement []byte) bool {
	return vote.Signer < proof.CommitteeSize && e.Committee[vote.Signer].Verify(statement, vote.Signature)
}
