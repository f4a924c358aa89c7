package operator

import (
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

// The same words may ask to wait for a change that was granted, or for another like it. They ask for
// another only if the network shows that nothing can come of the first. A wrong guess the other
// way would shut out successors, and void their approvals. So in doubt the command says what it does.

// repeats returns the change that this command only has to wait for, or nil.
func (o *Operator) repeats(s *Survey) (*Change, error) {
	if err := o.noteFinished(s); err != nil {
		return nil, err
	}
	r := o.receipts.last(o.Request)
	if r == nil || !r.granted() || len(r.newcomers()) == 0 {
		return nil, nil
	}
	if o.isLost(*r, s) {
		o.current = nil
		return nil, nil
	}
	o.current = r
	o.explainRepeat(*r, s)
	return r.asListedIn(o.Wanted()), nil
}

// UnreportedRecovery is repeats for a recovery, which goes on to ask the certifiers how far it has come.
// It returns nil if any of the new replicas has been replaced, or has worked and is now silent.
func (o *Operator) UnreportedRecovery(s *Survey) *Change {
	r := o.receipts.last(o.Request)
	lostAgain := func(n roster.Node) bool { return r.Finished && !s.answered(n.Name) }
	if o.current = nil; r == nil || !r.granted() || len(r.newcomersIn(o.Wanted())) < len(r.Joining) || slices.ContainsFunc(r.Joining, lostAgain) {
		return nil
	}
	o.current = r
	return &r.Change
}

// noteFinished marks the changes that a survey shows to be finished.
func (h *Home) noteFinished(s *Survey) error {
	list, changed := slices.Clone(h.receipts.list), false
	for i, r := range list {
		if r.granted() && !r.Finished && !slices.ContainsFunc(r.newcomersIn(h.Wanted()), func(n roster.Node) bool { return !s.Works(n) }) {
			list[i].Finished, changed = true, true
		}
	}
	if !changed {
		return nil
	}
	return h.receipts.store(list)
}

// isLost reports whether all of a change's newcomers are gone or silent, and none is only still to be started.
// A split cannot be undone, so it is never taken for lost.
func (h *Home) isLost(r receipt, s *Survey) bool {
	nodes := r.newcomersIn(h.Wanted())
	mayYetWork := func(n roster.Node) bool { return s.runs(n) || !r.Finished && !h.cannotStart(n) }
	return len(nodes) == 0 || r.Returning == nil && r.SplitsOff() == 0 && !slices.ContainsFunc(nodes, mayYetWork)
}

// cannotStart reports whether a node's folder or key is known to be gone. On many machines, it may have been moved to its own.
func (h *Home) cannotStart(n roster.Node) bool {
	needed := config.KeyFile
	if n.Role == roster.Certifier { // whose operator may still bring the key
		needed = config.ConfigFile
	}
	dir := h.FolderOf(n)
	_, err := os.Stat(filepath.Join(dir, needed))
	return !h.Spread() && n.On == "" && errors.Is(err, fs.ErrNotExist) && !h.IsStaged(n)
}

func (h *Home) explainRepeat(r receipt, s *Survey) {
	h.Say("an earlier run of this command was interrupted, so this one finishes that change, and makes no new one")
	var silent []string
	for _, n := range r.newcomersIn(h.Wanted()) {
		if !s.runs(n) && (n.Role != roster.Certifier || r.Replaced != nil) {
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
			h.Root, strings.Join(silent, ","), r.RosterVersion, where))
	case r.Finished:
		h.Say("it has already ended: if you meant another, run the command once more")
	}
}

// asListedIn returns the change with the nodes that have its newcomers' names in r.
func (c *Change) asListedIn(r *roster.Roster) *Change {
	now := *c
	now.Joining = nil
	for _, joined := range c.Joining {
		n, listed := entryOf(r, joined)
		if !listed {
			n, listed = r.Node(joined.Name)
		}
		if listed && !n.Removed() {
			now.Joining = append(now.Joining, n)
		}
	}
	return &now
}

// IsJoining reports whether a node runs, and belongs to a change that has yet to finish.
func (h *Home) IsJoining(name string, s *Survey) bool {
	n, _ := h.Wanted().Node(name)
	joins := func(r receipt) bool { return r.granted() && !r.Finished && has(r.newcomersIn(h.Wanted()), n) }
	return s.runs(n) && slices.ContainsFunc(h.receipts.list, joins)
}
