package client

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"

	"keelstone.example/keelstone/proof"
)

// An empty record looks the same whether nothing was sent or the wallet was restored without it. So a record
// vouches only for a key whose birth it has seen. That is one more entry, under a hash that no state can have.

// NoteNewKey tells a record that a key has just been made, and will spend only with this record. Call it before the key's
// first spend, and never for one that is imported or restored. Without it, the record cannot show that the key has
// sent nothing earlier, so a refusal or an expiry that rests on that comes as Unknown.
//
// A copy of a [Folder] vouches for none of the original's keys. Keep any other store out of backups, or empty it when it is restored.
func NoteNewKey(sent Sent, owner proof.Owner) error {
	origin, err := originOf(sent, true)
	if err != nil {
		return cannotKeep(err)
	}
	return sent.Add([]Send{{State: birthOf(origin, owner)}})
}

func birthOf(origin string, owner proof.Owner) proof.Hash {
	return sha256.Sum256([]byte("keelstone/birth1 " + owner.String() + " " + origin))
}

// originOf returns what tells a store from its copies, which lack its later sends. It is empty if there is no such thing.
func originOf(sent Sent, create bool) (string, error) {
	if folder, ok := sent.(interface{ origin(bool) (string, error) }); ok {
		return folder.origin(create)
	}
	return "", nil
}

// origin is the change time of a file that nothing writes. No program that copies files can set that.
func (f Folder) origin(create bool) (string, error) {
	path := filepath.Join(string(f), "origin")
	changed, err := changeTime(path)
	if errors.Is(err, fs.ErrNotExist) && !create {
		return "none", nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(f.make(), touch(path)); err != nil {
			return "", err
		}
		changed, err = changeTime(path)
	}
	return strconv.FormatInt(changed, 10), err
}
