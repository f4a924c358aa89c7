package operator

import (
	"reflect"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// The operator's folder takes any newer roster that its key signed, since it may have
// been restored from a backup. But that roster may be a thief's, so from then on the
// folder keeps apart what it made itself. A rotation shuts out the rest.

// Own returns the part of the roster that this folder made.
func (o *Operator) Own() (*roster.Roster, error) { return setup.ReadOwn(o.Folder) }

// KeepOwn stores that part.
func (o *Operator) KeepOwn(own *roster.Roster) error { return setup.KeepOwn(o.Folder, own) }

// noteOwn records what next, which this folder signed, changes.
func (o *Operator) noteOwn(next *roster.Roster) error {
	if !config.Exists(o.Path(setup.OwnFile)) {
		return nil
	}
	own, err := o.Own()
	if err != nil {
		return err
	}
	for _, n := range next.Nodes {
		before, _ := o.Roster.Node(n.Name)
		mine, listed := own.Node(n.Name)
		switch {
		case !o.Roster.ListsInstance(n.Name, n.Key, n.Instance):
			own.Put(n)
		case listed && n.Site != before.Site && n.Machine() == mine.Machine(): // the rest of n may be a thief's
			mine.Site = n.Site
			own.Put(mine)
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
	if !reflect.DeepEqual(next.Release, o.Roster.Release) {
		own.Release = next.Release
	}
	for _, split := range next.Splits {
		if !slices.Contains(o.Roster.Splits, split) {
			own.Splits = append(own.Splits, split)
		}
	}
	for _, shard := range o.Roster.Cancelling() {
		if next.Drops(shard) {
			own.Drop(shard)
		}
	}
	return o.KeepOwn(own)
}

// StrangersIn lists the replicas that are not in own. Those that hold the name of
// one that is come first, as it has less to copy than a new one.
func StrangersIn(replicas []roster.Node, own *roster.Roster) []roster.Node {
	var usurpers, others []roster.Node
	for _, n := range replicas {
		mine, listed := own.Node(n.Name)
		switch {
		case !listed:
			others = append(others, n)
		case !mine.Key.Equal(n.Key):
			usurpers = append(usurpers, n)
		}
	}
	return append(usurpers, others...)
}
