// Package tenure sees to it that at most one instance of a certifier signs at a time.
//
// A certifier that moves to another machine keeps its key. Its old machine may only have been cut
// off, and may run on with intact data and an old roster. Generations keep the two instances'
// votes and confirmations apart. But the old one may run an earlier release, whose confirmations
// name no generation. So five rules stop the old instance first:
//
//  1. A certifier signs only under a lease: four other sitting seats have each granted
//     a request that it sent within the last [Lease], directly or through a replica (relay.go).
//  2. A seat that knows of a move grants nothing to a certifier whose roster lacks that move.
//  3. It admits the new instance once its last such grant has run out, if its operator has approved and it is admitted itself.
//  4. A new instance signs nothing until five other sitting seats have admitted it, all within one [Lease].
//  5. Only a member grants. A seat that has lost its data is one again only through a later entry of the chain, which has every move.
//
// Those five include three honest ones, which leaves an old instance at most three grants of
// the four that it needs. So it has stopped before the new one starts, and the pair is one
// certifier that has lost its disk. Rule 2 looks at the whole roster, and not only at the
// asker's seat, or else old instances of several seats could make up each other's number.
//
// A process that was replaced with no move is not waited for. But once a seat knows of its successor, it
// neither grants to that process nor takes its grants. So it stops within a [Lease], even if it cannot store the news.
//
// This needs clocks that run at nearly one rate, though they need not agree. The journal's
// entry is moving-a-certifier.md.
package tenure

import (
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Request]()
	wire.Register[Grant]()
}

const (
	// Lease is how long a grant counts, and so how long a certifier signs while it reaches too few peers.
	Lease = 20 * time.Second
	// Lapse is how long a grantor takes its grant to count. It allows for an asker's clock that is a fifth slow.
	Lapse = Lease * 5 / 4

	grantsNeeded = proof.Quorum - 1
	renewEvery   = Lease / 8
	retryEvery   = 200 * time.Millisecond // while it may not sign

	noLease = "this certifier signs nothing until four other certifiers answer it: they are out of its reach, or its roster is out of date"
)

// Request asks a peer to renew the sender's lease.
type Request struct {
	Nonce      uint64 // differs at each start
	Sent       loop.Moment
	Instances  [roster.Seats]uint64 // by seat, in the sender's roster
	Generation uint64               // of the sender's entry
}

// Grant repeats a Request's nonce and time. A liar gains nothing by changing them, as it can grant for ever anyway.
type Grant struct {
	Nonce      uint64
	Sent       loop.Moment
	Admits     bool
	Generation uint64 // of the grantor's entry
}

// Config is what a certifier's folder says of moves. The zero Config is that of a certifier that has never moved, and approves no move.
type Config struct {
	// Approved lists the newest move of each seat that this certifier's operator has approved. It is asked on the loop.
	Approved func() []roster.Move
	// Admit is set if this is a new instance that has yet to be admitted. It is called
	// off the loop, to record the admission, so that later starts need no approvals.
	Admit func() error
	// Member, if set, reports whether the newest entry lists this process, and it may sign. It is asked on the loop.
	Member func() bool
}

// Tenure is one certifier's lease, and its grants to the others. Its methods are called on the loop.
type Tenure struct {
	env       loop.Env
	cfg       Config
	committee func() proof.Committee
	changed   func()

	self           roster.Move // as at the start, since a later roster may list its successor
	nonce          uint64
	askedAt        time.Duration
	relayedAt      time.Duration
	relays         *loop.Spacer
	admitted, held bool // held is what Held said when changed was last called
	lapsed         bool // it had a lease, and has none now
	grants         [roster.Seats]heldGrant
	granted        [roster.Seats]lastGrants
}

// heldGrant is a peer's newest grant. It counts only while the key that gave it sits, as a retired one may be in anyone's hands.
type heldGrant struct {
	Grant
	from proof.PublicKey
}

// lastGrants is when this certifier last granted to a roster with one seat's newest instance, and to one with an earlier.
// Both begin at the start of the process, since it may have granted just before.
type lastGrants struct {
	instance            uint64
	newestAt, earlierAt time.Duration
}

// note records a grant made while the grantor's roster lists the instance mine.
func (l *lastGrants) note(mine uint64, now time.Duration) {
	if l.instance != mine {
		l.instance, l.earlierAt = mine, l.newestAt
	}
	l.newestAt = now
}

// Start asks for a first lease. committee gives the one in office. changed is called when Held or Admitted has changed.
func Start(env loop.Env, cfg Config, committee func() proof.Committee, changed func()) *Tenure {
	if cfg.Approved == nil {
		cfg.Approved = func() []roster.Move { return nil }
	}
	t := &Tenure{env: env, cfg: cfg, committee: committee, changed: changed, nonce: env.Rand().Uint64(), admitted: cfg.Admit == nil}
	self, _ := env.Roster().Node(env.Name)
	t.self, t.relayedAt, t.relays = self.Move(), env.Elapsed(), loop.NewSpacer(relayEvery/4)
	t.ask()
	return t
}

// Admitted reports whether every earlier instance of this certifier has stopped signing.
func (t *Tenure) Admitted() bool { return t.admitted }

// Held reports whether the certifier may sign now.
func (t *Tenure) Held() bool {
	now := t.now()
	return t.admitted && t.count(func(g Grant) bool { return g.Sent.Within(Lease, now) }) >= grantsNeeded
}

// Obstacle says why the certifier does not sign, if it has yet to be admitted or has lost its lease.
func (t *Tenure) Obstacle() string {
	switch {
	case t.lapsed:
		return noLease
	case t.admitted:
		return ""
	}
	self, _ := t.env.Roster().Node(t.env.Name)
	return fmt.Sprintf("this certifier has moved, and %d of the five others that must admit it have: their operators run "+
		"`keelstone certifier approve --seat %d --address %s THEIR-FOLDER`", t.admissions(), self.Index, self.Address)
}

// Tick renews the lease. Call it many times a second.
func (t *Tenure) Tick() {
	t.review()
	if waited := t.env.Elapsed() - t.askedAt; waited >= renewEvery || !t.held && waited >= retryEvery {
		t.ask()
	}
}

// Handle reports whether the message was one of this package's.
func (t *Tenure) Handle(from roster.Node, m any) bool {
	switch m := m.(type) {
	case *Request:
		if grant := t.grant(from, m); grant != nil {
			t.env.Send(from.Name, grant)
		}
	case *wire.SeatRelay:
		t.onRelay(from, m)
	case *Grant:
		t.onGrant(from, m)
	default:
		return false
	}
	return true
}

func (t *Tenure) now() loop.Moment { return loop.MomentOf(t.env) }

func (t *Tenure) ask() {
	t.askedAt = t.env.Elapsed()
	m := &Request{Nonce: t.nonce, Sent: t.now(), Instances: t.env.Roster().Instances(), Generation: t.env.Entry().Generation()}
	loop.Broadcast(t.env, roster.Except(t.env.Roster().Certifiers(), t.env.Name), m)
	t.askByRelay(m)
}

// grant returns the answer to a request, or nil if it is refused.
func (t *Tenure) grant(from roster.Node, m *Request) *Grant {
	mine, theirs, approved := t.env.Roster().Instances(), m.Instances[from.Index], uint64(0)
	for _, move := range t.cfg.Approved() {
		if move.Seat == from.Index && move.Key == proof.PublicKey(from.Key) {
			approved = move.Instance
		}
	}
	// An approval binds for its seat, even before the roster has the move.
	if t.cfg.Member != nil && !t.cfg.Member() || lacksAMove(m.Instances, mine) || theirs < approved || t.replaced(from, m.Generation) {
		return nil
	}
	now := t.env.Elapsed()
	for seat, instance := range mine {
		t.granted[seat].note(instance, now)
	}
	last := t.granted[from.Index]
	isApproved := theirs == approved && last.instance == approved
	return &Grant{m.Nonce, m.Sent, t.admitted && isApproved && now-last.earlierAt >= Lapse, t.env.Entry().Generation()}
}

// replaced reports whether a peer speaks from before its seat last changed hands.
func (t *Tenure) replaced(peer roster.Node, generation uint64) bool {
	return generation < t.env.Entry().Seats[peer.Index].Since
}

func (t *Tenure) onGrant(from roster.Node, m *Grant) {
	if m.Nonce != t.nonce || t.replaced(from, m.Generation) {
		return
	}
	if held := &t.grants[from.Index]; held.from != proof.PublicKey(from.Key) || m.Sent.Elapsed >= held.Sent.Elapsed {
		*held = heldGrant{*m, proof.PublicKey(from.Key)}
	}
	if !t.admitted && t.admissions() >= proof.Quorum {
		t.admit()
	}
	t.review()
}

func (t *Tenure) admit() {
	t.admitted = true
	t.env.Log.Info("five certifiers have admitted this one at its new address")
	var err error
	t.env.Go(func() { err = t.cfg.Admit() }, func() {
		if err != nil {
			t.env.Log.Warn("cannot record the admission, so the next start asks for it again", "error", err)
		}
	})
	t.changed()
}

func (t *Tenure) review() {
	if t.held == t.Held() {
		return
	}
	if t.held, t.lapsed = !t.held, t.held; t.lapsed {
		t.env.Log.Warn(noLease)
	}
	t.changed()
}

// admissions counts only recent ones. A seat that has been restored since an older one may have got five grants
// for its old roster, and grants to the old instance again. One of those five admits no sooner than a Lapse later.
func (t *Tenure) admissions() int {
	now := t.now()
	return t.count(func(g Grant) bool { return g.Admits && g.Sent.Within(Lease, now) })
}

func (t *Tenure) count(such func(Grant) bool) (count int) {
	for seat, key := range t.committee() {
		if g := t.grants[seat]; g.from == key && such(g.Grant) {
			count++
		}
	}
	return count
}

// lacksAMove reports whether one roster lists an earlier instance of some seat than another does.
func lacksAMove(one, another [roster.Seats]uint64) bool {
	for seat, instance := range one {
		if instance < another[seat] {
			return true
		}
	}
	return false
}
