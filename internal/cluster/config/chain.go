package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// chainFile is ChainFile. It has the roster too, so that one rename changes both.
type chainFile struct {
	Version int `json:"version"`
	roster.Chain
}

// chainPaths lists where the folder's chain is stored, in the order of writing. A certifier has a copy in its data.
// Otherwise a folder that had gone back without the data would let it sign in a generation that it has left.
func (f *Folder) chainPaths() []string {
	stored := f.Path(ChainFile)
	if n, _ := roster.ParseName(f.Name); n.Role == roster.Certifier && WritableDir(f.Dir) == f.Dir && Exists(f.Path(DataDir)) {
		return []string{filepath.Join(f.Path(DataDir), ChainFile), stored}
	}
	return []string{stored}
}

// readChain returns the furthest sound copy, or nil if there is no copy at all.
func (f *Folder) readChain() (newest *roster.View, err error) {
	for _, path := range slices.Compact(append(f.chainPaths(), filepath.Join(f.Dir, ChainFile))) {
		switch v, failure := f.readChainAt(path); {
		case failure == nil && (newest == nil || v.Beyond(&newest.Chain)):
			newest = v
		case failure != nil && !errors.Is(failure, fs.ErrNotExist):
			err = failure
		}
	}
	if newest != nil {
		return newest, nil
	}
	return nil, err
}

func (f *Folder) readChainAt(path string) (*roster.View, error) {
	var file chainFile
	if err := ReadJSON(path, &file); err != nil {
		return nil, err
	}
	v, err := file.Reopen(f.Network.ID)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}

// ReadChainCopies reads each copy of the chain, of which Load needs only one, and passes on its result.
func (f *Folder) ReadChainCopies(result func(name string, err error)) {
	for _, name := range []string{ChainFile, DataDir + "/" + ChainFile} {
		_, err := f.readChainAt(f.Path(name))
		result(name, err)
	}
}

// LastRoster returns the one that a node has last stored in its folder, unverified, or an empty one.
// RosterFile counts only where no chain can be read, since a crash in Store leaves it behind.
func LastRoster(dir, name string) *roster.Roster {
	f := &Folder{Dir: dir, Config: Config{Name: name}}
	var newest roster.Chain
	for _, path := range f.chainPaths() {
		if file := new(chainFile); ReadJSON(path, file) == nil && file.Beyond(&newest) {
			newest = file.Chain
		}
	}
	if newest.Height() == 0 {
		newest.Signed, _ = sudo.ReadFile(f.Path(RosterFile))
	}
	return roster.Unverified(newest.Signed)
}

// ErrUncounted means that five seats have yet to install an entry, so that only a certifier may obey it.
var ErrUncounted = errors.New("the entry does not count yet")

// Follow verifies a chain that a peer shows. Its error is roster.ErrOutdated if that has nothing new.
// Only a folder that has no entry yet needs handovers: its own, and then the peer's.
func (f *Folder) Follow(c *roster.Chain, handovers ...[]proof.Handover) (*roster.View, error) {
	if c.Height() == 0 || !c.Beyond(&f.View.Chain) {
		return nil, roster.ErrOutdated
	}
	if !c.Counts() && f.Self().Role != roster.Certifier {
		return nil, ErrUncounted
	}
	var sitting proof.Committee
	if f.View.Height() == 0 {
		committees := proof.NewVerifier(f.Network)
		for _, list := range handovers {
			known := func(h proof.Handover) bool { return h.Epoch < committees.Epoch() }
			_ = committees.Learn(slices.DeleteFunc(slices.Clone(list), known)...) // a false one seats nobody
		}
		sitting, _ = committees.Committee(committees.Epoch())
	}
	return f.View.Follow(f.Network.ID, sitting, c)
}

// Store syncs a view that Follow has returned, and makes it the folder's. RosterFile is then only a copy, for people to read.
func (f *Folder) Store(v *roster.View) error {
	for _, path := range f.chainPaths() {
		if err := WriteJSON(path, chainFile{Version, v.Chain}); err != nil {
			return err
		}
	}
	if f.View == nil || v.Entry().Roster != f.View.Entry().Roster {
		if err := WriteFile(f.Path(RosterFile), v.Signed, 0o644); err != nil {
			return err
		}
	}
	f.Use(v)
	return nil
}

// Use makes a view that Follow has returned the folder's, without storing it.
func (f *Folder) Use(v *roster.View) {
	operator, _ := v.Roster.Node(roster.OperatorName)
	key, t := v.Entry().Operator, f.Trust
	// The trust is either ahead of the chain, by a rotation that has yet to count, or behind it.
	ahead := slices.Contains(t.FormerKeys, key) || len(t.FormerKeys) > 0 && !operator.Had(t.Key[:])
	f.setView(v, t.Key != key && ahead)
	if f.OperatorKey = t.Key; !f.Superseded && f.Name != roster.OperatorName {
		f.OperatorKey = key
	}
}

func (f *Folder) setView(v *roster.View, superseded bool) {
	f.View, f.Roster, f.SignedRoster, f.Superseded = v, v.Roster, v.Signed, superseded
	if superseded {
		f.Roster = f.standIn(v.Roster)
	}
}

// proposedFile is ProposedFile.
type proposedFile struct {
	Version   int             `json:"version"`
	Replaces  proof.Hash      `json:"replaces"`
	Roster    []byte          `json:"signed_roster"`
	SeatsOnly bool            `json:"seats_only,omitzero"`
	Signature proof.Signature `json:"signature"`
}

// KeepChange stores the operator's change that waits at this certifier, or nil for none.
func (f *Folder) KeepChange(c *roster.Change) error {
	if c == nil {
		return sudo.RemoveAll(f.Path(ProposedFile))
	}
	return WriteJSON(f.Path(ProposedFile), proposedFile{Version, c.Replaces, c.Roster, c.SeatsOnly, c.Signature})
}

// KeptChange returns what KeepChange stored, unverified. It is nil if that cannot be read, and the operator must then ask again.
func (f *Folder) KeptChange() *roster.Change {
	var file proposedFile
	if ReadJSON(f.Path(ProposedFile), &file) != nil {
		return nil
	}
	return &roster.Change{Replaces: file.Replaces, Roster: file.Roster, SeatsOnly: file.SeatsOnly, Signature: file.Signature}
}

// Proposed returns the roster that the operator has asked this certifier to put after the folder's, or nil.
func (f *Folder) Proposed() *roster.Roster {
	next, err := f.View.Next(f.Network.ID, roster.Request{Change: f.KeptChange()})
	if err != nil {
		return nil
	}
	return next.Roster
}
