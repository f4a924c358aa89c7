package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// A replacement shuts the sitting key out at once, because it may be stolen. Until the
// handover the committee is then one short, and two silent certifiers stop the rounds.
// Calling it off gives the name back to the key in office, with its address and its data.
//
// A handover that five certifiers have already voted for cannot be taken back, and may
// be certified only once the rounds resume. The roster then names a key that has left
// office. The cure is the same step again: give the name to the key in office.

// CancelReplacement gives a seat's name back to its sitting key, and waits until the
// rounds show that the newcomer cannot take the seat. If the handover is certified
// after all, it leaves the newcomer in the roster, and returns an error that says so.
func (o *Operator) CancelReplacement(ctx context.Context, seat int) (Replacement, error) {
	name := roster.CertifierName(seat)
	err := o.followOffice(ctx, seat, "cancel the replacement of "+name)
	if errors.Is(err, errDone) {
		return Replacement{}, fmt.Errorf("no replacement of %s is under way: the roster's key for it, %s, is in office", name, o.committee()[seat])
	} else if err != nil {
		return Replacement{}, err
	}

	overtaken := func() bool { return o.committee()[seat] != o.Roster.Committee()[seat] }
	ruledOut := o.handoverRuledOut()
	err = o.await(ctx, "rounds to be certified with no handover", func(s *Survey) bool { return overtaken() || ruledOut(s) })
	if err != nil {
		return Replacement{}, err
	}
	if !overtaken() {
		n, _ := o.Roster.Node(name)
		return Replacement{Node: n, Epoch: o.verifier.Epoch(), Seated: true}, nil
	}
	if err := o.followOffice(ctx, seat, "finish the replacement of "+name); err != nil {
		return Replacement{}, err
	}
	err = fmt.Errorf("too late: the committee had already voted to hand over, so the new %s keeps its seat, from epoch %d", name, o.verifier.Epoch())
	return Replacement{}, errors.Join(err, o.forget())
}

// followOffice publishes a roster in which a seat has the key that is in office. It
// returns errDone if that is so already.
func (o *Operator) followOffice(ctx context.Context, seat int, request string) error {
	// Until the sitting key is back, the nodes may be unable to take any roster, so no earlier change may stand in the way.
	var earlier Change
	if config.ReadJSON(o.Path(filepath.Join(pendingDir, recordFile)), &earlier) == nil && earlier.addsToAShard() {
		if _, err := o.Resume(ctx); errors.Is(err, errUntaken) {
			for _, n := range earlier.Joining {
				o.Say(fmt.Sprintf("%s gets no folder, as no node has taken its roster: afterwards, `keelstone move` it", n.Name))
			}
			if err := o.forget(); err != nil {
				return err
			}
		}
	}
	_, err := o.begin(ctx, request, func(d *draft, _ *Survey) error {
		sitting := o.committee()[seat]
		if sitting == o.Roster.Committee()[seat] {
			return errDone
		}
		return o.planReturn(d, roster.CertifierName(seat), sitting[:])
	})
	return err
}

// handoverRuledOut returns a test for successive surveys. Once five certifiers have the roster, three
// honest ones vote for no committee but the roster's. A handover that one of them voted for earlier was
// among the rounds in flight past its newest, whatever the sequencer asked of it. So a round later than
// that shows that it has lost.
func (o *Operator) handoverRuledOut() func(*Survey) bool {
	var lastInFlight uint64
	return func(s *Survey) bool {
		told := slices.DeleteFunc(slices.Clone(s.running), func(name string) bool { return !s.Current[name] })
		if lastInFlight == 0 && len(told) >= proof.Quorum {
			lastInFlight = s.Latest.Header.Round + ballot.MaxAncestors + 1
		}
		return lastInFlight != 0 && s.Latest.Header.Round > lastInFlight
	}
}

// everSat reports whether a key has held a seat, as far as surveys have shown.
func (o *Operator) everSat(seat int, key proof.PublicKey) bool {
	for epoch := range o.verifier.Epoch() + 1 {
		if committee, _ := o.verifier.Committee(epoch); committee[seat] == key {
			return true
		}
	}
	return false
}

// displaced lists the certifiers that this folder has shut out.
func (o *Operator) displaced() ([]roster.Node, error) {
	var file setup.Displaced
	err := config.ReadJSON(o.Path(setup.DisplacedFile), &file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return file.Nodes, err
}

// noteDisplaced keeps the entry of a certifier that is about to lose its name. The roster keeps only its key.
func (o *Operator) noteDisplaced(leaving *roster.Node) error {
	if leaving == nil || leaving.Role != roster.Certifier {
		return nil
	}
	nodes, err := o.displaced()
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(n roster.Node) bool { return n.Key.Equal(leaving.Key) })
	return config.WriteJSON(o.Path(setup.DisplacedFile), setup.Displaced{Version: config.Version, Nodes: append(nodes, *leaving)})
}

// planReturn gives a certifier's name back to a key that had it, at the address that it had.
func (o *Operator) planReturn(d *draft, name string, key ed25519.PublicKey) error {
	nodes, err := o.displaced()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(nodes, func(n roster.Node) bool { return n.Name == name && n.Key.Equal(key) })
	if i < 0 {
		return fmt.Errorf("%s did not shut out the key %x of %s, and so lacks its address: use the copy that did", o.Dir, []byte(key), name)
	}
	holder, _ := d.roster.Node(name)
	d.roster.Reinstate(nodes[i])
	d.Returning, d.Leaving = &nodes[i], &holder
	return nil
}

// bringBack moves a returning node's folder back from among the retired, and the one
// that it replaces aside. The folder gets the roster first, as its own has no place for it.
func (o *Operator) bringBack(ctx context.Context, n, leaving roster.Node) error {
	var there config.Config
	err := config.ReadJSON(filepath.Join(o.FolderOf(leaving), config.ConfigFile), &there)
	if err == nil && there.PublicKey == proof.PublicKey(leaving.Key) {
		err = o.retire(ctx, leaving)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	needed, rotated := o.Path(config.RosterFile), len(o.Trust.FormerKeys) > 0
	if rotated { // perhaps since it was shut out
		needed += " and " + o.Path(config.TrustFile)
	}
	if retired := o.retiredFolderOf(n); config.Exists(retired) {
		if rotated {
			if err := config.WriteJSON(config.PathIn(retired, config.TrustFile), o.Trust); err != nil {
				return err
			}
		}
		if err := config.WriteFile(config.PathIn(retired, config.RosterFile), o.SignedRoster, 0o644); err != nil {
			return err
		}
		if err := errors.Join(sudo.MkdirAll(filepath.Dir(o.FolderOf(n)), 0o755), config.Rename(retired, o.FolderOf(n))); err != nil {
			return err
		}
		crashPoint("returned")
	}
	if o.Spread() || !config.Exists(o.FolderOf(n)) {
		o.Say(fmt.Sprintf("copy %s into the folder that %s ran in on %s, keep the rest of that folder, and start it again",
			needed, n.Name, setup.HostOf(n)))
	} else {
		o.Say(fmt.Sprintf("%s is back, and `keelstone up` starts it by itself (or use `keelstone node`)", o.FolderOf(n)))
	}
	return nil
}
