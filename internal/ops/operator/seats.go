package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// The seats choose a roster that gives a seat a new key or machine only once five of their operators have approved, which may take days.
// No other change waits for that. So such certifiers are left out of a change's roster, and kept in awaitedFile. After each roster that
// counts, the folder proposes one more that adds them. The seats keep that proposal, so it needs no command to be running.

const awaitedFile = "awaited.json"

// awaitedSeat is a certifier that waits for approval.
type awaitedSeat struct {
	Node roster.Node `json:"node"`
	// Replaces has the seat until then.
	Replaces roster.Node `json:"replaces"`
}

type awaitedList struct {
	Version int           `json:"version"`
	Seats   []awaitedSeat `json:"seats"`
}

func (a awaitedSeat) isIn(r *roster.Roster) bool { return lists(r, a.Node) }

// isOvertakenIn reports whether another copy of the folder has given the seat to someone else, or has called this replacement off.
func (a awaitedSeat) isOvertakenIn(r *roster.Roster) bool {
	holder, _ := r.Node(a.Node.Name)
	calledOff := holder.Had(a.Node.Key) && !a.Replaces.Had(a.Node.Key)
	return calledOff || r.CheckSuccessor(withSeats(r, []awaitedSeat{a}).Next()) != nil
}

// withSeats returns r as it would be with some certifiers, under the same version.
func withSeats(r *roster.Roster, seats []awaitedSeat) *roster.Roster {
	if len(seats) == 0 {
		return r
	}
	with := r.Next()
	with.Version = r.Version
	for _, a := range seats {
		with.Put(a.Node)
	}
	return with
}

// needingApproval lists the certifiers of next that the seats must approve. A key that is in office may have its name back without.
func needingApproval(now, next *roster.Roster, sitting proof.Committee) (seats []awaitedSeat) {
	for seat, old := range now.Certifiers() {
		n := next.Certifiers()[seat]
		returns := !n.Key.Equal(old.Key) && proof.PublicKey(n.Key) == sitting[seat]
		if !lists(now, n) && !returns {
			seats = append(seats, awaitedSeat{n, old})
		}
	}
	return seats
}

// awaitedSeats is the file of them.
type awaitedSeats struct {
	path string
	list []awaitedSeat
}

func readAwaitedSeats(path string) (awaitedSeats, error) {
	var file awaitedList
	err := config.ReadJSON(path, &file)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return awaitedSeats{path, file.Seats}, err
}

func (s *awaitedSeats) store(list []awaitedSeat) (err error) {
	if len(list) == 0 {
		err = sudo.RemoveAll(s.path)
	} else {
		err = config.WriteJSON(s.path, awaitedList{config.Version, list})
	}
	if err == nil {
		s.list = list
	}
	return err
}

// Wanted returns the folder's roster with the certifiers that wait for approval.
func (h *Home) Wanted() *roster.Roster { return withSeats(h.Roster, h.seats.list) }

// Wanted is the same for a folder that is only read. Only the operator's has any such certifiers.
func Wanted(f *config.Folder) *roster.Roster {
	seats, _ := readAwaitedSeats(f.Path(awaitedFile)) // the commands that need it report a damaged one
	return withSeats(f.Roster, seats.list)
}

// replaceAwaited gives up some of the awaited certifiers, and adds others. A folder that waited in vain goes among the retired, so that its key can try again.
func (h *Home) replaceAwaited(over func(awaitedSeat) bool, added []awaitedSeat) error {
	list := append(slices.DeleteFunc(slices.Clone(h.seats.list), over), added...)
	if len(added) == 0 && len(list) == len(h.seats.list) {
		return nil
	}
	for _, old := range h.seats.list {
		stays := func(a awaitedSeat) bool { return a.Node.Move() == old.Node.Move() }
		if !slices.ContainsFunc(list, stays) && !old.isIn(h.Roster) && h.IsStaged(old.Node) {
			if err := h.moveAside(h.stagedFolderOf(old.Node), old.Node); err != nil {
				return err
			}
		}
	}
	return h.seats.store(list)
}

// noteAwaited takes over the certifiers that a change has left out of its roster, in place of any that waited for the seats which it gives away.
func (h *Home) noteAwaited(c *Change) error {
	return h.replaceAwaited(func(a awaitedSeat) bool {
		return slices.ContainsFunc(c.newcomers(), func(n roster.Node) bool { return n.Name == a.Node.Name })
	}, c.Awaited)
}

// dropDecidedSeats forgets the certifiers that the roster has, and those that it never will.
func (h *Home) dropDecidedSeats() error {
	return h.replaceAwaited(func(a awaitedSeat) bool {
		overtaken := !a.isIn(h.Roster) && a.isOvertakenIn(h.Roster)
		if overtaken {
			h.Say(fmt.Sprintf("another change has given %s away, so the one that waited for approval is called off", a.Node.Name))
		}
		return overtaken || a.isIn(h.Roster)
	}, nil)
}

// propose leaves the Wanted roster with the seats that answered the last survey. If five have approved it, it sees that through.
func (o *Operator) propose(ctx context.Context) error {
	next := o.Wanted().Next()
	signed, err := next.Sign(o.Network.ID, o.Signer)
	if err != nil {
		return err
	}
	request, err := o.requestFor(signed, true)
	if err != nil {
		return err
	}
	backs := func(r *wire.Ruling) bool { return r.Refusal == "" || r.Chain.Entry().Version == next.Version }
	if o.canvassSeats(ctx, o.lastSurvey, request, backs) < proof.Quorum {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	if err := o.pressChange(brief, request, next); !errors.Is(err, ErrUntaken) { // two of the five may lie
		return err
	}
	return nil
}
