// Package vouch keeps nodes that were restored from backups, or wiped, from resuming
// a network's past, where they would certify old rounds a second time.
//
// A node cannot tell from its own data whether the network ran on after the
// backup. So a Gate does not start a restored node's logic until peers whose data
// is proven have vouched for the newest round, or its operator has declared this
// the last state. Until then the node tells its peers nothing, so a new peer
// cannot learn the old state from it and then vouch for that.
//
// One voucher is not enough: it may lie, or have been down since before the
// backup. A set of vouchers must hold every certified round:
//
//   - Four certifiers. Two of them signed any round that five signed, and two
//     liars are too few. A starting certifier needs four peers anyway, and a
//     replica five, so one restored node in a sound network waits for nothing new.
//   - Or, for a certifier, a majority of shard 0, whose log has each round before
//     it is certified. A replica cannot go by that: it may vote in an election at
//     once, and only the certifiers' marks keep that vote from losing entries.
//
// The logic gets the newest round that they gave before it hears anything else. A
// certifier takes it at once, and a replica neither leads nor answers until it has
// applied it. The data stays marked until the node has seen the network certify a
// further round, so a restart before then waits for vouchers again.
package vouch

import (
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	tickEvery = 250 * time.Millisecond
	// remindEvery is how often a waiting node logs what it waits for.
	remindEvery = 10 * time.Second
)

func init() { wire.Register[Request]() }

// Request asks a peer to vouch. One whose data is proven answers with a
// wire.Latest whose ID is Nonce. Any other stays silent.
type Request struct {
	Nonce uint64 // differs at each start, so that an old answer does not count
}

// Logic is a certifier or a replica. It answers a wire.LatestRequest.
type Logic interface {
	loop.Handler
	Status() wire.Status
}

// Start starts a node's logic, and tells it the newest round, if peers vouched for one.
type Start func(vouched *wire.Latest) (Logic, error)

// Gate stands between a node's messages and its logic. Its methods run on the loop.
type Gate struct {
	env    loop.Env
	folder disk.FS // the node's own, which outlives its data
	start  Start

	standing standing
	// Exactly one of these is set: the node is waiting, or running.
	poll  *poll
	logic Logic

	answers      *loop.Spacer // to peers' requests, which an honest one repeats each tick
	nextReminder time.Duration
	// readyAt is the round at which the logic was first seen ready.
	readyAt *uint64
}

// Open calls start at once, unless the node's data was restored or wiped.
func Open(env loop.Env, folder disk.FS, start Start) (*Gate, error) {
	standing, err := loadStanding(env.FS, folder)
	if err != nil {
		return nil, err
	}
	g := &Gate{env: env, folder: folder, start: start, standing: standing, answers: loop.NewSpacer(tickEvery / 2)}
	loop.Every(env, tickEvery, g.tick)
	if standing == restored {
		g.poll, g.nextReminder = newPoll(env), env.Elapsed()+time.Second
		g.poll.ask()
		return g, nil
	}
	if standing == proven {
		// Data from an earlier release has no has-run file yet. A full disk must not stop the start.
		if err := MarkHasRun(folder); err != nil {
			env.Log.Warn("cannot record that this node has run", "error", err)
		}
	}
	g.logic, err = start(nil)
	return g, err
}

// Logic returns the node's logic, or nil while the node waits.
func (g *Gate) Logic() Logic { return g.logic }

// Waiting says what keeps the logic from starting. It is empty once that runs.
func (g *Gate) Waiting() string {
	if g.poll == nil {
		return ""
	}
	return "this node's data was restored or wiped, so it waits for intact peers to vouch for the newest round: " + g.poll.progress() +
		". If none is left, and the network has not run since the backup, use `keelstone resume --last-state`"
}

// Handle implements loop.Handler.
func (g *Gate) Handle(from roster.Node, m any) {
	if g.poll != nil {
		g.handleWaiting(from, m)
		return
	}
	switch m := m.(type) {
	case *Request:
		g.vouch(from, m)
	case *wire.Certified:
		// The next tick would see this round too, but the node may be stopped first.
		g.watchForProgress()
		g.logic.Handle(from, m)
		g.watchForProgress()
	default:
		g.logic.Handle(from, m)
	}
}

func (g *Gate) vouch(to roster.Node, m *Request) {
	if g.standing != proven {
		return
	}
	due := g.answers.Take(to.Name, g.env.Elapsed())
	if due {
		g.logic.Handle(to, &wire.LatestRequest{ID: m.Nonce})
	}
}

func (g *Gate) handleWaiting(from roster.Node, m any) {
	answer, ok := m.(*wire.Latest)
	if !ok {
		return
	}
	g.poll.take(from, answer)
	if vouched := g.poll.result(); vouched != nil {
		g.env.Log.Info("peers have vouched for the newest round", "round", vouched.Round.Header.Round)
		g.release(vouched)
	}
}

func (g *Gate) release(vouched *wire.Latest) {
	logic, err := g.start(vouched)
	if err != nil {
		g.env.Fail(err)
		return
	}
	g.poll, g.logic = nil, logic
}

func (g *Gate) tick() {
	if g.poll != nil {
		g.keepWaiting()
	} else {
		g.watchForProgress()
	}
}

func (g *Gate) keepWaiting() {
	standing, err := loadStanding(g.env.FS, g.folder)
	if err != nil {
		g.env.Fail(fmt.Errorf("read the data folder: %w", err))
		return
	}
	if standing != restored {
		g.env.Log.Warn("starting from restored data, which this node's operator has declared the network's last state")
		g.standing = standing
		g.release(nil)
		return
	}
	g.poll.ask()
	loop.Broadcast(g.env, g.env.Roster().Gateways(), &wire.Status{Held: g.Waiting()})
	if g.env.Elapsed() >= g.nextReminder {
		g.nextReminder = g.env.Elapsed() + remindEvery
		g.env.Log.Warn(g.Waiting())
	}
}

// watchForProgress proves the data once a ready node sees its round rise. To be
// ready is not enough: new certifiers are, as soon as four answer each other.
func (g *Gate) watchForProgress() {
	if g.standing == proven {
		return
	}
	status := g.logic.Status()
	if !status.Ready {
		return
	}
	if g.readyAt == nil {
		g.readyAt = &status.Round
	}
	if status.Round <= *g.readyAt {
		return
	}
	if err := markProven(g.env.FS, g.folder); err != nil {
		g.env.Log.Error("cannot record that this node has caught up; trying again", "error", err)
		return
	}
	g.standing = proven
}
