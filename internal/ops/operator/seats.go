package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// The seats choose a roster that gives a seat a new key or machine only once five of their operators have approved, which may take days.
// No other change waits for that. So such certifiers are left out of a change's roster, and kept in awaitedDir. After each roster that
// counts, the folder proposes one more that adds them. The seats keep that proposal, so it needs no command to be running.

// awaitedDir has awaitedFile, and under foldersDir the certifiers' folders that cannot be put in place yet.
const (
	awaitedDir  = "awaited"
	awaitedFile = "seats.json"
)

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
	return calledOff || r.CheckSuccessor(withSeats(r.Next(), []awaitedSeat{a})) != nil
}

func lists(r *roster.Roster, n roster.Node) bool { return r.ListsInstance(n.Name, n.Key, n.Instance) }

func withSeats(r *roster.Roster, seats []awaitedSeat) *roster.Roster {
	for _, a := range seats {
		r.Put(a.Node)
	}
	return r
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

func (h *Home) awaitedSeats() ([]awaitedSeat, error) {
	var list awaitedList
	if err := config.ReadJSON(h.Path(filepath.Join(awaitedDir, awaitedFile)), &list); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return list.Seats, nil
}

// Wanted returns the folder's roster with the certifiers that wait for approval. A list of those
// that cannot be read adds none here, and fails the command when it next surveys the network.
func (h *Home) Wanted() *roster.Roster {
	seats, _ := h.awaitedSeats()
	if len(seats) == 0 {
		return h.Roster
	}
	wanted := withSeats(h.Roster.Next(), seats)
	wanted.Version = h.Roster.Version
	return wanted
}

// Wanted is the same for a folder that is only read. Only the operator's has any such certifiers.
func Wanted(f *config.Folder) *roster.Roster { return (&Home{Folder: f}).Wanted() }

func (h *Home) awaitedFolderOf(n roster.Node) string {
	return h.Path(filepath.Join(awaitedDir, foldersDir, setup.NewProvisioner(h.Folder).Path(n)))
}

// keepAwaited makes seats the awaited ones. A folder that waited for any other goes among the retired, so that its key can try again.
func (h *Home) keepAwaited(seats []awaitedSeat) error {
	before, err := h.awaitedSeats()
	if err != nil {
		return err
	}
	for _, old := range before {
		stays := func(a awaitedSeat) bool { return a.Node.Move() == old.Node.Move() }
		if dir := h.awaitedFolderOf(old.Node); !slices.ContainsFunc(seats, stays) && config.Exists(dir) {
			if err := h.moveAside(dir, old.Node); err != nil {
				return err
			}
		}
	}
	if len(seats) == 0 {
		return h.Discard(awaitedDir)
	}
	if err := sudo.MkdirAll(h.Path(filepath.Join(awaitedDir, foldersDir)), 0o700, h.Root); err != nil {
		return err
	}
	return errors.Join(config.WriteJSON(h.Path(filepath.Join(awaitedDir, awaitedFile)), awaitedList{config.Version, seats}), config.SyncDir(h.Dir))
}

// noteAwaited takes over the certifiers that a change has left out of its roster, with their folders.
func (h *Home) noteAwaited(c *Change) error {
	if err := h.keepAwaited(c.Awaited); err != nil {
		return err
	}
	for _, a := range c.Awaited {
		from := h.stagedFolderOf(a.Node)
		if c.Returning != nil && c.Returning.Name == a.Node.Name {
			from = h.RetiredFolderOf(a.Node)
		}
		if to := h.awaitedFolderOf(a.Node); config.Exists(from) {
			if err := errors.Join(sudo.MkdirAll(filepath.Dir(to), 0o700), config.Rename(from, to)); err != nil {
				return err
			}
		}
	}
	return nil
}

// placeSeats puts the folders of the awaited certifiers that the roster has in place, and forgets those. If early is set, it
// also places one whose predecessor does not run here. One that runs keeps its folder, as the rounds may need it until it is shut out.
func (h *Home) placeSeats(ctx context.Context, early bool) error {
	seats, err := h.awaitedSeats()
	if len(seats) == 0 {
		return err
	}
	var left []awaitedSeat
	for _, a := range seats {
		granted := a.isIn(h.Roster)
		if !granted && a.isOvertakenIn(h.Roster) {
			h.Say(fmt.Sprintf("another change has given %s away, so the one that waited for approval is called off", a.Node.Name))
			continue
		}
		if granted || early && !h.isRunning(a.Replaces) {
			if err := h.install(ctx, h.awaitedFolderOf(a.Node), a.Node, &a.Replaces, !a.Node.Key.Equal(a.Replaces.Key)); err != nil {
				return err
			}
		}
		if !granted {
			left = append(left, a)
		}
	}
	if len(left) == len(seats) {
		return nil
	}
	return h.keepAwaited(left)
}

// tendSeats proposes the certifiers that the roster still lacks, and then places their folders, so that one can be approved as soon as it runs.
func (o *Operator) tendSeats(ctx context.Context) error {
	if err := o.placeSeats(ctx, false); err != nil || o.Wanted() == o.Roster {
		return err
	}
	if err := o.propose(ctx); err != nil {
		return err
	}
	return o.placeSeats(ctx, true)
}

// propose leaves the Wanted roster with the seats that answered the last survey. If five have approved it, it sees that through.
func (o *Operator) propose(ctx context.Context) error {
	next := o.Wanted().Next()
	signed, err := next.Sign(o.Network.ID, o.Signer)
	if err != nil {
		return err
	}
	request, err := o.requestFor(signed)
	if err != nil {
		return err
	}
	backs := func(r *wire.Ruling) bool { return r.Refusal == "" || r.Chain.Entry().Version == next.Version }
	if o.canvassSeats(ctx, o.lastSurvey, request, backs) < proof.Quorum {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	if err := o.PublishRoster(brief, next, signed); !errors.Is(err, ErrUntaken) { // two of the five may lie
		return err
	}
	return nil
}
