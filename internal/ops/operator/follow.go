package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// newest returns the highest of some chains that is true, counts and is beyond the folder's, or nil.
func (c *Caller) newest(chains ...*roster.Chain) *roster.View {
	slices.SortFunc(chains, func(a, b *roster.Chain) int { return cmp.Compare(b.Height(), a.Height()) })
	for _, chain := range chains {
		if !chain.Counts() {
			continue
		}
		if view, err := c.folder.View.Follow(c.folder.Network.ID, c.Committee(), chain); err == nil {
			return view
		}
	}
	return nil
}

// CatchUp gives the folder the newest entry that some replies prove to count. It reports whether that has another roster.
func (o *Operator) CatchUp(replies []*gossip.Reply, seen Sighting) (changed bool, err error) {
	var chains []*roster.Chain
	for _, reply := range replies {
		if reply != nil {
			chains = append(chains, &reply.Chain)
		}
	}
	view := o.newest(chains...)
	if view == nil {
		return false, nil
	}
	return !bytes.Equal(view.Signed, o.SignedRoster), o.take(view, seen)
}

// take stores an entry that counts, and decides the receipts by it. First it records what the entry's roster has from this folder, and what from elsewhere.
func (o *Operator) take(view *roster.View, seen Sighting) (err error) {
	granted := o.receipts.such(func(r receipt) bool { return !r.granted() && r.isIn(view) })
	for _, r := range granted {
		if err := errors.Join(o.noteDisplaced(r.Leaving), o.noteAwaited(&r.Change)); err != nil {
			return err
		}
	}
	switch {
	case bytes.Equal(view.Signed, o.SignedRoster):
	case view.Roster.Version < o.Roster.Version:
		err = o.undoEarlier(view.Roster)
	default:
		err = o.noteChanges(view, granted, seen)
	}
	if err == nil && view != o.View {
		err = o.Store(view)
		o.nodes.Store(o.Roster)
	}
	if err == nil && view.Height() > 0 && config.Exists(o.Path(earlierDir)) {
		err = o.Discard(earlierDir)
	}
	if err != nil {
		return err
	}
	return o.decideReceipts()
}

// decideReceipts marks those that the folder's entry grants, and removes those that it rules out.
func (o *Operator) decideReceipts() error {
	var list []receipt
	decided := false
	for _, r := range o.receipts.list {
		switch {
		case r.granted():
		case r.isIn(o.View):
			r.Asked, decided = nil, true
			list = slices.DeleteFunc(list, func(earlier receipt) bool { return earlier.Request == r.Request })
		case r.RosterVersion <= o.Roster.Version:
			// Of a change with no nodes, a still later roster does not show whether it was chosen.
			certain := r.RosterVersion >= o.Roster.SignedVersion() || len(r.Joining)+len(r.leavers()) > 0
			if decided = true; certain && r.Request != o.Request {
				o.Say(fmt.Sprintf("called off an interrupted change that the network never took (%s): if it is still wanted, its command plans it afresh", r.Request))
			}
			if o.current != nil && o.current.Asked == r.Asked {
				o.current, o.unsent = nil, false
			}
			continue
		}
		list = append(list, r)
	}
	if !decided {
		return nil
	}
	return o.receipts.store(list)
}

// noteChanges is given the receipts that the view grants.
func (o *Operator) noteChanges(view *roster.View, granted []receipt, seen Sighting) error {
	mine, origin := o.Roster, o.View.Origin()
	var gateways []string
	for _, r := range granted {
		if r.Asked.Roster != nil && r.RosterVersion > mine.Version {
			mine, origin, gateways = r.Asked.Roster, r.Asked.Hash, r.Asked.Gateways
		}
	}
	approved := slices.DeleteFunc(slices.Clone(o.seats.list), func(a awaitedSeat) bool { return !a.isIn(view.Roster) })
	mine = withSeats(mine, approved)
	theirs := view.Roster
	foreign := view.Origin() != origin || slices.ContainsFunc(theirs.Certifiers(), func(n roster.Node) bool { return !lists(mine, n) })
	if foreign {
		if o.sawForeign = true; !o.Rotating {
			o.Say(fmt.Sprintf("took roster version %d from the network; if you did not make it, run `keelstone operator rotate`", theirs.Version))
		}
		if err := errors.Join(setup.StartOwn(o.Folder), o.NoteLeftByAnotherCopy(mine.Archive, theirs, seen)); err != nil {
			return err
		}
	}
	if gateways != nil {
		if err := o.listGateways(gateways, mine); err != nil {
			return err
		}
	}
	return o.noteOwn(mine, theirs, !foreign)
}
