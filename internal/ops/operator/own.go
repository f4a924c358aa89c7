package operator

import (
	"errors"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// The operator's folder takes any newer roster that its key signed, since it may have
// been restored from a backup. But that roster may be a thief's, so from then on the
// folder keeps apart what it made itself. Rotate shuts out the rest.

// ownFile is setup.OwnFile. Its roster may have gaps, and its version and splits do not count.
type ownFile struct {
	Version int            `json:"version"`
	Own     *roster.Roster `json:"own"`
}

// own returns the part of the roster that this folder made.
func (o *Operator) own() (*roster.Roster, error) {
	file := ownFile{Own: new(roster.Roster)}
	err := config.ReadJSON(o.Path(setup.OwnFile), &file)
	if errors.Is(err, fs.ErrNotExist) {
		return o.Roster.Next(), nil
	}
	return file.Own, err
}

func (o *Operator) keepOwn(own *roster.Roster) error {
	return config.WriteJSON(o.Path(setup.OwnFile), ownFile{config.Version, own})
}

// startOwn is called before the roster takes in anything from elsewhere.
func (o *Operator) startOwn() error {
	own, err := o.own()
	if err != nil {
		return err
	}
	return o.keepOwn(own)
}

// noteOwn records what next, which this folder signed, changes.
func (o *Operator) noteOwn(next *roster.Roster) error {
	if !config.Exists(o.Path(setup.OwnFile)) {
		return nil
	}
	own, err := o.own()
	if err != nil {
		return err
	}
	for _, n := range next.Nodes {
		if !o.Roster.Lists(n.Name, n.Key) {
			own.Put(n)
		}
	}
	for _, restart := range next.Restarts {
		if !slices.Contains(o.Roster.Restarts, restart) {
			own.SetRestart(restart)
		}
	}
	if next.Archive != o.Roster.Archive {
		own.Archive = next.Archive
	}
	return o.keepOwn(own)
}
