package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A checker attests in its seat's name, so the network's operator, who writes both
// folders, must have no say in its key. The key in a checker's folder that the
// operator made only opens connections. It attests with another, and the list of those
// in the certifier's folder counts only under the certifier's own signature.
const checkersDomain = "keelstone/checkers1"

// CheckerKeys holds the keys that a seat's checkers attest with, by checker's name.
type CheckerKeys = map[string]proof.PublicKey

// checkersFile is checkers.json.
type checkersFile struct {
	Version   int             `json:"version"`
	Checkers  CheckerKeys     `json:"checkers"`
	Signature proof.Signature `json:"signature"`
}

func (f *Folder) checkersMessage(keys CheckerKeys) []byte {
	fingerprint := f.Fingerprint()
	message := append([]byte(checkersDomain), fingerprint[:]...)
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		key := keys[name]
		message = append(fmt.Appendf(message, "%d:%s", len(name), name), key[:]...)
	}
	return message
}

// ApprovedCheckers returns the list that this certifier's key has signed. With no file it is empty.
func (f *Folder) ApprovedCheckers() (CheckerKeys, error) {
	var file checkersFile
	err := ReadJSON(f.Path(CheckersFile), &file)
	if errors.Is(err, fs.ErrNotExist) {
		return CheckerKeys{}, nil
	}
	if err == nil && !f.PublicKey.Verify(f.checkersMessage(file.Checkers), file.Signature) {
		err = fmt.Errorf("%s: this certifier's key did not sign it for this network", f.Path(CheckersFile))
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nIt counts for nothing: delete it, and run `keelstone checker approve` again", err)
	}
	return file.Checkers, nil
}

// CheckOwnChecker reports a name that none of this certifier's checkers can have.
func (f *Folder) CheckOwnChecker(name string) error {
	n, ok := roster.ParseName(name)
	if seat := f.Self().Seat(); !ok || n.Role != roster.Checker || n.Seat() != seat {
		return fmt.Errorf("%q is not a checker of %s, whose first is called %s", name, f.Name, roster.CheckerName(seat, 0))
	}
	return nil
}

// ApproveCheckers signs a list in place of the present one. A running certifier sees it at once.
func (f *Folder) ApproveCheckers(keys CheckerKeys) error {
	for name, key := range keys {
		if err := f.CheckOwnChecker(name); err != nil {
			return err
		}
		if !key.Usable() {
			return fmt.Errorf("nobody can sign for the key of %s: copy it again from what keygen printed", name)
		}
	}
	own, err := f.Key()
	if err != nil {
		return err
	}
	signature := proof.Signature(ed25519.Sign(own, f.checkersMessage(keys)))
	return WriteJSON(f.Path(CheckersFile), checkersFile{Version, keys, signature})
}

// NewAttestKey gives a checker a new key to attest with. One that is there already
// is never kept, as it may have come with the folder.
func (f *Folder) NewAttestKey() (proof.PublicKey, error) {
	if err := os.RemoveAll(f.Path(AttestKeyFile)); err != nil {
		return proof.PublicKey{}, err
	}
	key := NewKey()
	return PublicKey(key), WriteKey(f.Path(AttestKeyFile), key)
}

// AttestKey returns the key that a checker attests with, or nil if it has none yet.
func (f *Folder) AttestKey() (ed25519.PrivateKey, error) {
	key, err := ReadKey(f.Path(AttestKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return key, err
}
