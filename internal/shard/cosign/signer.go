// Package cosign has a follower sign each cut that its leader offers, so that no
// one replica can have a round certified that the shard's log does not lead to.
//
// The leader asks about each step while the seats check it. A follower signs the step's
// attest.Passage if its own marked log holds just that. It needs no tree for this, so
// any replica that helps to keep the log can do it, even while it loads or catches up.
// Only if the leader says that some spends lose does it look their states up, and check signatures: see losers.go.
package cosign

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Request]()
	wire.Register[Answer]()
}

// maxWaiting bounds the requests that wait. The oldest give way, and the leader asks again.
const maxWaiting = 256

// Request asks a follower to sign the passage that a slice has reached with a step.
type Request struct {
	wire.StepID
	Passage   attest.Passage
	Sequencer string // is told too
}

// Answer is the follower's signature. One that cannot sign says nothing.
type Answer struct {
	wire.StepID
	Signature proof.Signature
}

// Log is what a Signer must know of the replicated log. See shardlog.Log.
type Log interface {
	Leader() string
	Marked() proof.Position
	Read(after, upTo uint64) ([]shardlog.Entry, error)
}

// Signer is a follower's half. It lives on the loop.
type Signer struct {
	env     loop.Env
	log     Log
	ledger  func() Ledger
	looksUp Ledger                   // whose job is under way, if any: see losers.go
	checked map[uint64]*ledger.Entry // by the last such job, since each step of a slice asks about them again
	self    roster.Node
	waiting []asked
	busy    bool            // a job owns last
	last    reading         // what the last request needed
	tail    []*ledger.Entry // the marked entries that the ledger had parsed when the job began
	warned  proof.Position  // how far it had read for the last false passage
}

type asked struct {
	by string
	Request
}

// reading is what a run of marked entries offers to one round. Each step of a slice needs a little more of it.
type reading struct {
	round   uint64
	entries map[uint64]summary // by index
}

type summary struct {
	term   uint64
	spends uint64
	digest proof.Hash
	split  *wire.Split
}

// NewSigner returns the signer of a replica that keeps this log, and has at each time that ledger.
func NewSigner(env loop.Env, log Log, present func() Ledger) *Signer {
	self, _ := env.Roster().Node(env.Name)
	return &Signer{env: env, log: log, ledger: present, self: self, checked: map[uint64]*ledger.Entry{}}
}

// Take takes a request, if it is from the leader.
func (s *Signer) Take(from roster.Node, m *Request) {
	p, request := m.Passage, asked{from.Name, *m}
	if from.Name != s.log.Leader() || p.From.Shard != s.self.Shard || slices.Contains(s.waiting, request) {
		return
	}
	if fault.Active("slice.far-cut") { // a liar's accomplice
		s.sign(request)
		return
	}
	s.waiting = append(s.waiting[max(len(s.waiting)+1-maxWaiting, 0):], request)
	s.Advance()
}

// Advance answers the requests that the marked log reaches. Call it when that has grown.
func (s *Signer) Advance() {
	if s.busy {
		return
	}
	var due []asked
	s.waiting = slices.DeleteFunc(s.waiting, func(a asked) bool {
		reached := a.Passage.To.Index <= s.log.Marked().Index
		if reached {
			due = append(due, a)
		}
		return reached
	})
	if len(due) == 0 {
		return
	}
	s.busy, s.tail = true, s.ledger().Tail()
	var doubtful *asked
	s.env.Go(func() {
		for _, a := range due {
			if someLose := s.answer(a); someLose {
				doubtful = &a
			}
		}
	}, func() {
		s.busy, s.tail = false, nil
		if doubtful != nil {
			s.lookUp(*doubtful)
		}
		s.Advance()
	})
}

// answer runs in a job. It reports whether the passage is true but for having fewer leaves than spends.
func (s *Signer) answer(a asked) (someLose bool) {
	held, err := s.passage(a.Passage)
	switch {
	case err != nil: // the log mends itself, or a round has passed those entries
		s.env.Log.Debug("cannot check a cut", "round", a.Round, "error", err)
	case held == a.Passage:
		s.sign(a)
	case held.To == a.Passage.To && held.Split == a.Passage.Split && held.Added > a.Passage.Added:
		return true
	case s.warned != held.To:
		s.warned = held.To
		s.env.Log.Error("the leader offers a cut that this replica's log does not bear out", "leader", a.by, "round", a.Round, "cut", a.Passage.To)
	}
	return false
}

func (s *Signer) sign(a asked) {
	c := a.Passage.Sign(s.env.Network.ID, s.self.Index, s.env.Key)
	s.env.Send(a.by, &Answer{StepID: a.StepID, Signature: c.Signature})
	if to, listed := s.env.Roster().Node(a.Sequencer); listed && to.Role == roster.Aggregator && to.Name != a.by {
		s.env.Send(to.Name, &attest.Cosigned{Passage: a.Passage, Cosignature: c})
	}
}

// passage returns what the log holds for a passage's round, between its two indexes.
func (s *Signer) passage(of attest.Passage) (attest.Passage, error) {
	held := attest.Passage{Round: of.Round, From: of.From, To: of.From.Position}
	if of.To.Index-of.From.Index > wire.MaxSliceEntries {
		return held, nil
	}
	if s.last.entries == nil || s.last.round != of.Round {
		s.last = reading{of.Round, map[uint64]summary{}}
	}
	maps.DeleteFunc(s.last.entries, func(index uint64, _ summary) bool { return index <= of.From.Index || index > of.To.Index })
	var digests []proof.Hash
	for held.To.Index < of.To.Index {
		e, err := s.entry(held.To.Index+1, of.To.Index)
		if err != nil {
			return held, err
		}
		held.To = proof.Position{Term: e.term, Index: held.To.Index + 1}
		if e.spends > 0 {
			held.Added, digests = held.Added+e.spends, append(digests, e.digest)
		}
		if e.split != nil && ledger.Span(of.From).Has(e.split.First) {
			held.Split = *e.split
		}
	}
	if of.Split == (wire.Split{}) && s.env.Roster().CallsOff(held.Split.Shard) {
		held.Split = of.Split
	}
	held.Spends = attest.SpendsDigest(digests)
	return held, nil
}

// entry returns the summary at an index. If it must read that, it reads ahead up to another.
func (s *Signer) entry(index, upTo uint64) (summary, error) {
	if e, known := s.last.entries[index]; known {
		return e, nil
	}
	entries, err := s.read(index-1, upTo)
	for _, e := range entries {
		read := summary{term: e.At.Term, split: e.Split}
		if e.Offers(s.last.round) {
			read.spends, read.digest = uint64(len(e.Leaves)), e.Digest
		}
		s.last.entries[e.At.Index] = read
	}
	return s.last.entries[index], err
}

// read returns at least the first of the entries after one index and up to another.
func (s *Signer) read(after, upTo uint64) ([]*ledger.Entry, error) {
	if i := slices.IndexFunc(s.tail, func(e *ledger.Entry) bool { return e.At.Index == after+1 }); i >= 0 {
		return s.tail[i:min(i+int(upTo-after), len(s.tail))], nil
	}
	stored, err := s.readStored(after, upTo)
	if err != nil {
		return nil, err
	}
	entries := make([]*ledger.Entry, len(stored))
	for i, e := range stored {
		if entries[i], err = ledger.ParseEntry(e.Position, e.Data); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// readStored is read for entries as the log has them.
func (s *Signer) readStored(after, upTo uint64) ([]shardlog.Entry, error) {
	stored, err := s.log.Read(after, upTo)
	if len(stored) == 0 {
		return nil, errors.Join(fmt.Errorf("cannot read entry %d", after+1), err)
	}
	return stored, nil
}
