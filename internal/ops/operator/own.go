package operator

import (
	"reflect"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// The operator's folder takes any newer roster that counts, since it may have
// been restored from a backup. But that roster may be a thief's, so from then on the
// folder keeps apart what it made itself. A rotation shuts out the rest.

// Own returns the part of the roster that this folder made.
func (h *Home) Own() (*roster.Roster, error) { return setup.ReadOwn(h.Folder) }

// KeepOwn stores that part.
func (h *Home) KeepOwn(own *roster.Roster) error { return setup.KeepOwn(h.Folder, own) }

// noteOwn records what next, which this folder signed, changes.
func (h *Home) noteOwn(next *roster.Roster) error {
	if !config.Exists(h.Path(setup.OwnFile)) {
		return nil
	}
	own, err := h.Own()
	if err != nil {
		return err
	}
	for _, n := range next.Nodes {
		before, _ := h.Roster.Node(n.Name)
		mine, listed := own.Node(n.Name)
		switch {
		case !h.Roster.ListsInstance(n.Name, n.Key, n.Instance):
			own.Put(n)
		case listed && n.Site != before.Site && n.Machine() == mine.Machine(): // the rest of n may be a thief's
			mine.Site = n.Site
			own.Put(mine)
		}
	}
	for _, restart := range next.Restarts {
		if !slices.Contains(h.Roster.Restarts, restart) {
			own.SetRestart(restart)
		}
	}
	if next.Archive != h.Roster.Archive {
		own.Archive, own.ArchiveSince = next.Archive, next.ArchiveSince
	}
	if !reflect.DeepEqual(next.Release, h.Roster.Release) {
		own.Release = next.Release
	}
	for _, split := range next.Splits {
		if !slices.Contains(h.Roster.Splits, split) {
			own.Splits = append(own.Splits, split)
		}
	}
	for _, shard := range h.Roster.Cancelling() {
		if next.Drops(shard) {
			own.Drop(shard)
		}
	}
	return h.KeepOwn(own)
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
