package fence

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// maxWaiting bounds the requests whose answers wait for a sync. More are dropped.
const maxWaiting = 4096

// Record is all that a certifier knows of one shard. Mark.Term <= Claim.Term.
type Record struct {
	_     struct{} `cbor:",toarray"`
	Claim Claim    // the highest
	Mark  Mark     // the highest
	Noted Tip      // the last that this seat has noted itself: see chain.go
}

// Export is a registry's records, in order of shard.
type Export []Record

// state is where a registry is in its life.
type state int

const (
	starting state = iota // it may lack what its peers know, so it answers nobody
	active
	closed
)

// Registry is a certifier's record of claims and marks. It lives on the loop.
type Registry struct {
	env     loop.Env
	cell    *disk.Cell
	records Export
	stored  Export // as they were last synced
	spare   Export // room for the next sync's copy
	hearsay hearsay
	doubt   *doubt // nil unless the records may lack something that this seat has signed
	state   state

	maySign func() bool

	suspension suspensions
	unverified unverified
	signed     map[uint16]signedTip
	acks       map[uint16][]Ack // of each record's mark: see adopt.go

	activeAt  time.Duration
	heardAt   map[uint16]time.Duration // when each shard's leader last sent a mark
	pastClock map[uint16]sighting      // see ceiling
	holders   map[uint16]*holder
	contactAt time.Duration // when any replica last sent anything

	dirty   bool     // records has changed since the last sync began
	syncing bool     // a job owns the cell
	waiting []answer // to send once records, as it is now, is synced

	syncBegan, lastSync time.Duration
}

type answer struct {
	to string
	m  any
}

// OpenRegistry loads the certifier's records. If they are damaged it starts
// empty, like a certifier with a new disk.
func OpenRegistry(env loop.Env) (*Registry, error) {
	cell, records, err := openRecords(env)
	if err != nil {
		return nil, fmt.Errorf("open claims and marks: %w", err)
	}
	r := &Registry{env: env, cell: cell, records: records, stored: slices.Clone(records), heardAt: map[uint16]time.Duration{}, pastClock: map[uint16]sighting{}}
	r.holders, r.signed, r.maySign = map[uint16]*holder{}, map[uint16]signedTip{}, func() bool { return true }
	r.hearsay, r.acks = newHearsay(env.Roster().Version), map[uint16][]Ack{}
	r.dropVoidClaims()
	if err := r.loadSuspension(); err != nil {
		return nil, errors.Join(err, cell.Close())
	}
	return r, nil
}

// Activate starts answering replicas. A certifier calls it once it has merged its peers' records.
func (r *Registry) Activate() {
	if r.state == starting {
		r.state, r.activeAt = active, r.env.Elapsed()
		r.presumeDues()
	}
}

// StandDown undoes Activate, for a certifier that has lost its seat.
func (r *Registry) StandDown() {
	if r.state == active {
		r.state = starting
	}
}

// OnlyWhile has the registry grant and note nothing unless maySign holds. A Note may wait for a job, so its caller cannot see to that.
func (r *Registry) OnlyWhile(maySign func() bool) { r.maySign = maySign }

// Claimed returns the highest claimed term of a shard and who claimed it, or zeros.
func (r *Registry) Claimed(shard uint16) (term uint64, replica int) {
	c := r.known(shard).Claim
	return c.Term, int(c.Replica)
}

// Confirmed is the highest term of a shard that this certifier has heard of
// from the claimant itself or from three peers. Unlike Claimed, it never falls.
func (r *Registry) Confirmed(shard uint16) uint64 { return r.record(shard).Claim.Term }

// Export returns a copy of the records, for a starting peer to Merge.
func (r *Registry) Export() Export { return slices.Clone(r.records) }

// Credible reports whether a claim counts on one node's word: a present key
// signed it, and its term is not over the ceiling.
func (r *Registry) Credible(c Claim) bool {
	return c.Term <= r.ceiling(c.Shard) && c.Current(r.env.Network.ID, r.env.Roster())
}

// Handle takes a message, and reports whether it was one for the registry.
func (r *Registry) Handle(from roster.Node, m any) bool {
	if _, hint := m.(*wire.Disconnected); from.Role == roster.Aggregator && !hint {
		r.noteContact(from)
	}
	var reply any
	switch m := m.(type) {
	case *Ask:
		if r.answers(from, m.Claim) {
			reply = r.grant(m.Claim)
		}
	case *Note:
		if r.answers(from, m.Claim) {
			reply = r.note(m, false)
		}
	case *Ping:
		if r.serving() {
			reply = &Pong{m.Nonce}
		}
	case *Tail:
		r.takeTail(from, m)
	case *Unopened:
		r.takeUnopened(from)
	default:
		return false
	}
	if reply != nil {
		r.waiting = append(r.waiting, answer{from.Name, reply})
		r.flush()
	}
	return true
}

// Close stops answering, and releases the file once no sync is using it.
func (r *Registry) Close() error {
	r.state = closed
	if r.syncing {
		return nil
	}
	return r.cell.Close()
}

func (r *Registry) serving() bool {
	return r.state == active && len(r.waiting) < maxWaiting && r.maySign()
}

// answers reports whether a request under claim c deserves an answer.
func (r *Registry) answers(from roster.Node, c Claim) bool {
	fromClaimant := from.Role == roster.Aggregator && from.Shard == c.Shard && from.Index == int(c.Replica)
	if !r.serving() || c.Term == 0 || !fromClaimant || r.restarted(c) || r.env.Roster().Closed(c.Shard, from.Index) {
		return false
	}
	return c == r.record(c.Shard).Claim || r.Credible(c)
}

func (r *Registry) grant(c Claim) any {
	rec := r.known(c.Shard)
	if c != rec.Claim && c.Term <= rec.Claim.Term {
		return &Refused{rec.Claim}
	}
	if rival, contested := r.rival(rec); contested && c == rec.Claim {
		return &Refused{rival}
	}
	if !r.mayGrant(c) {
		return nil
	}
	r.put(Record{Claim: c, Mark: r.record(c.Shard).Mark, Noted: r.record(c.Shard).Noted})
	r.noteUp(c.Shard)
	self, _ := r.env.Roster().Node(r.env.Name)
	generation := r.env.Entry().Generation()
	g := Grant{Seat: uint8(self.Index), Mark: rec.Mark.Position(), Link: rec.Mark.Link, Noted: r.ownTip(c.Shard)} // see sendGrant
	return &Granted{Claim: c, Grant: g, Mark: rec.Mark, Generation: generation}
}

// note has even the leader's own signature verified: candidates ignore a grant that comes with a bad one.
func (r *Registry) note(n *Note, verified bool) any {
	rec := r.known(n.Claim.Shard)
	switch {
	case n.Mark.Term != n.Claim.Term || n.Mark.Replica != n.Claim.Replica:
		return nil
	case n.Mark.Term < rec.Claim.Term:
		return &Refused{rec.Claim}
	case !verified && (n.Mark != r.record(n.Claim.Shard).Mark || n.Mark.Tip() != rec.Noted):
		r.queue(n)
		return nil
	}
	suspended := r.suspension.obeyed.Covers(r.env.Roster().Version, n.Claim.Shard)
	if suspended && !r.Marking(n.Claim.Shard) {
		r.env.Log.Error("a shard is back that `keelstone recover` has given up; run that again to let it go on", "shard", n.Claim.Shard)
	}
	r.heardAt[n.Claim.Shard] = r.env.Elapsed() // so that the operator learns of it
	if suspended {
		return nil
	}
	overtaken := byTip(n.Mark.Tip(), rec.Noted) <= 0 && !r.forgot(n.Claim.Shard)
	if !r.mayNote(n.Claim) {
		return nil
	}
	if !overtaken && !r.follows(n) {
		return r.heard(n)
	}
	r.noteDues(n)
	// If this certifier granted the term to a rival, the mark shows that the rival lost.
	noted := Record{Claim: n.Claim, Mark: n.Mark, Noted: n.Mark.Tip()}.raisedTo(r.record(n.Claim.Shard))
	if overtaken { // it may be a rival of the same length
		noted.Mark, noted.Noted = r.record(n.Claim.Shard).Mark, rec.Noted
	}
	r.put(noted)
	if verified && noted.Mark == n.Mark {
		r.acks[n.Claim.Shard] = n.Acks
	}
	delete(r.hearsay.briefed, n.Claim.Shard)
	if r.doubts(n.Claim.Shard) {
		r.doubt.noted[n.Claim.Shard] = r.record(n.Claim.Shard)
	}
	return r.answerNote(n)
}

func (e Export) find(shard uint16) (int, bool) {
	return slices.BinarySearchFunc(e, shard, func(rec Record, shard uint16) int {
		return cmp.Compare(rec.Claim.Shard, shard)
	})
}

func (e Export) of(shard uint16) Record {
	if i, ok := e.find(shard); ok {
		return e[i]
	}
	return Record{}
}

func (r *Registry) record(shard uint16) Record { return r.records.of(shard) }

func (r *Registry) put(rec Record) {
	switch i, ok := r.records.find(rec.Claim.Shard); {
	case rec.Claim.Term == 0 || ok && r.records[i] == rec:
		return
	case ok:
		r.records[i] = rec
	default:
		r.records = slices.Insert(r.records, i, rec)
	}
	r.dirty = true
}

// flush sends the waiting answers once the records are synced. One sync serves
// every request that arrived during the last.
func (r *Registry) flush() {
	if r.syncing || r.state == closed {
		return
	}
	answers := r.waiting
	r.waiting = nil
	if !r.dirty {
		r.send(answers)
		return
	}
	r.dirty, r.syncing, r.syncBegan = false, true, r.env.Elapsed()
	records := append(r.spare[:0], r.records...) //nolint:gocritic // it becomes stored
	var err error
	r.env.Go(func() { err = r.cell.Store(encodeRecords(records)) }, func() {
		r.syncing, r.lastSync = false, r.env.Elapsed()-r.syncBegan
		switch {
		case r.state == closed:
			_ = r.cell.Close() // nothing that was answered depends on it
		case err != nil:
			r.env.Fail(fmt.Errorf("sync claims and marks: %w; check the disk, then restart", err))
		default:
			r.stored, r.spare = records, r.stored
			r.send(answers)
			r.flush()
		}
	})
}

// SyncTime is how long the latest sync took, or the one under way has taken if that is longer.
func (r *Registry) SyncTime() time.Duration {
	if r.syncing {
		return max(r.lastSync, r.env.Elapsed()-r.syncBegan)
	}
	return r.lastSync
}

func (r *Registry) send(answers []answer) {
	for _, a := range answers {
		if granted, ok := a.m.(*Granted); ok {
			r.sendGrant(a.to, granted)
			continue
		}
		r.env.Send(a.to, a.m)
	}
}
