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

// noteOwn records what next, which this folder signed, changes, and then what the seats' steps have made of that in now.
// unbroken says that nobody else has signed a roster between the two.
func (h *Home) noteOwn(next, now *roster.Roster, unbroken bool) error {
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
		case !h.Roster.ListsInstance(n.Name, n.Key, n.Instance) && (!n.Removed() || !before.Removed()):
			own.Put(n)
		case listed && (n.Site != before.Site || n.On != before.On) && n.Machine() == mine.Machine(): // the rest of n may be a thief's
			if mine.Site = n.Site; n.On != before.On {
				mine.On = n.On
			}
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
	noteOwnPlans(own, h.Roster, next)
	noteOwnSteps(own, next, now, unbroken)
	return h.KeepOwn(own)
}

// noteOwnPlans records what next changes of the machines and the desired state. Of the second, only what outlasts a move or a growth matters.
func noteOwnPlans(own, before, next *roster.Roster) {
	for _, m := range before.Machines {
		if _, stays := next.Machine(m.Name); !stays {
			own.RemoveMachine(m.Name)
		}
	}
	for _, m := range next.Machines {
		old, _ := before.Machine(m.Name)
		mine, _ := own.Machine(m.Name)
		if old.Key != m.Key || mine.Key == m.Key && old.Site != m.Site {
			own.RemoveMachine(m.Name)
			own.Machines = append(own.Machines, m)
		}
	}
	was, is := before.Desired, next.Desired
	own.Desired.Draining = slices.Concat(without(own.Desired.Draining, without(was.Draining, is.Draining)), without(is.Draining, was.Draining))
	if was.RepairAfter != is.RepairAfter {
		own.Desired.RepairAfter = is.RepairAfter
	}
}

// noteOwnSteps records the learners and replicas that steps have listed since before. One is the operator's if its key
// is, or if one of the operator's machines offered that key. Only a step checks an offer, so that needs unbroken.
func noteOwnSteps(own, before, now *roster.Roster, unbroken bool) {
	for _, n := range slices.Concat(now.Learners(), now.Aggregators()) {
		mine, isMine := own.ByKey(n.Key)
		ours, _ := own.Machine(n.On)
		theirs, joined := now.Machine(n.On)
		switch promoted := isMine && mine.Role == roster.Learner && mine.Place() == n.Name; {
		case promoted:
			own.Nodes = roster.Except(own.Nodes, mine.Name)
			n.Address, n.Admin, n.Site, n.On = mine.Address, mine.Admin, mine.Site, mine.On
			own.Put(n)
		case !isMine && unbroken && !lists(before, n) && joined && ours.Key == theirs.Key:
			own.Put(n)
		}
	}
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
