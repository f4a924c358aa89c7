package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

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

// take stores an entry that counts. First it records what the entry's roster has from this folder, and what from elsewhere.
func (o *Operator) take(view *roster.View, seen Sighting) (err error) {
	switch {
	case bytes.Equal(view.Signed, o.SignedRoster):
	case view.Roster.Version < o.Roster.Version:
		err = o.undoUntaken(view.Roster)
	default:
		err = o.noteChanges(view, seen)
	}
	if err != nil {
		return err
	}
	return o.Store(view)
}

func (o *Operator) noteChanges(view *roster.View, seen Sighting) error {
	mine, err := o.ownPartOf(view)
	if err != nil {
		return err
	}
	if theirs := view.Roster; mine.Version != theirs.Version || !mine.SaysSameAs(theirs) {
		if !o.Rotating {
			o.Say(fmt.Sprintf("took roster version %d from the network; if you did not make it, run `keelstone operator rotate`", theirs.Version))
		}
		if err := errors.Join(setup.StartOwn(o.Folder), o.NoteLeftByAnotherCopy(mine.Archive, theirs, seen)); err != nil {
			return err
		}
	}
	return errors.Join(o.listPendingGateways(mine), o.noteOwn(mine))
}

// ownPartOf returns the folder's roster with those of its requests that a later entry shows to have been granted.
func (o *Operator) ownPartOf(view *roster.View) (*roster.Roster, error) {
	mine := o.Roster
	c, err := o.Pending()
	if err != nil {
		return nil, err
	}
	if c != nil && c.roster != nil && c.roster.Version > mine.Version && c.isIn(view) {
		mine = c.roster
	}
	if mine == o.Roster && o.wasSent() && view.Roster.SaysSameAs(mine) { // see sendOrWithdraw
		mine = mine.Next()
	}
	awaited, err := o.awaitedSeats()
	granted := slices.DeleteFunc(awaited, func(a awaitedSeat) bool { return !a.isIn(view.Roster) || a.isIn(mine) })
	if len(granted) > 0 {
		mine = withSeats(mine.Next(), granted)
	}
	return mine, err
}
