// Package absence keeps the proofs from which a gateway can answer an accepted spend whose shard is down.
//
// A shard that is down proves nothing. But before it accepts a spend, its leader sends a proof
// that the state is unspent, and the seats have the witnesses of the rounds since. At the deadline
// they carry that proof through them. It then shows the spend certified or expired, as any other would.
// They also do so for a client that comes back to poll, or with the same spend.
package absence

import (
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

const (
	maxBytes   = 64 << 20
	keptRounds = 16 // a deadline, and a client that comes back late
)

// Store keeps those proofs. It is safe for concurrent use.
type Store struct {
	mu sync.Mutex
	// A proof is spare once a request for its spend has ended, as its client may come back. Those give way to the awaited.
	awaited, spare set
	sweptIn        uint64 // the round of the last search for old ones
}

// NewStore returns an empty store.
func NewStore() *Store { return &Store{awaited: newSet(), spare: newSet()} }

// Record is what is kept for one state.
type Record struct {
	proof   []byte         // the leader's, until a seat has carried it
	cameIn  uint64         // the newest round when the leader sent it
	AskedIn uint64         // the last round to which the seats were asked to carry it
	Carried *netview.Round // in which Outcome has been verified, if a seat has sent one
	Outcome []byte
}

func (a Record) size() int { return len(a.proof) + len(a.Outcome) + 128 }

// Latest returns the proof that came last.
func (a Record) Latest() []byte {
	if a.proof == nil {
		return a.Outcome
	}
	return a.proof
}

type set struct {
	byID  map[proof.Hash]Record
	bytes int
}

func newSet() set { return set{byID: map[proof.Hash]Record{}} }

func (s *set) add(id proof.Hash, a Record) { s.byID[id], s.bytes = a, s.bytes+a.size() }

func (s *set) remove(id proof.Hash) (a Record, found bool) {
	if a, found = s.byID[id]; found {
		s.bytes -= a.size()
		delete(s.byID, id)
	}
	return a, found
}

func (as *Store) sets() [2]*set { return [...]*set{&as.awaited, &as.spare} }

// Find returns a state's record, if there is one.
func (as *Store) Find(id proof.Hash) (a Record, found bool) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if a, found = as.awaited.byID[id]; !found {
		a, found = as.spare.byID[id]
	}
	return a, found
}

// put keeps what the seats have carried: a leader sends a proof for each repeat of a spend, and a request asks them only once.
func (as *Store) put(id proof.Hash, a Record) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for _, s := range as.sets() {
		if old, found := s.remove(id); found {
			a.Carried, a.Outcome = old.Carried, old.Outcome
		}
	}
	room := maxBytes - as.awaited.bytes - a.size()
	if room < 0 {
		return
	}
	if as.spare.bytes > room {
		as.spare = newSet()
	}
	a.proof = slices.Clone(a.proof)
	as.awaited.add(id, a)
}

// update changes a proof's record, if there is one.
func (as *Store) update(id proof.Hash, change func(*Record)) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for _, s := range as.sets() {
		if a, found := s.remove(id); found {
			change(&a)
			s.add(id, a)
		}
	}
}

// NoteAsked records that the seats have been asked to carry a proof to a round.
func (as *Store) NoteAsked(id proof.Hash, round uint64) {
	as.update(id, func(a *Record) { a.AskedIn = round })
}

// MakeSpare says that a request for the state's spend has ended.
func (as *Store) MakeSpare(id proof.Hash) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if a, found := as.awaited.remove(id); found {
		as.spare.add(id, a)
	}
}

// ForgetOld drops the proofs that the seats can no longer carry.
func (as *Store) ForgetOld(round uint64) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if round == as.sweptIn {
		return
	}
	as.sweptIn = round
	for _, s := range as.sets() {
		for id, a := range s.byID {
			if a.cameIn+keptRounds < round {
				s.remove(id)
			}
		}
	}
}

// TakeAbsences keeps a leader's proofs, which came when round was the newest.
func (as *Store) TakeAbsences(m *wire.Absences, round uint64) {
	for id, stateProof := range wire.StateProofs(m.Data) {
		as.put(id, Record{proof: stateProof, cameIn: round})
	}
}

// TakeCarried keeps the proofs that verify against their round, if that is known, so a seat that lies displaces none.
func (as *Store) TakeCarried(m *wire.Carried, evidence *netview.Round) {
	if evidence == nil {
		return
	}
	for id, stateProof := range wire.StateProofs(m.Data) {
		a, wanted := as.Find(id)
		if !wanted || a.Carried != nil && a.Carried.Round() >= m.Round {
			continue
		}
		if _, err := evidence.State(id, stateProof, proof.Freshness{MaxAge: proof.AnyAge}); err == nil {
			as.update(id, func(a *Record) { a.proof, a.Outcome, a.Carried = nil, slices.Clone(stateProof), evidence })
		}
	}
}
