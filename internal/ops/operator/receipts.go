package operator

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A command writes a receipt before it asks the seats for a roster, and removes it once it has reported the end. Nothing is ever
// asked for on a receipt's account. It tells a later command two things that the roster cannot: that a roster which counts is
// this folder's and not a thief's, and that words such as `gateway add` have had their effect already.

const receiptsFile = "unreported.json"

// Change says what a command asked for.
type Change struct {
	Version int `json:"version"`
	// Request tells a command that is run again from a different one.
	Request string `json:"request"`
	// Joining are the new nodes, and Leaving the one that is succeeded or removed.
	Joining []roster.Node `json:"joining"`
	Leaving *roster.Node  `json:"leaving,omitzero"`
	// Evicted is the stranger whose name a rotation takes.
	Evicted *roster.Node `json:"evicted,omitzero"`
	// Returning is a certifier that gets its name back from Leaving, with the folder that it had.
	Returning *roster.Node `json:"returning,omitzero"`
	// Lost are the replicas that a recovery replaces, in the order of Joining.
	Lost []roster.Node `json:"lost,omitzero"`
	// Replaced are the nodes of lost machines, in the order of Joining. Their shards live on.
	Replaced []roster.Node `json:"replaced,omitzero"`
	// Dropped are the replicas of splits, and the learners, that were called off.
	Dropped []roster.Node `json:"dropped,omitzero"`
	// Awaited are its certifiers that wait for approval. Its roster lacks them.
	Awaited []awaitedSeat `json:"awaited,omitzero"`
	// Silent are the shards that had no leader when it began.
	Silent []uint16 `json:"silent,omitzero"`
	// Round is only read, from a record that was stored before there was a setup.ReachedFile.
	Round uint64 `json:"round,omitzero"`
}

// The requests of some changes begin with these.
const (
	SplitRequest     = "split "
	UpgradeRequest   = "upgrade "
	AccompanyRequest = "accompany "
)

// SplitsOff returns the shard that a split makes, and zero for any other change.
func (c *Change) SplitsOff() uint16 {
	if !strings.HasPrefix(c.Request, SplitRequest) {
		return 0
	}
	return c.Joining[0].Shard
}

// leavesToSeats reports whether the change asks that a replica be succeeded, and names no successor.
func (c *Change) leavesToSeats() bool {
	return len(c.Joining) == 0 && c.Leaving != nil && c.Leaving.Role == roster.Aggregator
}

// leavers lists the nodes that lose their names.
func (c *Change) leavers() []roster.Node {
	nodes := slices.Concat(c.Lost, c.Replaced, c.Dropped)
	if c.Leaving != nil {
		nodes = append(nodes, *c.Leaving)
	}
	return nodes
}

// newcomers lists the nodes that get a name.
func (c *Change) newcomers() []roster.Node {
	if c.Returning != nil {
		return append(slices.Clone(c.Joining), *c.Returning)
	}
	return c.Joining
}

// newcomersIn returns those of them that r lists, as it lists them.
func (c *Change) newcomersIn(r *roster.Roster) (nodes []roster.Node) {
	if shard := c.SplitsOff(); shard != 0 { // it stays the same split, whoever runs the shard
		return r.Replicas(shard)
	}
	for _, n := range c.newcomers() {
		if now, listed := entryOf(r, n); listed {
			nodes = append(nodes, now)
		}
	}
	return nodes
}

// entryOf finds a node in r by its key, as a learner changes its name.
func entryOf(r *roster.Roster, n roster.Node) (roster.Node, bool) {
	now, listed := r.ByKey(n.Key)
	return now, listed && now.Instance == n.Instance
}

func lists(r *roster.Roster, n roster.Node) bool {
	_, listed := entryOf(r, n)
	return listed
}

func has(nodes []roster.Node, n roster.Node) bool {
	return slices.ContainsFunc(nodes, func(other roster.Node) bool { return other.Key.Equal(n.Key) && other.Instance == n.Instance })
}

type receipt struct {
	Change
	// RosterVersion is the one that it makes. A change that only awaits certifiers makes none, and has the one that it found.
	RosterVersion uint64 `json:"roster_version"`
	// Finished says that some command has seen all its newcomers work.
	Finished bool `json:"finished,omitzero"`
	// Asked is set until the folder has seen the seats grant it. If they choose another roster, the receipt goes.
	Asked *asked `json:"asked,omitzero"`
}

type asked struct {
	// Roster is nil if the change only awaits certifiers.
	Roster *roster.Roster `json:"roster"`
	Hash   proof.Hash     `json:"roster_hash"`
	// Gateways is the operator's network file's list, as the change would leave it.
	Gateways []string `json:"gateways"`
}

func (r receipt) granted() bool { return r.Asked == nil }

// isIn reports whether a view shows that the seats granted what was asked. The chain keeps no old rosters,
// so once the operator has signed a later one, it goes by what that has kept of the change's nodes.
func (r receipt) isIn(view *roster.View) bool {
	now := view.Roster
	switch {
	case r.granted() || r.Asked.Roster == nil || r.Asked.Hash == view.Origin():
		return true
	case now.SignedVersion() <= r.RosterVersion:
		return false
	case len(r.newcomers()) > 0:
		return slices.ContainsFunc(r.newcomers(), func(n roster.Node) bool { return lists(now, n) || n.Role != roster.Certifier && now.Retires(n.Key) })
	}
	gone := r.leavers()
	if r.Evicted != nil {
		gone = append(gone, *r.Evicted)
	}
	return len(gone) > 0 && !slices.ContainsFunc(gone, func(n roster.Node) bool { return lists(now, n) })
}

// receipts is the file of them, oldest first.
type receipts struct {
	path string
	list []receipt
}

type receiptList struct {
	Version int       `json:"version"`
	Changes []receipt `json:"changes"`
}

func readReceipts(path string) (receipts, error) {
	var file receiptList
	err := config.ReadJSON(path, &file)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return receipts{path, file.Changes}, err
}

func (rs *receipts) store(list []receipt) error {
	if err := config.WriteJSON(rs.path, receiptList{config.Version, list}); err != nil {
		return err
	}
	rs.list = list
	return nil
}

func (rs *receipts) such(that func(receipt) bool) []receipt {
	return slices.DeleteFunc(slices.Clone(rs.list), func(r receipt) bool { return !that(r) })
}

func (rs *receipts) remove(over func(receipt) bool) error {
	if !slices.ContainsFunc(rs.list, over) {
		return nil
	}
	return rs.store(slices.DeleteFunc(slices.Clone(rs.list), over))
}

// last returns the newest receipt of a request, if there is one.
func (rs *receipts) last(request string) *receipt {
	for _, r := range slices.Backward(rs.list) {
		if r.Request == request {
			return &r
		}
	}
	return nil
}

// Granted lists the changes that the seats have granted, and that no command has reported the end of.
func (h *Home) Granted() (changes []Change) {
	for _, r := range h.receipts.such(receipt.granted) {
		changes = append(changes, r.Change)
	}
	return changes
}

// ForgetWhere drops the receipts of some of those. Their commands then make new changes.
func (h *Home) ForgetWhere(over func(*Change) bool) error {
	return h.receipts.remove(func(r receipt) bool { return r.granted() && over(&r.Change) })
}
