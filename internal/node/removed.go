package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/upgrade/keeper"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A node that the roster has shut out keeps its data, serves nobody, and goes on asking whether it has its name back.
// If it exited, a thief of the operator's key could stop them all, and someone would have to start each again.

const (
	lookEvery = 100 * time.Millisecond
	// A removed node asks the certifiers at first each second, and in the end this rarely.
	rarestAsk = 8 * time.Second
	// showMoveEvery is how often a certifier that has moved asks whether that counts.
	showMoveEvery = 500 * time.Millisecond
	// dismissalPatience is short, as a successor may be waiting for this process to leave its folder.
	dismissalPatience = 2 * time.Second
)

var (
	errRemoved  = errors.New("the roster has no place for this node")
	errReturned = errors.New("this node has its name back")
)

// retire ends the work of a node whose name has gone to another key. A leader
// tries to yield first, which works while its peers still have the old roster.
func (n *node) retire() {
	if !n.stopping.Swap(true) {
		n.stop()
		n.fail(errRemoved)
	}
}

// counted is a loop that lets its owner wait for the jobs that are still running.
type counted struct {
	loop.Loop
	jobs *sync.WaitGroup
}

func (c counted) Go(work, done func()) {
	c.jobs.Add(1)
	c.Loop.Go(func() {
		defer c.jobs.Done()
		work()
	}, done)
}

// removed is what is left of such a node. It holds the folder, and no port.
type removed struct {
	folder *config.Folder
	log    *slog.Logger
	keeper *keeper.Node
	jobs   *sync.WaitGroup // of the logic that has run in this process
}

// wait returns errReturned if the node is to run again. Otherwise its error is config.ErrRetired.
func (r removed) wait(ctx context.Context) error {
	f := r.folder
	gone := moved(f)
	if gone != nil && f.View.Counts() {
		return gone
	}
	key, err := f.Signer()
	if err != nil {
		return cmp.Or(gone, fmt.Errorf("%w; its key is gone", config.ErrRetired))
	}
	t, err := transport.New(transport.Config{
		Name: f.Name, Key: key, Instance: f.Instance, Network: f.Network.ID, Roster: func() *roster.Roster { return f.Roster }, Log: r.log,
	})
	if err != nil {
		return err
	}
	defer t.Close()
	if gone != nil {
		r.handOnMove(ctx, t)
		return gone
	}
	r.log.Warn(config.ErrRetired.Error() + ". It serves nobody, and waits in case it gets its name back: stop it if it will not")
	debug.FreeOSMemory()
	ctx, end := context.WithCancelCause(ctx)
	var asking sync.WaitGroup
	asking.Go(func() { r.keepAsking(ctx, t, end) })
	r.watchFolder(ctx, end)
	asking.Wait()
	switch err := context.Cause(ctx); {
	case errors.Is(err, errReturned):
		r.jobs.Wait()
		return err
	case errors.Is(err, config.ErrRetired):
		return err
	case f.Self().Role == roster.Certifier:
		return fmt.Errorf("%w; it keeps its key in case that is called off, and erases it if it runs once its successor sits", config.ErrRetired)
	}
	return config.ErrRetired
}

// moved returns the error with which a certifier exits whose key serves elsewhere, and nil for any other node.
func moved(f *config.Folder) error {
	if now, _ := f.Roster.Node(f.Name); now.Key.Equal(ed25519.PublicKey(f.PublicKey[:])) && now.Instance > f.Instance {
		return fmt.Errorf("%w; its key now serves at %s, so destroy this copy once that one runs", config.ErrRetired, now.Address)
	}
	return nil
}

// handOnMove shows the other seats the entry that has moved this certifier, until that counts or the process is to end.
// After a power cut no other may have the entry, and they would then wait for this one's answer.
func (r removed) handOnMove(ctx context.Context, t *transport.Transport) {
	ctx, end := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { r.watchFolder(ctx, end) })
	defer watching.Wait()
	defer end(nil)
	f := new(*r.folder)
	for range loop.Ticks(ctx, showMoveEvery) {
		dismissals := askDismissals(ctx, t, f)
		for _, peer := range roster.Except(f.Roster.Certifiers(), f.Name) {
			if shown := dismissals[peer.Index]; shown == nil {
				_, _ = gossip.Call(ctx, t, peer, &f.View.Chain) // it is repeated
			} else if v, err := f.Follow(&shown.Chain); err == nil && v.Counts() {
				_ = f.Store(v) // or its next start asks again
				return
			}
		}
	}
}

// watchFolder returns once ctx has ended. It ends that if the folder is wanted for a successor, or has a new operator's key.
func (r removed) watchFolder(ctx context.Context, end context.CancelCauseFunc) {
	f := r.folder
	for range loop.Ticks(ctx, lookEvery) {
		r.keeper.Deposit(nil)
		if config.Exists(f.Path(config.LeaveFile)) || !config.Exists(f.Path(config.ConfigFile)) {
			end(nil)
		} else if trust, err := f.ReadTrust(); err == nil && trust.Key != f.Trust.Key {
			if under, err := f.UnderTrust(trust); err == nil && under.Superseded {
				end(errReturned)
			}
		}
	}
}

func (r removed) keepAsking(ctx context.Context, t *transport.Transport, end context.CancelCauseFunc) {
	for rest := time.Second; ; rest = min(rest+rest/8, rarestAsk) {
		if err := r.ask(ctx, t); err != nil {
			end(err)
		}
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
	}
}

// ask returns nil if the node is to go on waiting.
func (r removed) ask(ctx context.Context, t *transport.Transport) error {
	f := new(*r.folder)
	dismissals := askDismissals(ctx, t, f)
	for seat, peer := range f.Roster.Certifiers() {
		if peer.Name == f.Name || dismissals[seat] != nil {
			continue
		}
		reply, err := gossip.Call(ctx, t, peer, &f.View.Chain)
		if err != nil {
			continue
		}
		if v, err := f.Follow(&reply.Chain, reply.Handovers); err == nil && f.ListedIn(v.Roster) && ctx.Err() == nil && f.Store(v) == nil {
			return errReturned
		}
	}
	if f.Self().Role != roster.Certifier {
		return nil
	}
	switch erased, err := eraseRetiredKey(f, dismissals); {
	case errors.Is(err, config.ErrRetiredInModule):
		return fmt.Errorf("%w; %s: %w", config.ErrRetired, f.Path(config.KeyFile), err)
	case err != nil:
		return fmt.Errorf("%w; once its successor sits, destroy %s yourself (%w)", config.ErrRetired, f.Path(config.KeyFile), err)
	case erased:
		return fmt.Errorf("%w; its key is erased: destroy any copy of it, and any backup that has it", config.ErrRetired)
	}
	return nil
}

// eraseRetiredKey deletes a certifier's key, if the others prove that its successor's committee has certified
// a round. A certifier is shut out before the handover, so at first it must keep the key.
func eraseRetiredKey(f *config.Folder, dismissals [roster.Seats]*introduction) (erased bool, err error) {
	// It starts from its own handovers, so that keys which retired earlier can forge none.
	stored, err := certifier.StoredHandovers(disk.OS(f.Path(config.DataDir)), f.Network)
	committees := proof.NewVerifier(f.Network)
	if err := errors.Join(err, committees.Learn(stored...)); err != nil {
		return false, err
	}
	var working uint32
	for _, shown := range dismissals {
		if shown == nil || shown.Newest == nil || committees.Learn(shown.Handovers...) != nil {
			continue
		}
		if _, err := committees.VerifyVotes(*shown.Newest); err == nil {
			working = max(working, shown.Newest.Epoch)
		}
	}
	return config.EraseRetiredKey(f.Dir, committees, working)
}

// askDismissals returns each seat's dismissal of this node, or nil for one that gave none.
func askDismissals(ctx context.Context, t *transport.Transport, f *config.Folder) (bySeat [roster.Seats]*introduction) {
	ctx, cancel := context.WithTimeout(ctx, dismissalPatience)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range roster.Except(f.Roster.Certifiers(), f.Name) {
		calls.Go(func() {
			shown := new(introduction)
			if reply, err := t.AskDismissal(ctx, peer); err == nil && wire.Unmarshal(roster.Certifier, reply, shown) == nil {
				bySeat[peer.Index] = shown
			}
		})
	}
	calls.Wait()
	return bySeat
}

// dismissed reports whether three certifiers, of whom one is honest, say that a later entry has shut the node out.
// A node that has missed more than that one change is shown no roster, as its key may be in anyone's hands.
// It stores nothing on their word. One that has just been given a new operator's key may yet get its name back.
func dismissed(dismissals [roster.Seats]*introduction, f *config.Folder) bool {
	seats := 0
	for _, shown := range dismissals {
		if shown != nil && shown.Chain.Counts() && shown.Chain.Height() > f.View.Height() {
			seats++
		}
	}
	return seats > roster.Seats-proof.Quorum && !f.Superseded
}
