package node

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/internal/ops/upgrade/keeper"
	"keelstone.example/keelstone/internal/store/outline"
	"keelstone.example/keelstone/internal/sys/cgroup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// leaving is the error with which a node's program ends, if the one at this path is to go on.
type leaving string

func (l leaving) Error() string { return "switching to " + string(l) }

// departure is that, with the note for it.
type departure struct {
	leaving
	note json.RawMessage
}

// note is what one program of a node tells the next.
type note struct {
	Continuity *rollback.Continuity `json:"continuity"`
	// WasLive says that it or an earlier one has had a Continuity.
	WasLive bool `json:"was_live,omitempty"`
}

func (n *node) continuity() *rollback.Continuity {
	if h := n.holder.Load(); h != nil {
		return h.gate.Continuity()
	}
	return nil
}

func (n *node) note() json.RawMessage {
	c := n.continuity()
	data, _ := json.Marshal(note{c, c != nil || n.inheritedNote().WasLive}) // it is plain data
	return data
}

func (n *node) inheritedNote() (got note) {
	_ = json.Unmarshal(n.keeper.Note, &got) // with none, the node starts as after a full stop
	return got
}

// noteBeforeStart passes on the predecessor's note, as this program has yet to touch the data.
func (n *node) noteBeforeStart() json.RawMessage {
	data, _ := json.Marshal(n.inheritedNote()) // it is plain data
	return data
}

// standBy is what a process does while another is still the node. It only reads.
func (n *node) standBy(ctx context.Context, dir string, o Options, ready func()) error {
	f, err := config.Load(dir)
	if err != nil {
		return err
	}
	logCrashes(f)
	if err := cgroup.Escape(f.GroupName()); err != nil || ctx.Err() != nil { // the cap has room for one tree
		return err
	}
	settings, err := f.Effective(o.Settings)
	if err := errors.Join(err, upgrade.Probe(f)); err != nil {
		return err
	}
	reserveHeap(f.Self().Role, settings)
	if f.Self().Role == roster.Aggregator {
		n.loadEarly(ctx, f, ready)
	} else {
		ready()
	}
	return nil
}

// loadEarly keeps a tree and the log's headers close behind the running replica's, until ctx ends.
func (n *node) loadEarly(ctx context.Context, f *config.Folder, ready func()) {
	const followEvery, settlesIn = 100 * time.Millisecond, 3 * time.Second
	data := disk.Frozen(f.Path(config.DataDir))
	n.early, ready = outline.NewEarly(data, proof.Standard), sync.OnceFunc(ready)
	var logRead atomic.Bool
	go func() { // the start does not wait for this
		for range loop.Ticks(ctx, followEvery) {
			n.earlyLog.Follow(ctx, data, shardlog.Dir)
			logRead.Store(true)
		}
	}()
	roseAt, workers := time.Now(), max(1, parallel.Cores()/4) // the rest are the running replica's
	for range loop.Ticks(ctx, followEvery) {
		for ctx.Err() == nil && n.early.Follow(time.Since(roseAt) > settlesIn, workers) {
			roseAt = time.Now()
		}
		if logRead.Load() {
			ready()
		}
	}
}

func (n *node) newFollower() *upgrade.Follower {
	n.withNextReleasesBugs()
	return upgrade.NewFollower(upgrade.Config{
		Folder: n.folder, Log: n.log, Keeper: n.keeper, Format: n.format,
		Release: func() roster.Release { return n.rosters.current().Release },
		Round: func() uint64 {
			if latest := n.lately(); latest != nil {
				return latest.Round.Header.Round
			}
			return 0
		},
	})
}

// followReleases ends the node's life when its program is to change. A leader does not yield, as its peers leave too.
func (n *node) followReleases(life context.Context) {
	if n.folder.Self().Role == roster.Gateway {
		go n.noteServing(life)
	}
	if path := n.follower.Follow(life); path != "" && !n.stopping.Load() {
		n.fail(leaving(path))
	}
}

// noteServing tells the follower once the node has been ready. The follower must not ask, as the node may hang.
func (n *node) noteServing(life context.Context) {
	for range loop.Ticks(life, 100*time.Millisecond) {
		if ready, _ := n.ready(life); ready {
			n.follower.NoteServing()
			return
		}
	}
}

// keepDepositing lets the program that follows a crash show that the machine has kept running.
func (n *node) keepDepositing(life context.Context) {
	if !n.keeper.Kept() {
		return
	}
	for range loop.Ticks(life, keeper.DepositEvery) {
		// A deposit is also the sign of life. A certifier whose loop hangs cannot vote to switch back, so it must go back by itself.
		if l, ok := n.service.(*looped); ok && n.folder.Self().Role == roster.Certifier {
			_, _ = l.ask(life, func() bool { return true })
		}
		n.keeper.Deposit(n.note())
	}
}

func (n *node) answerUpgrade(q upgrade.Question) []byte {
	a := n.follower.Answer(q)
	ctx, cancel := context.WithTimeout(context.Background(), answerPatience)
	defer cancel()
	a.Ready, _ = n.ready(ctx)
	a.Roster, a.Doubtful = n.rosters.current().Version, n.folder.Self().Role == roster.Certifier && n.continuity() == nil
	data, _ := json.Marshal(a) // it is plain data
	return data
}
