package newlog

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

var errDone = errors.New("done")

// ErrRosterChanged ends a last look. A suspension holds for one version of the roster, and so does the roster that was drafted to follow it.
var ErrRosterChanged = errors.New("the certifiers have chosen a later roster")

// Client runs a look or an enactment for a command.
type Client struct {
	Network *proof.Network
	Genesis chain.Block
	Key     crypto.Signer // the operator's
	// View returns the newest entry that the command has. A task follows the later ones by itself, as its ballots need their generation.
	View func() *roster.View
	// Consult sends a node a message, and returns the replies that it has made since the last call.
	Consult func(ctx context.Context, to roster.Node, m any) ([]any, error)
	// Waiting, if set, is told often what is being waited for.
	Waiting func(string)
	// These are as in Config.
	Suspending func()
	Check      func(*Outlook) error
	Stored     func(round uint64) []chain.Round
	Down       []string

	pinned bool // the task is of no use under a later roster
}

// Look waits until the shards can be restarted. It changes nothing.
func (c Client) Look(ctx context.Context, shards []uint16) (*Outlook, error) {
	return c.look(ctx, shards, StartLook)
}

// LastLook is Look, and suspends the shards under the command's roster, or fails with ErrRosterChanged. See StartLastLook.
func (c Client) LastLook(ctx context.Context, shards []uint16) (*Outlook, error) {
	c.pinned = true
	return c.look(ctx, shards, StartLastLook)
}

func (c Client) look(ctx context.Context, shards []uint16, start func(loop.Env, Config, []uint16, func(*Outlook)) loop.Handler) (outlook *Outlook, err error) {
	err = c.run(ctx, nil, func(env loop.Env, cfg Config) (loop.Handler, error) {
		return start(env, cfg, shards, func(o *Outlook) {
			outlook = o
			env.Fail(errDone)
		}), nil
	})
	return outlook, err
}

// Enact waits until the published roster's restarts have happened. See StartEnact.
func (c Client) Enact(ctx context.Context, files disk.FS, rebuildable Rebuildable) (rounds []chain.Round, err error) {
	err = c.run(ctx, files, func(env loop.Env, cfg Config) (loop.Handler, error) {
		return StartEnact(env, cfg, rebuildable, func(certified []chain.Round) {
			rounds = certified
			env.Fail(errDone)
		})
	})
	return rounds, err
}

// run gives a task a loop on this goroutine, on which each message to a certifier is a call of its own.
func (c Client) run(ctx context.Context, files disk.FS, start func(loop.Env, Config) (loop.Handler, error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var runner *loop.Runner
	var handler loop.Handler
	view := c.View()
	queues := map[string]*calls{}
	var callNext func(to roster.Node)
	callNext = func(to roster.Node) {
		m, ok := queues[to.Name].next()
		if !ok {
			return
		}
		var replies []any
		runner.Go(func() { replies, _ = c.Consult(ctx, to, m) }, func() { // each message is repeated until it is answered
			queues[to.Name].current = nil
			for _, reply := range replies {
				if k, ok := reply.(*certifier.Knowledge); ok && (c.pinned || k.Generation > view.Entry().Generation()) {
					queues[to.Name].add(new(wire.Petition)) // for its entry
				}
				if ruling, ok := reply.(*wire.Ruling); !ok {
					handler.Handle(to, reply)
				} else if later, err := view.Follow(c.Network.ID, view.Entry().Committee(), &ruling.Chain); err == nil && later.Counts() {
					if c.pinned && later.Roster.Version != view.Roster.Version {
						runner.Fail(ErrRosterChanged)
					}
					view = later
				}
			}
			callNext(to)
		})
	}
	runner = loop.NewRunner(func(name string, m any) {
		to, _ := view.Roster.Node(name)
		if queues[to.Name] == nil {
			queues[to.Name] = new(calls)
		}
		queues[to.Name].add(m)
		callNext(to)
	})
	env := loop.Env{
		Loop: runner, Name: roster.OperatorName, Operator: vital{c.Key, runner}, FS: files,
		Network: c.Network, Shape: proof.Standard, Log: slog.New(slog.DiscardHandler),
		Roster: func() *roster.Roster { return view.Roster }, View: func() *roster.View { return view },
	}
	waiting := "waiting for the certifiers"
	handler, err := start(env, Config{Genesis: c.Genesis, Suspending: c.Suspending, Check: c.Check, Stored: c.Stored, Down: c.Down, Waiting: func(what string) {
		waiting = what
		if c.Waiting != nil {
			c.Waiting(what)
		}
	}})
	if err != nil {
		return err
	}
	err = runner.Run(ctx)
	switch {
	case errors.Is(err, errDone):
		return nil
	case err == nil:
		return fmt.Errorf("stopped %s: %w", waiting, context.Cause(ctx))
	}
	return err
}

// vital is a key whose failure ends a loop.
type vital struct {
	crypto.Signer
	loop loop.Loop
}

func (v vital) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	signature, err := v.Signer.Sign(random, message, opts)
	if err != nil {
		v.loop.Fail(err)
	}
	return signature, err
}
