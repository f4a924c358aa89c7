package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// The same words may ask to finish an unreported change, or for another like it. They ask for
// another only if the network shows that nothing can come of the first. A wrong guess the other
// way would shut out successors, and void their approvals. So in doubt the command says what it does.

// repeats returns the unreported change that this command only has to finish, or nil.
func (o *Operator) repeats(ctx context.Context) (*Change, error) {
	changes, err := o.readUnreported()
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	mine := func(u unreported) bool { return u.Request == o.Request }
	if at := slices.IndexFunc(changes, mine); at >= 0 {
		o.repeated = &changes[at].Change // for Progress, should the survey fail
	}
	s, err := o.Survey(ctx)
	if err != nil {
		return nil, err
	}
	o.repeated = nil
	if changes, err = o.noteFinished(s); err != nil {
		return nil, err
	}
	at := slices.IndexFunc(changes, mine)
	if at < 0 || o.isLost(changes[at], s) {
		return nil, nil
	}
	o.explainRepeat(changes[at], s)
	o.repeated = changes[at].asListedIn(o.Wanted())
	return o.repeated, nil
}

// UnreportedRecovery is repeats for a recovery, which goes on to ask the certifiers how far it has come.
// It returns nil if any of the new replicas has been replaced, or has worked and is now silent.
func (o *Operator) UnreportedRecovery(s *Survey) (*Change, error) {
	changes, err := o.readUnreported()
	for _, u := range changes {
		lostAgain := func(n roster.Node) bool { return u.Finished && !s.answered(n.Name) }
		if u.Request == o.Request && len(u.newcomersIn(o.Wanted())) == len(u.Joining) && !slices.ContainsFunc(u.Joining, lostAgain) {
			o.repeated = &u.Change
		}
	}
	return o.repeated, err
}

// noteFinished marks the unreported changes that a survey shows to be finished, and returns all of them.
func (h *Home) noteFinished(s *Survey) ([]unreported, error) {
	changes, err := h.readUnreported()
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	for i, u := range changes {
		changes[i].Finished = u.Finished || !slices.ContainsFunc(u.newcomersIn(h.Wanted()), func(n roster.Node) bool { return !s.Works(n) })
	}
	return changes, h.writeUnreported(changes)
}

// isLost reports whether all of a change's newcomers are silent, and none is only still to be started.
// A split cannot be undone, so it is never taken for lost.
func (h *Home) isLost(u unreported, s *Survey) bool {
	mayYetWork := func(n roster.Node) bool { return s.runs(n) || !u.Finished && !h.cannotStart(n) }
	return u.Returning == nil && u.SplitsOff() == 0 && !slices.ContainsFunc(u.newcomersIn(h.Wanted()), mayYetWork)
}

// cannotStart reports whether a node's folder or key is known to be gone. On many machines, it may have been moved to its own.
func (h *Home) cannotStart(n roster.Node) bool {
	needed := config.KeyFile
	if n.Role == roster.Certifier { // whose operator may still bring the key
		needed = config.ConfigFile
	}
	_, err := os.Stat(filepath.Join(h.FolderOf(n), needed))
	return !h.Spread() && errors.Is(err, fs.ErrNotExist) && !config.Exists(h.awaitedFolderOf(n))
}

func (h *Home) explainRepeat(u unreported, s *Survey) {
	h.Say("an earlier run of this command was interrupted, so this one finishes that change, and makes no new one")
	var silent []string
	for _, n := range u.newcomersIn(h.Wanted()) {
		if !s.runs(n) && (n.Role != roster.Certifier || u.Replaced != nil) {
			silent = append(silent, n.Name)
		}
	}
	switch {
	case len(silent) > 0:
		where := ""
		if h.Spread() {
			where = " with `--hosts FILE` for their next machines"
		}
		h.Say(fmt.Sprintf("some of its new nodes do not answer: start them, or if they are lost too, run `keelstone replace --dir %s --node %s --after %d`%s",
			h.Root, strings.Join(silent, ","), u.RosterVersion, where))
	case u.Finished:
		h.Say("it has already ended: if you meant another, run the command once more")
	}
}

// asListedIn returns the change with the nodes that have its newcomers' names in r.
func (c *Change) asListedIn(r *roster.Roster) *Change {
	now := *c
	now.Joining = nil
	for _, joined := range c.Joining {
		if n, listed := r.Node(joined.Name); listed && !n.Removed() {
			now.Joining = append(now.Joining, n)
		}
	}
	return &now
}

// IsJoining reports whether a node runs, and belongs to a change that has yet to finish.
func (h *Home) IsJoining(name string, s *Survey) (bool, error) {
	changes, err := h.readUnreported()
	joins := func(u unreported) bool { return !u.Finished && u.brought(name, h.Wanted()) }
	n, _ := h.Wanted().Node(name)
	return s.runs(n) && slices.ContainsFunc(changes, joins), err
}
