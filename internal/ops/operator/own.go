package operator

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// The operator's folder takes any newer roster that its key signed, since it may have
// been restored from a backup. But that roster may be a thief's, so from then on the
// folder keeps apart what it made itself. Rotate shuts out the rest.

// own returns the part of the roster that this folder made.
func (o *Operator) own() (*roster.Roster, error) { return setup.ReadOwn(o.Folder) }

func (o *Operator) keepOwn(own *roster.Roster) error { return setup.KeepOwn(o.Folder, own) }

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

// claim adds to own a node of held that another copy of the folder made.
func claim(own *roster.Roster, n roster.Node, held *roster.Roster) {
	own.Reinstate(n)
	if restart, ok := held.RestartOf(n.Shard); ok && n.Role == roster.Aggregator {
		own.SetRestart(restart)
	}
}
