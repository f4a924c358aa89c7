package config

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/signing"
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
	// Serial is the list's Floor. It is also the serial of each approval that has none in Serials.
	Serial    int64              `json:"serial,omitzero"`
	Checkers  CheckerKeys        `json:"checkers"`
	Serials   map[string]int64   `json:"serials,omitempty"`
	Revoked   floors.Revocations `json:"revoked,omitempty"`
	Signature proof.Signature    `json:"signature"`
}

func (c checkersFile) list() floors.CheckerList {
	list := floors.CheckerList{Approved: map[string]floors.CheckerApproval{}, Revoked: c.Revoked, Floor: c.Serial}
	for name, key := range c.Checkers {
		list.Approved[name] = floors.CheckerApproval{Key: key, Serial: cmp.Or(c.Serials[name], c.Serial)}
	}
	return list
}

func fileOf(list floors.CheckerList) checkersFile {
	file := checkersFile{Version: Version, Serial: list.Floor, Checkers: CheckerKeys{}, Serials: map[string]int64{}, Revoked: list.Revoked}
	for name, a := range list.Approved {
		if file.Checkers[name] = a.Key; a.Serial != list.Floor {
			file.Serials[name] = a.Serial
		}
	}
	return file
}

func (f *Folder) checkersMessage(file checkersFile) []byte {
	keys := file.Checkers
	fingerprint := f.Fingerprint()
	message := append([]byte(checkersDomain), fingerprint[:]...)
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		key := keys[name]
		message = append(fmt.Appendf(message, "%d:%s", len(name), name), key[:]...)
	}
	message = appendSerial(message, file.Serial)
	for _, name := range slices.Sorted(maps.Keys(file.Serials)) {
		message = fmt.Appendf(message, "+%q%d", name, file.Serials[name])
	}
	for _, r := range file.Revoked {
		message = fmt.Appendf(message, "-%q%s%d %x", r.Checker, r.Key, r.Serial, r.Signature[:])
	}
	return message
}

// newestCheckersFile merges every list that the folder has held, so that an
// old checkers.json neither brings back a revoked key nor drops a good one.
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

// ApprovedCheckers returns the keys that count, as far as the folder and its data show. That is the list to make the next one from.
func (f *Folder) ApprovedCheckers() (CheckerKeys, error) {
	list, err := f.CheckerList()
	return list.InForce(f.withdrawn()), err
}

// CheckerList merges checkers.json into the folder's newest list, and returns that. It approves
// nobody unless this certifier's key has signed checkers.json. The list holds even with an error.
func (f *Folder) CheckerList() (floors.CheckerList, error) {
	newest, newestErr := f.newestCheckers()
	file, err := f.readCheckers(f.Path(CheckersFile))
	nobody := floors.CheckerList{Revoked: newest.Revoked, Floor: newest.Serial}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nobody, nil
	case err != nil || newestErr != nil:
		return nobody, fmt.Errorf("%w\nIt counts for nothing: delete it, and run `keelstone checker approve` again", cmp.Or(err, newestErr))
	case newest.Version == 0:
		return file.list(), WriteJSON(f.newestCheckersPath(), file)
	case newest.Signature == file.Signature:
		return file.list(), nil
	}
	list, due, disputed := mergeCheckers(newest.list(), file.list())
	if due == nil && bytes.Equal(f.checkersMessage(fileOf(list)), f.checkersMessage(newest)) {
		return list, nil
	}
	merged, err := f.signCheckers(list, due)
	if err == nil {
		list, err = merged.list(), WriteJSON(f.newestCheckersPath(), merged)
	}
	return list, errors.Join(f.disputeError(disputed), err)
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

// ApproveCheckers makes keys the seat's list, and revokes those that it drops or replaces. A running certifier sees that at once.
// The other approvals are left as they are, so a folder that is out of date brings back none that was revoked since.
func (f *Folder) ApproveCheckers(keys CheckerKeys) error {
	present, err := f.CheckerList()
	if err != nil {
		return err
	}
	newest, err := f.newestCheckers()
	if err != nil {
		return err
	}
	known, list := f.withdrawn(), newest.list()
	list.Revoked = list.Revoked.With(known.Revoked...)
	last := max(list.Floor, known.Floors[floors.Checkers].Serial)
	if len(list.Revoked) > 0 { // each approval has made one
		last = max(last, list.Revoked[0].Serial)
	}
	serial, inForce := floors.SerialAfter(last), present.InForce(known)
	var due []floors.Revocation
	for name := range list.Approved {
		if _, stays := keys[name]; !stays { // a key that is not in force is not named, so that it can be approved again
			due = append(due, floors.Revocation{Checker: name, Key: inForce[name], Serial: serial})
		}
	}
	for name, key := range keys {
		if err := f.checkApprovable(name, key, list.Revoked); err != nil {
			return err
		}
		if key == inForce[name] {
			continue
		}
		ended := floors.Revocation{Checker: name, Serial: serial}
		if former := list.Approved[name].Key; former != key {
			ended.Key = former
		}
		due, list.Approved[name] = append(due, ended), floors.CheckerApproval{Key: key, Serial: serial}
	}
	file, err := f.signCheckers(list, due)
	if err != nil {
		return err
	}
	return errors.Join(WriteJSON(f.Path(CheckersFile), file), WriteJSON(f.newestCheckersPath(), file))
}

func (f *Folder) checkApprovable(name string, key proof.PublicKey, revoked floors.Revocations) error {
	if err := f.CheckOwnChecker(name); err != nil {
		return err
	}
	if !key.Usable() {
		return fmt.Errorf("nobody can sign for the key of %s: copy it again from what keygen printed", name)
	}
	if revoked.Names(key) {
		return fmt.Errorf("that key was revoked, and never counts again: delete the attest.key of %s, and approve a new one", name)
	}
	return nil
}

// signCheckers signs the revocations that are due, and the list that they leave.
func (f *Folder) signCheckers(list floors.CheckerList, due []floors.Revocation) (checkersFile, error) {
	own, err := f.Signer()
	if err != nil {
		return checkersFile{}, err
	}
	for _, r := range due {
		if r.Signature, err = signing.By(own, r.Statement(f.Network.ID)); err != nil {
			return checkersFile{}, err
		}
		list.Revoked = list.Revoked.With(r)
	}
	file := fileOf(withoutRevoked(list))
	file.Signature, err = signing.By(own, f.checkersMessage(file))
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
