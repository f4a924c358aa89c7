package operator

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// A change lies in pendingDir: its record, roster and network file, and its node folders under foldersDir.
// The empty file sentFile is made before any seat is asked, since from then on the roster may be chosen at any time.
const (
	pendingDir = "pending"
	recordFile = "change.json"
	foldersDir = "folders"
	sentFile   = "sent"
)

// Change is the record of one change.
type Change struct {
	Version int `json:"version"`
	// Request tells a command that is run again from a different one.
	Request string `json:"request"`
	// Joining are the nodes that get new folders, and Leaving the one that is replaced or removed.
	Joining []roster.Node `json:"joining"`
	Leaving *roster.Node  `json:"leaving,omitzero"`
	// Evicted is the stranger whose name a rotation takes. It has no folder here.
	Evicted *roster.Node `json:"evicted,omitzero"`
	// Returning is a certifier that gets its name back from Leaving, with the folder that it had.
	Returning *roster.Node `json:"returning,omitzero"`
	// Lost are the replicas that a recovery replaces, in the order of Joining.
	Lost []roster.Node `json:"lost,omitzero"`
	// Replaced are the nodes of lost machines, in the order of Joining. Their shards live on.
	Replaced []roster.Node `json:"replaced,omitzero"`
	// Dropped are the replicas of splits that were called off.
	Dropped []roster.Node `json:"dropped,omitzero"`
	// Awaited are all the certifiers that wait for approval after it, those of earlier changes too. Its roster lacks them.
	Awaited []awaitedSeat `json:"awaited,omitzero"`
	// Silent are the shards that had no leader when it began.
	Silent []uint16 `json:"silent,omitzero"`
	// Round is only read, from a record that was stored before there was a setup.ReachedFile.
	Round uint64 `json:"round,omitzero"`

	// roster and signed are set by Pending. They are nil if the change has nothing but certifiers to await.
	roster *roster.Roster
	signed []byte
}

// predecessor returns the node whose name the i-th joining one takes, or nil.
func (c *Change) predecessor(i int) *roster.Node {
	if gone := slices.Concat(c.Lost, c.Replaced); gone != nil {
		return &gone[i]
	}
	return c.Leaving
}

// ShutOut lists the nodes that lose their names, unless that is to a recovery.
func (c *Change) ShutOut() []roster.Node {
	if c.Leaving != nil {
		return []roster.Node{*c.Leaving}
	}
	return c.Replaced
}

// EvictRequest begins the request of a change by which a rotation takes a name from a stranger.
const EvictRequest = "evict "

// Evicts reports whether c is such a change.
func (c *Change) Evicts() bool { return strings.HasPrefix(c.Request, EvictRequest) }

// awaits reports whether a node of the change is one that its roster lacks.
func (c *Change) awaits(n roster.Node) bool {
	return slices.ContainsFunc(c.Awaited, func(a awaitedSeat) bool { return a.Node.Name == n.Name })
}

// isIn reports whether the seats chose the pending change. The chain keeps no old
// rosters, so under a later one it goes by what that has kept of the change's nodes.
func (c *Change) isIn(view *roster.View) bool {
	now := view.Roster
	switch {
	case c.roster == nil || bytes.Equal(c.signed, view.Signed):
		return true
	case now.Version <= c.roster.Version:
		return false
	case len(c.Joining) > 0:
		return slices.ContainsFunc(c.Joining, func(n roster.Node) bool {
			holder, _ := now.Node(n.Name)
			return n.Role != roster.Certifier && holder.Had(n.Key) || lists(now, n)
		})
	case c.Returning != nil:
		return lists(now, *c.Returning)
	}
	gone := slices.Concat(c.ShutOut(), c.Dropped)
	if c.Evicted != nil {
		gone = append(gone, *c.Evicted)
	}
	return len(gone) > 0 && !slices.ContainsFunc(gone, func(n roster.Node) bool { return lists(now, n) })
}

func (h *Home) pendingPath(name string) string { return h.Path(filepath.Join(pendingDir, name)) }

// Pending returns the record of the pending change, or nil if there is none.
func (h *Home) Pending() (*Change, error) {
	c := new(Change)
	if err := config.ReadJSON(h.pendingPath(recordFile), c); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	signed, err := sudo.ReadFile(h.pendingPath(config.RosterFile))
	if errors.Is(err, fs.ErrNotExist) && len(c.Awaited) > 0 {
		return c, nil
	}
	if err == nil {
		c.signed = signed
		c.roster, _, err = h.OpenAnyRoster(signed)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Forget removes the pending change.
func (h *Home) Forget() error { return h.Discard(pendingDir) }

func (h *Home) wasSent() bool { return config.Exists(h.pendingPath(sentFile)) }

func (h *Home) noteSent() error { return config.WriteFile(h.pendingPath(sentFile), nil, 0o644) }

// keepPending makes a draft the pending change. signed is its roster, if it has one to publish.
func (h *Home) keepPending(d *Draft, signed []byte) (err error) {
	folder := d.Provisioner.Operator
	folder.Roster = d.Roster
	if folder.SignedRoster, err = d.Roster.Sign(h.Network.ID, h.Signer); err != nil {
		return err
	}
	if err := h.Forget(); err != nil {
		return err
	}
	scratch := h.Path(pendingDir + disk.TempSuffix)
	if err := sudo.MkdirAll(filepath.Join(scratch, foldersDir), 0o700, h.Root); err != nil {
		return err
	}
	for _, n := range d.Joining {
		if err := d.writeFolder(filepath.Join(scratch, foldersDir), n); err != nil {
			return err
		}
	}
	err = errors.Join(
		h.carryKeys(d, filepath.Join(scratch, foldersDir)),
		config.SyncDir(filepath.Join(scratch, foldersDir)),
		config.WriteFile(filepath.Join(scratch, config.NetworkFile), d.Network.Encode(), 0o644),
		config.WriteJSON(filepath.Join(scratch, recordFile), d.Change),
	)
	if err == nil && signed != nil {
		err = config.WriteFile(filepath.Join(scratch, config.RosterFile), signed, 0o644)
	}
	if err == nil && d.survey != nil && d.needsGrounds() {
		err = config.WriteJSON(filepath.Join(scratch, groundsFile), grounds{Version: config.Version, CaughtUp: d.survey.CaughtUp})
	}
	if err != nil {
		return err
	}
	CrashPoint("staged")
	return config.Rename(scratch, h.Path(pendingDir))
}
