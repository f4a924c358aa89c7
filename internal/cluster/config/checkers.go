package config

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/floors"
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
	Version int `json:"version"`
	// Serial orders a certifier's lists. Those of earlier releases have none.
	Serial    int64           `json:"serial,omitzero"`
	Checkers  CheckerKeys     `json:"checkers"`
	Signature proof.Signature `json:"signature"`
}

func (c checkersFile) approval() Approval[CheckerKeys] {
	return Approval[CheckerKeys]{c.Checkers, true, c.Serial}
}

func (f *Folder) checkersMessage(file checkersFile) []byte {
	keys := file.Checkers
	fingerprint := f.Fingerprint()
	message := append([]byte(checkersDomain), fingerprint[:]...)
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		key := keys[name]
		message = append(fmt.Appendf(message, "%d:%s", len(name), name), key[:]...)
	}
	return appendSerial(message, file.Serial)
}

// newestCheckersFile is a copy of the newest list that the folder has held, so that
// an old checkers.json cannot bring back a key that was withdrawn.
const newestCheckersFile = "checkers-newest.json"

func (f *Folder) newestCheckersPath() string {
	return filepath.Join(WritableDir(f.Dir), newestCheckersFile)
}

var errNotSigned = errors.New("this certifier's key did not sign it for this network")

func (f *Folder) readCheckers(path string) (file checkersFile, err error) {
	if err = ReadJSON(path, &file); err == nil && !f.PublicKey.Verify(f.checkersMessage(file), file.Signature) {
		return checkersFile{}, fmt.Errorf("%s: %w", path, errNotSigned)
	}
	return file, err
}

// newestCheckers passes over a copy that another certifier has left in the folder.
func (f *Folder) newestCheckers() (checkersFile, error) {
	file, err := f.readCheckers(f.newestCheckersPath())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errNotSigned) {
		return checkersFile{}, nil
	}
	return file, err
}

// ApprovedCheckers returns the list to make the next one from. It is empty if the node has learned that the folder's is an old one.
func (f *Folder) ApprovedCheckers() (CheckerKeys, error) {
	list, err := f.CheckersApproval()
	if !list.Filed || !floors.Reaches(list.Serial, f.floor(floors.Checkers)) {
		return CheckerKeys{}, err
	}
	return list.Value, err
}

// CheckersApproval returns the newest list in the folder that this certifier's key has signed, unless there is no checkers.json.
// If it cannot keep a copy of a newer list, it returns the list with the error.
func (f *Folder) CheckersApproval() (none Approval[CheckerKeys], err error) {
	newest, newestErr := f.newestCheckers() // first, as it is written last, so that a change under way shows no conflict
	file, err := f.readCheckers(f.Path(CheckersFile))
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	}
	switch err = cmp.Or(err, newestErr); {
	case err != nil:
		return none, fmt.Errorf("%w\nIt counts for nothing: delete it, and run `keelstone checker approve` again", err)
	case newest.Version != 0 && file.Serial <= newest.Serial:
		return f.withoutDisputed(newest, file)
	}
	return file.approval(), WriteJSON(f.newestCheckersPath(), file)
}

// withoutDisputed withdraws from the newest list each checker to which an outranked one gives another key. That
// may be an old key, or a new one for a robbed checker that was approved in an outdated copy of the folder.
func (f *Folder) withoutDisputed(newest, outranked checkersFile) (Approval[CheckerKeys], error) {
	var disputed []string
	for name, key := range outranked.Checkers {
		if present, listed := newest.Checkers[name]; listed && present != key {
			disputed = append(disputed, name)
			delete(newest.Checkers, name)
		}
	}
	if disputed == nil {
		return newest.approval(), nil
	}
	slices.Sort(disputed)
	complaint := fmt.Errorf("%s is from an outdated copy of this folder, and gives another key to %s, so neither key counts: approve the right one in this folder",
		f.Path(CheckersFile), strings.Join(disputed, ", "))
	file, err := f.signedCheckers(newest.Checkers, floors.SerialJustAfter(newest.Serial))
	if err != nil {
		return newest.approval(), errors.Join(complaint, err)
	}
	return file.approval(), errors.Join(complaint, WriteJSON(f.newestCheckersPath(), file))
}

// ReadCheckerFiles reads what a folder has for its seat's checkers, changing nothing, and passes on each file's result.
func (f *Folder) ReadCheckerFiles(result func(name string, err error)) {
	_, err := f.readCheckers(f.Path(CheckersFile))
	result(CheckersFile, err)
	_, err = f.newestCheckers()
	result(newestCheckersFile, err)
	_, err = f.AttestKey()
	result(AttestKeyFile, err)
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
	return f.signCheckers(keys, func(present int64) int64 { return f.nextSerial(floors.Checkers, present) })
}

// AmendCheckers is ApproveCheckers for a folder that may be out of date. The new list
// does not outrank one that has replaced the present list since, so it undoes no withdrawal.
func (f *Folder) AmendCheckers(keys CheckerKeys) error {
	return f.signCheckers(keys, floors.SerialJustAfter)
}

func (f *Folder) signCheckers(keys CheckerKeys, serialAfter func(present int64) int64) error {
	for name, key := range keys {
		if err := f.CheckOwnChecker(name); err != nil {
			return err
		}
		if !key.Usable() {
			return fmt.Errorf("nobody can sign for the key of %s: copy it again from what keygen printed", name)
		}
	}
	newest, err := f.newestCheckers()
	if err != nil {
		return err
	}
	file, err := f.signedCheckers(keys, serialAfter(newest.Serial))
	if err != nil {
		return err
	}
	return errors.Join(WriteJSON(f.Path(CheckersFile), file), WriteJSON(f.newestCheckersPath(), file))
}

func (f *Folder) signedCheckers(keys CheckerKeys, serial int64) (checkersFile, error) {
	file := checkersFile{Version: Version, Serial: serial, Checkers: keys}
	own, err := f.Key()
	if err == nil {
		file.Signature = proof.Signature(ed25519.Sign(own, f.checkersMessage(file)))
	}
	return file, err
}

// NewAttestKey gives a checker a new key to attest with. One that is there already
// is never kept, as it may have come with the folder.
func (f *Folder) NewAttestKey() (proof.PublicKey, error) {
	key := NewKey()
	return PublicKey(key), ReplaceKey(f.Path(AttestKeyFile), key)
}

// AttestKey returns the key that a checker attests with, or nil if it has none yet.
func (f *Folder) AttestKey() (ed25519.PrivateKey, error) {
	key, err := ReadKey(f.Path(AttestKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return key, err
}
