package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

const (
	gossipEvery = time.Second
	trustEvery  = 500 * time.Millisecond
	// retireAfter lets a retired node answer the operator before it stops.
	retireAfter = 100 * time.Millisecond
)

type signedRoster struct {
	roster *roster.Roster
	signed []byte
}

// rosterChange is a roster and the one just before it.
type rosterChange struct {
	before *roster.Roster
	after  signedRoster
}

// rosters holds a node's newest roster. A roster is stored before it is used,
// so a restart never brings back a key that the node had stopped trusting.
type rosters struct {
	node     *node
	newest   atomic.Pointer[signedRoster]
	change   atomic.Pointer[rosterChange] // the last, if the node saw it whole
	hash     atomic.Pointer[proof.Hash]   // of the newest, as it was signed
	adopting sync.Mutex
	// folder says whom the node obeys, and whether it has had a roster from them. adopting guards it.
	folder   *config.Folder
	complain rate.Sometimes
	checks   singleflight.Group // of the operator's key, by roster
	// disowned is the key that the certifiers said was replaced, if any.
	disowned atomic.Pointer[proof.PublicKey]
	refused  refusedRosters
	// doubted says that someone has shown a roster of a later key or version that has no place for this node.
	doubted atomic.Bool
}

func newRosters(n *node) (*rosters, error) {
	folder := *n.folder
	r := &rosters{node: n, folder: &folder, complain: rate.Sometimes{Interval: time.Minute}}
	used := r.use(n.folder.Roster, n.folder.SignedRoster)
	if !used {
		return nil, n.retirement()
	}
	return r, nil
}

func (r *rosters) current() *roster.Roster { return r.newest.Load().roster }

func (r *rosters) digest() proof.Hash { return *r.hash.Load() }

// obeyed returns a copy of the folder, which says whom the node obeys now.
func (r *rosters) obeyed() *config.Folder {
	r.adopting.Lock()
	defer r.adopting.Unlock()
	return new(*r.folder)
}

// use reports whether the roster still has a place for this node's key.
func (r *rosters) use(next *roster.Roster, signed []byte) bool {
	if !r.hasPlaceIn(next) {
		return false
	}
	if last := r.newest.Load(); last != nil && last.roster.Version+1 == next.Version {
		r.change.Store(&rosterChange{last.roster, signedRoster{next, signed}})
	}
	r.newest.Store(&signedRoster{next, signed})
	r.hash.Store(new(proof.Hash(sha256.Sum256(signed))))
	rosterGauge.Set(float64(next.Version))
	return true
}

func (r *rosters) hasPlaceIn(next *roster.Roster) bool {
	return r.node.folder.ListedIn(next)
}

// offer adopts signed if it is a valid successor.
func (r *rosters) offer(from roster.Node, signed []byte) {
	var err error
	if !bytes.Equal(signed, r.newest.Load().signed) {
		err = r.adopt(context.Background(), signed) // each of its calls has a deadline
	}
	if err != nil {
		r.complain.Do(func() { r.node.log.Warn("cannot adopt a roster", "from", from.Name, "error", err) })
		if r.dismisses(signed) {
			r.doubted.Store(true)
		}
	}
	r.refused.note(from, signed, err, r.current())
}

// successor opens a roster. It returns nil if that is not to take the place of the node's own.
func (r *rosters) successor(folder *config.Folder, signed []byte) (*roster.Roster, error) {
	next, err := folder.OpenRoster(signed)
	switch {
	case err != nil:
		return nil, err
	case folder.Superseded && !r.hasPlaceIn(next):
		return nil, nil // the operator gives names back one at a time, so this one's turn may yet come
	case folder.Superseded:
		return next, nil // the present roster may be a thief's, so it sets no conditions
	case next.Version <= r.current().Version:
		return nil, nil
	}
	return next, r.current().CheckSuccessor(next)
}

// adopt holds no lock while it asks the certifiers, as they may be asking this node.
func (r *rosters) adopt(ctx context.Context, signed []byte) error {
	n := r.node
	asked := r.obeyed()
	next, err := r.successor(asked, signed)
	if next == nil || err != nil {
		return err
	}
	check := func() (any, error) { return nil, r.checkKeyStands(ctx, asked, &signedRoster{next, signed}) }
	if _, err, _ := r.checks.Do(string(signed), check); err != nil {
		return err
	}
	r.adopting.Lock()
	defer r.adopting.Unlock()
	if next, err = r.successor(r.folder, signed); next == nil || err != nil {
		return err
	}
	if err := config.WriteFile(n.folder.Path(config.RosterFile), signed, 0o644); err != nil {
		return fmt.Errorf("%w: %w", errUnstored, err)
	}
	r.folder.Superseded = false
	n.log.Info("adopted a new roster", "version", next.Version)
	used := r.use(next, signed)
	if !used {
		time.AfterFunc(retireAfter, n.retire)
	}
	return nil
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
	trust, err := r.folder.ReadTrust()
	if err != nil || trust.Key == r.folder.OperatorKey {
		return err
	}
	folder, err := r.folder.UnderTrust(trust)
	if err != nil {
		return err
	}
	r.folder = folder
	r.use(folder.Roster, folder.SignedRoster)
	r.node.log.Warn("the operator's key was replaced", "key", trust.Key)
	return nil
}

// retire stops a node whose name has gone to another key. A leader tries to
// yield first, which works while its peers still have the old roster.
func (n *node) retire() {
	if !n.stopping.Load() {
		n.stop()
		n.fail(n.retirement())
	}
}

// gossip compares rosters with one peer after another until ctx ends, so that
// a node that was down when one was published still gets it. At its start, and while it cannot take
// some certifier's, it asks them all, to learn at once of a change that it misses.
func (r *rosters) gossip(ctx context.Context) {
	_ = r.canvass(ctx, r.obeyed(), r.newest.Load()) // so that the log says at once if the key is gone
	for turn := range loop.Ticks(ctx, gossipEvery) {
		if r.doubted.Swap(false) && r.askIfDismissed(ctx) {
			r.node.retire()
			return
		}
		mine := r.newest.Load()
		var peers []roster.Node
		if turn == 0 || r.refused.any() {
			peers = mine.roster.Certifiers()
		}
		if peer, ok := gossip.Whom(r.node.transport, mine.roster, turn); ok {
			peers = append(roster.Except(peers, peer.Name), peer)
		}
		var calls sync.WaitGroup
		for _, peer := range peers {
			calls.Go(func() {
				if reply, err := gossip.Call(ctx, r.node.transport, peer, mine.signed); err == nil {
					r.offer(peer, reply.Roster)
				}
			})
		}
		calls.Wait()
	}
}
