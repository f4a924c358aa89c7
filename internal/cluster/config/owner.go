package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// ownerPrefix starts the name of the empty file that says whose a data folder is: owner.NODE.NETWORK.KEY.
// A name has no bytes to damage, and takes no room on a full disk.
const ownerPrefix = "owner."

// ErrForeign means that a data folder is another node's.
var ErrForeign = errors.New("nothing was changed. Put this node's own disk there, or an empty folder")

// Owner is the node that a data folder is for.
type Owner struct {
	Node    string
	Network proof.Hash
	Key     proof.PublicKey
}

// Owner returns the folder's node. A learner's data is that of the replica that it is to become.
func (f *Folder) Owner() Owner {
	if n, _ := roster.ParseName(f.Name); n.Role == roster.Learner {
		return Owner{n.Place(), f.Network.ID, f.PublicKey}
	}
	return Owner{f.Name, f.Network.ID, f.PublicKey}
}

// fileName has the start of the key if the node votes, since whoever gets its name next has made other promises.
func (o Owner) fileName() string {
	name := fmt.Sprintf("%s%s.%s", ownerPrefix, o.Node, o.Network)
	if n, _ := roster.ParseName(o.Node); n.Role.KeepsRounds() {
		name += fmt.Sprintf(".%x", o.Key[:8])
	}
	return name
}

// Foreign returns the error for a data folder that is whose, and not o's.
func (o Owner) Foreign(data, whose string) error {
	return fmt.Errorf("%s is the data of %s, not of this %s: %w", data, whose, o.Node, ErrForeign)
}

// Owns reports whether a data folder names o. One that names another node is an ErrForeign.
// One that is new, or from an earlier release, names nobody.
func (o Owner) Owns(data string) (owns bool, err error) {
	entries, err := os.ReadDir(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	for _, e := range entries {
		named, isOwner := strings.CutPrefix(e.Name(), ownerPrefix)
		node, named, _ := strings.Cut(named, ".")
		network, key, _ := strings.Cut(named, ".")
		switch {
		case !isOwner:
		case e.Name() == o.fileName():
			owns = true
		case network != o.Network.String():
			return false, o.Foreign(data, node+" of network "+network)
		case node != o.Node:
			return false, o.Foreign(data, node)
		default:
			return false, o.Foreign(data, "another "+node+", whose key starts with "+key)
		}
	}
	return owns, nil
}

// Claim durably names o in a data folder.
func (o Owner) Claim(data string) error {
	file, err := sudo.OpenFile(filepath.Join(data, o.fileName()), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), SyncDir(data))
}
