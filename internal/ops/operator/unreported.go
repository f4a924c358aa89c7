package operator

import (
	"errors"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// Once a change's folders are written, the nodes finish it by themselves, and other changes may follow.
// But its command, if run again, would bring in yet more nodes. So each change that brings any in is
// remembered until a run has reported its end, or the roster lists none of them.

const (
	unreportedFile = "unreported.json"
	// unreportedSplitsFile is where earlier releases kept the same of splits alone.
	unreportedSplitsFile = "unreported-splits.json"
)

// unreported is such a change.
type unreported struct {
	Change
	// RosterVersion is that of the roster which made it.
	RosterVersion uint64 `json:"roster_version"`
	// Finished says that some command has seen all its newcomers work.
	Finished bool `json:"finished,omitzero"`
}

type unreportedList struct {
	Version int          `json:"version"`
	Changes []unreported `json:"changes"`
}

// newcomersIn returns the nodes that the change brought in, and r still lists.
func (c *Change) newcomersIn(r *roster.Roster) []roster.Node {
	nodes := slices.Clone(c.Joining)
	if c.Returning != nil {
		nodes = append(nodes, *c.Returning)
	}
	if shard := c.SplitsOff(); shard != 0 { // it stays the same split, whoever runs the shard
		return r.Replicas(shard)
	}
	return slices.DeleteFunc(nodes, func(n roster.Node) bool { return !r.ListsInstance(n.Name, n.Key, n.Instance) })
}

func (h *Home) readUnreported() ([]unreported, error) {
	var list unreportedList
	err := config.ReadJSON(h.Path(unreportedFile), &list)
	if errors.Is(err, fs.ErrNotExist) {
		list.Changes, err = h.readUnreportedSplits()
	}
	return slices.DeleteFunc(list.Changes, func(u unreported) bool { return len(u.newcomersIn(h.Wanted())) == 0 }), err
}

func (h *Home) readUnreportedSplits() (splits []unreported, err error) {
	var file struct {
		Version int               `json:"version"`
		Shards  map[string]uint16 `json:"shards"` // by request
	}
	if err := config.ReadJSON(h.Path(unreportedSplitsFile), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for request, shard := range file.Shards {
		split := Change{Version: config.Version, Request: request, Joining: h.Roster.Replicas(shard)}
		if len(split.Joining) > 0 {
			splits = append(splits, unreported{Change: split, RosterVersion: h.Roster.Version})
		}
	}
	return splits, nil
}

func (h *Home) writeUnreported(changes []unreported) error {
	if err := config.WriteJSON(h.Path(unreportedFile), unreportedList{config.Version, changes}); err != nil {
		return err
	}
	return sudo.RemoveAll(h.Path(unreportedSplitsFile))
}

// noteUnreported remembers the pending change, whose entry counts.
func (h *Home) noteUnreported(c *Change) error {
	newcomers := c.newcomersIn(h.Wanted())
	if len(newcomers) == 0 {
		return nil
	}
	changes, err := h.readUnreported()
	noted := func(u unreported) bool { return u.Request == c.Request && u.brought(newcomers[0].Name, h.Wanted()) }
	if err != nil || slices.ContainsFunc(changes, noted) {
		return err
	}
	changes = slices.DeleteFunc(changes, func(u unreported) bool { return u.Request == c.Request })
	return h.writeUnreported(append(changes, unreported{Change: *c, RosterVersion: h.Roster.Version}))
}

// brought reports whether the node that has a name in r is one of the change's newcomers.
func (c *Change) brought(name string, r *roster.Roster) bool {
	return slices.ContainsFunc(c.newcomersIn(r), func(n roster.Node) bool { return n.Name == name })
}

// ForgetWhere drops the records of some changes, pending or unreported. Their commands then make new ones.
func (h *Home) ForgetWhere(over func(*Change) bool) error {
	pending, err := h.Pending()
	if pending != nil && over(pending) {
		err = h.Forget()
	}
	if err != nil {
		return err
	}
	changes, err := h.readUnreported()
	isOver := func(u unreported) bool { return over(&u.Change) }
	if err != nil || !slices.ContainsFunc(changes, isOver) {
		return err
	}
	return h.writeUnreported(slices.DeleteFunc(changes, isOver))
}

// ForgetOwn drops the records of this command's change.
func (o *Operator) ForgetOwn() error {
	o.repeated = nil
	return o.ForgetWhere(func(c *Change) bool { return c.Request == o.Request })
}
