package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

const (
	trustEvery = 500 * time.Millisecond
	// retireAfter lets a removed node answer the operator before it stops.
	retireAfter = 100 * time.Millisecond
)

// standing is a node's folder as of one entry. It is immutable.
type standing struct {
	*config.Folder
	digest proof.Hash
	// counted is the newest view that counts, as far as this run has seen. Only a certifier's may be behind View.
	counted *roster.View
	// before is the roster before counted's, if the node saw that change whole.
	before *roster.Roster
}

// rosters holds a node's newest entry. One with another roster is stored before it is
// used, so a restart never brings back a key that the node had stopped trusting.
type rosters struct {
	node *node
	// newest is what connections follow. The logic follows onLoop, which changes only between its callbacks.
	newest, onLoop atomic.Pointer[standing]
	post           atomic.Pointer[func(func())] // to that loop, once there is one
	adopting       sync.Mutex
	// last is the folder once an entry has shut the node out. The node runs on the one before, while it yields.
	last atomic.Pointer[config.Folder]
	// unstored says why the node is outdated, if it is.
	unstored atomic.Pointer[string]
	complain rate.Sometimes
	// wanted wakes the gossip, as a peer has shown an entry without its roster.
	wanted chan roster.Node
	// doubted says that someone has told this node that its key is retired.
	doubted atomic.Bool
}

func newRosters(n *node) *rosters {
	r := &rosters{node: n, complain: rate.Sometimes{Interval: time.Minute}, wanted: make(chan roster.Node, 1)}
	r.use(new(*n.folder))
	return r
}

func (r *rosters) current() *roster.Roster { return r.newest.Load().Roster }

// final returns the folder as the node has left it.
func (r *rosters) final() *config.Folder { return cmp.Or(r.last.Load(), r.newest.Load().Folder) }

func (r *rosters) digest() proof.Hash { return r.newest.Load().digest }

// serve has an Env follow the entries. post runs a function on its loop.
func (r *rosters) serve(env *loop.Env, post func(func())) {
	r.post.Store(&post)
	env.Roster = func() *roster.Roster { return r.onLoop.Load().Roster }
	env.View = func() *roster.View { return r.onLoop.Load().View }
	jobs := env.Loop
	env.Install = func(v *roster.View, done func(error)) {
		var err error
		jobs.Go(func() { err = r.adopt(v) }, func() { done(err) })
	}
}

func (r *rosters) use(f *config.Folder) {
	e := f.View.Entry()
	s := &standing{Folder: f, digest: sha256.Sum256(fmt.Append(nil, e.Hash(), f.View.Counts()))}
	last := r.newest.Load()
	if last != nil {
		s.counted, s.before = last.counted, last.before
	}
	if f.View.Counts() {
		if s.counted != nil && s.counted.Entry().Roster != e.Roster {
			if s.before = nil; s.counted.Entry().Version+1 == e.Version {
				s.before = s.counted.Roster
			}
		}
		s.counted = f.View
	}
	if post := r.post.Load(); post != nil { // first, so that no newcomer's message gets there before it
		(*post)(func() { r.onLoop.Store(s) })
	} else {
		r.onLoop.Store(s)
	}
	r.newest.Store(s)
	rosterGauge.Set(float64(f.Roster.Version))
	entryGauge.Set(float64(e.Height))
	generationGauge.Set(float64(e.Generation()))
}

// shownTo returns the chain that a peer of this role can use.
func (s *standing) shownTo(role roster.Role) *roster.Chain {
	if role != roster.Certifier && s.counted != nil {
		return &s.counted.Chain
	}
	return &s.View.Chain
}

// shownToRetired returns what a key that is shut out may see, which may be in anyone's hands:
// the newest roster if that is the one which retired it, and otherwise the chain alone.
func (s *standing) shownToRetired(key ed25519.PublicKey) roster.Chain {
	shown := s.shownTo(0)
	if !s.Roster.Retires(key) { // it is a certifier's that has moved
		return *shown
	}
	if s.before != nil {
		if _, listed := s.before.ByKey(key); listed {
			return *shown
		}
	}
	return shown.Bare()
}

// offer adopts a peer's chain if it is true, and leads further.
func (r *rosters) offer(from roster.Node, c *roster.Chain, handovers []proof.Handover) {
	v, err := r.newest.Load().Follow(c, r.node.handovers(), handovers)
	if err == nil {
		err = r.adopt(v)
	}
	switch {
	case err == nil, errors.Is(err, roster.ErrOutdated), errors.Is(err, config.ErrUncounted):
	case errors.Is(err, roster.ErrNoRoster) && from.Role == 0: // a dismissal
		r.doubted.Store(true)
	case errors.Is(err, roster.ErrNoRoster):
		select {
		case r.wanted <- from:
		default:
		}
	default:
		r.complain.Do(func() { r.node.log.Warn("cannot adopt a roster", "from", from.Name, "error", err) })
	}
}

// adopt stores a verified view and obeys it, unless the node has gone further meanwhile.
func (r *rosters) adopt(v *roster.View) error {
	r.adopting.Lock()
	defer r.adopting.Unlock()
	n, was := r.node, r.newest.Load()
	f := new(*was.Folder)
	if r.last.Load() != nil {
		return fmt.Errorf("%w: %w", errRemoved, roster.ErrOutdated)
	}
	if !v.Beyond(&f.View.Chain) {
		return nil
	}
	if !f.ListedIn(v.Roster) && awaitsItsTurn(f, v) {
		return fmt.Errorf("entry %d has no place for this node yet: %w", v.Height(), roster.ErrOutdated)
	}
	sameRoster := v.Entry().Roster == f.View.Entry().Roster
	if err := f.Store(v); err != nil {
		if sameRoster && (f.Self().Role != roster.Certifier || v.Height() == f.View.Height()) { // it signs nothing that rests on this
			f.Use(v)
		} else {
			r.noteUnstored(f, v, err)
			return fmt.Errorf("it cannot be stored: %w", err)
		}
	}
	r.unstored.Store(nil)
	if v.Entry().Version != was.Roster.Version {
		n.log.Info("adopted a new roster", "version", v.Entry().Version, "entry", v.Height())
	} else if v.Height() > was.View.Height() {
		n.log.Info("adopted a new entry", "entry", v.Height(), "generation", v.Entry().Generation())
	}
	if !f.ListedIn(f.Roster) {
		r.last.Store(f)
		time.AfterFunc(retireAfter, n.retire)
		return nil
	}
	r.use(f)
	return nil
}

// awaitsItsTurn reports whether a view that does not list a node may be followed by one that does. The folder may have been made for a
// roster that waits for approvals. Or it has a new operator's key, whose holder gives back the names that a thief took one at a time.
func awaitsItsTurn(f *config.Folder, v *roster.View) bool {
	holder, _ := v.Roster.Node(f.Name)
	ahead := v.Roster.Version < f.Roster.Version || f.Self().Succeeds(holder) // other changes may have overtaken its roster
	return f.Superseded || f.View.Height() == 0 && ahead && !v.Roster.Retires(f.PublicKey[:])
}

// noteUnstored makes the node outdated if it cannot do its work without a view. It is then not ready, and gives up the lead.
func (r *rosters) noteUnstored(f *config.Folder, v *roster.View, err error) {
	if !f.Roster.Covers(v.Roster) || f.View.Entry().Generation() != v.Entry().Generation() {
		r.unstored.Store(new(fmt.Sprintf("it cannot take roster version %d, which has new nodes or another archive: it cannot be stored: %v", v.Roster.Version, err)))
	}
}

// outdated says why the node is, or is empty.
func (r *rosters) outdated() string {
	if why := r.unstored.Load(); why != nil {
		return *why
	}
	return ""
}

// followTrust takes up a new key of the operator's from the folder, until ctx ends.
func (r *rosters) followTrust(ctx context.Context) {
	complain := rate.Sometimes{Interval: time.Minute}
	for range loop.Ticks(ctx, trustEvery) {
		if err := r.rereadTrust(); err != nil {
			complain.Do(func() {
				r.node.log.Error("keeping the operator's previous key", "file", config.TrustFile, "error", err)
			})
		}
	}
}

func (r *rosters) rereadTrust() error {
	r.adopting.Lock()
	defer r.adopting.Unlock()
	was := r.newest.Load()
	trust, err := was.ReadTrust()
	if err != nil || trust.Key == was.Trust.Key && len(trust.FormerKeys) == len(was.Trust.FormerKeys) {
		return err
	}
	f, err := was.UnderTrust(trust)
	if err != nil {
		return err
	}
	r.use(f)
	if f.OperatorKey != was.OperatorKey {
		r.node.log.Warn("the operator's key was replaced", "key", trust.Key)
	}
	return nil
}
