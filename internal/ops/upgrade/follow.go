package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/upgrade/keeper"
)

const (
	// A follower looks this often while it has nothing to do, and while it waits for the round.
	idleEvery, dueEvery = 250 * time.Millisecond, 5 * time.Millisecond
	// spareLasts is how long a spare outlives the operator's last question, as when that command was killed.
	spareLasts = time.Minute
	// answerWithin keeps a node that copies or hashes a program on a busy disk from looking dead.
	answerWithin = 250 * time.Millisecond
	// retryEvery spaces the tries of a program that is missing, or that fails as a spare.
	retryEvery = 2 * time.Second
)

// Config is what a Follower needs of its node. The functions may be called from any goroutine.
type Config struct {
	Folder  *config.Folder
	Log     *slog.Logger
	Keeper  *keeper.Node
	Format  int // in which it stores
	Release func() roster.Release
	Round   func() uint64 // the newest that it has seen certified
}

// Follower keeps a node on the program that the roster names.
type Follower struct {
	Config
	crashedUnder roster.Release // if the keeper says that the node's predecessor did
	settled      bool           // the program has run outside a trial, so it is the node's way back from one
	need         atomic.Pointer[string]
	served       atomic.Bool

	mu    sync.Mutex
	spare spare
}

// spare is the program that the node has last tried to get ready. It is zero if there is none.
type spare struct {
	program           roster.Program
	consent           []byte // its file, as it then was
	path              string
	err               error // why it was not started
	triedAt, wantedAt time.Time
}

// NewFollower returns one that has not begun to follow.
func NewFollower(cfg Config) *Follower {
	f := &Follower{Config: cfg}
	f.Release = func() roster.Release { return ForNode(cfg.Folder, cfg.Release()) }
	r := f.Release()
	f.settled = !r.OnTrial() && r.Admits(Own())
	if f.need.Store(new("")); cfg.Keeper.Failed != "" && !r.Admits(Own()) {
		f.crashedUnder = r
	}
	return f
}

// AtStart returns the path of the program to which a node must leave before it opens its data, if there is one.
func AtStart(folder *config.Folder, k *keeper.Node, log *slog.Logger) (path string, err error) {
	r := folder.Roster.Release
	if !k.Kept() && (installedAsFix(folder, r) || r.OnTrial() && r.Program != Own() && !hasWayBack(folder, r)) {
		if err := noteOwnAsFix(folder, r); err != nil {
			log.Warn("cannot note that the installed program is a fix", "error", err)
		}
	}
	r = ForNode(folder, r)
	k.SetTrial(runsTrial(r))
	mayGoBack := r.OnTrial() || r.Unfinished && r.Admits(Own())
	if k.Failed != "" && !mayGoBack {
		return "", fmt.Errorf("its program ended with %s", k.Failed)
	}
	if k.Kept() && !r.WentBack() || r.Admits(Own()) {
		return "", nil
	}
	if path, err = find(folder, r.Program); err != nil {
		return "", nil //nolint:nilerr // it runs as it is, and says what it needs
	}
	if r.Unfinished && !mayFix(Own(), r) || r.OnTrial() && !hasWayBack(folder, r) { // a later fix stays unstaged, and so is known for one
		_ = stageOwn(folder) // if that fails, `upgrade switch --back` names this node
	}
	log.Info("leaving to the program that the network runs", "from", Own().String(), "to", r.Program.String())
	k.SetTrial(r.OnTrial())
	return path, nil
}

func runsTrial(r roster.Release) bool { return r.OnTrial() && r.Program == Own() }

// hasWayBack reports whether the node has kept a program to which it can return from a trial.
func hasWayBack(folder *config.Folder, r roster.Release) bool {
	fix := readFix(folder)
	if fix.For != formerOf(r) {
		fix.Program = formerOf(r)
	}
	return config.Exists(dirOf(folder, fix.Program))
}

// stageOwn keeps the way back. The node's operator has consented to this program by running it.
func stageOwn(folder *config.Folder) error {
	if c, err := readConsent(folder, dirOf(folder, Own())); err == nil && c.Program == Own() {
		return nil
	}
	hash, err := hashOf(keeper.OwnProgram())
	if err == nil {
		err = keep(folder, keeper.OwnProgram(), hash, Own())
	}
	if err != nil {
		return fmt.Errorf("the running program cannot be kept for the way back: %w", err)
	}
	return nil
}

// prepare has a spare of a program be ready for a release, and says how it stands. A spare ends with the consent that it was started under.
func (f *Follower) prepare(r roster.Release, p roster.Program) keeper.Spare {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := &f.spare
	if s.program != p || !bytes.Equal(s.consent, rawConsent(f.Folder, p)) || f.standing().Problem != "" && time.Since(s.triedAt) > retryEvery {
		*s = spare{program: p}
		if s.err = errNotStaged; p == Own() || config.Exists(dirOf(f.Folder, p)) {
			s.err = stageOwn(f.Folder)
		}
		if s.err == nil && f.settled && r.OnTrial() {
			s.err = noteOwnAsFix(f.Folder, r)
		}
		if s.consent = rawConsent(f.Folder, p); s.err == nil {
			s.path, s.err = find(f.Folder, p)
		}
		if s.triedAt = time.Now(); s.err == nil {
			f.Log.Info("starting a program ahead of a switch", "program", p.String())
			f.Keeper.Prepare(s.path)
		} else {
			f.Keeper.Prepare("")
		}
	}
	s.wantedAt = time.Now()
	return f.standing()
}

func (f *Follower) standing() keeper.Spare {
	switch state := f.Keeper.Spare(); {
	case f.spare.err != nil:
		return keeper.Spare{Problem: f.spare.err.Error()}
	case state.Path == f.spare.path:
		return state
	}
	return keeper.Spare{Path: f.spare.path}
}

func (f *Follower) dropUnwantedSpare() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.spare.wantedAt.IsZero() && time.Since(f.spare.wantedAt) > spareLasts {
		f.spare = spare{}
		f.Keeper.Prepare("")
	}
}

// crashed says how the program of a release ended on this node, if it has crashed.
func (f *Follower) crashed(r roster.Release) string {
	if r.Program != f.crashedUnder.Program || r.Round != f.crashedUnder.Round {
		return ""
	}
	return f.Keeper.Failed
}

// Answer answers the network's operator, except for Ready.
func (f *Follower) Answer(q Question) Answer {
	a := Answer{Runs: Own(), Format: f.Format, Crashed: f.crashed(f.Release()), Prepared: !q.Prepare.IsZero()}
	if p, must := wanted(ForNode(f.Folder, q.Prepare), f.Format); must {
		prepared := make(chan keeper.Spare, 1)
		go func() { prepared <- f.prepare(q.Prepare, p) }()
		select {
		case state := <-prepared:
			a.Prepared, a.Problem = state.Ready, state.Problem
		case <-time.After(answerWithin):
		}
	}
	a.Staged, a.Fix, a.Round = Staged(f.Folder), readFix(f.Folder), f.Round()
	return a
}

// HasSpare reports whether another program is getting ready to take over.
func (f *Follower) HasSpare() bool {
	state := f.Keeper.Spare()
	return state.Path != "" && state.Problem == ""
}

// NoteServing takes word that a gateway has been ready.
func (f *Follower) NoteServing() { f.served.Store(true) }

// onlyDelays reports whether the node is a gateway that has yet to serve, as one that has missed the switch.
// It keeps its clients waiting, and no other node needs it to stay.
func (f *Follower) onlyDelays() bool {
	return f.Folder.Self().Role == roster.Gateway && !f.served.Load()
}

// Need says what the node lacks to run the roster's program, if anything.
func (f *Follower) Need() string { return *f.need.Load() }

// Follow returns the path of the next program once it is time to leave to that, or nothing once ctx ends.
func (f *Follower) Follow(ctx context.Context) (path string) {
	var timing timing
	var tidied uint64 // the round of the release for which former programs were deleted
	remind := rate.Sometimes{Interval: time.Minute}
	for pause := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return ""
		case <-time.After(pause):
		}
		r, need := f.Release(), ""
		pause = idleEvery
		f.Keeper.SetTrial(runsTrial(r))
		if p, must := wanted(r, f.Format); must {
			due := timing.due(r, f.Round(), f.Folder.Network.RoundLength, f.crashed(r) != "", time.Now())
			due = due || f.onlyDelays() && f.crashed(r) == ""
			if path, need = f.getReady(r, p, due); path != "" && due {
				f.Keeper.SetTrial(r.OnTrial())
				return path
			} else if path != "" {
				pause = dueEvery
			}
		} else if f.dropUnwantedSpare(); !r.Unfinished && tidied != r.Round {
			tidied = r.Round
			if err := unstageFormer(f.Folder, r); err != nil {
				f.Log.Warn("cannot delete the program from before the upgrade", "error", err)
			}
		}
		if f.need.Store(&need); need != "" {
			remind.Do(func() { f.Log.Error(need) })
		}
	}
}

// getReady returns the path of a program that the node is to start, or what it needs.
func (f *Follower) getReady(r roster.Release, p roster.Program, due bool) (path, need string) {
	if how := f.crashed(r); how != "" && !due {
		return "", fmt.Sprintf("%v crashed here (%s), so this node runs %v: if other nodes say so too, run `keelstone upgrade switch --back`", p, how, Own())
	}
	state := f.prepare(r, p)
	if state.Problem != "" {
		return "", fmt.Sprintf("the network has switched to %v, which this node cannot start (%s): install it and restart the node, or run `%s`",
			p, state.Problem, StageCommand(f.Folder.Dir))
	}
	return state.Path, ""
}
