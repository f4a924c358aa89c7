package operator

import (
	"crypto"
	"errors"
	"io/fs"
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// RotationDir holds a rotation until it is finished, with the files that it has yet to move into the operator's folder.
const RotationDir = "rotation"

// Home is the operator's folder, and the nodes' folders and network files that lie beside it. It calls no node.
type Home struct {
	*config.Folder
	// Say gets a line for each step taken, and Waiting what is being waited for.
	Say, Waiting func(string)

	Root   string        // the network's folder
	Signer crypto.Signer // which may be in an agent

	receipts receipts
	seats    awaitedSeats
	// damage says why those cannot be used. It stops only the commands that call the nodes.
	damage error
	noKey  error // why Signer is only a placeholder
	lock   *pidfile.File
}

// read loads the folder. It opens without its key, which a rotation can replace.
func (h *Home) read() (err error) {
	if h.Folder, err = config.Load(filepath.Join(h.Root, roster.OperatorName)); err != nil {
		return err
	}
	if h.Signer, h.noKey = h.Folder.Signer(); h.noKey == nil {
		_, h.noKey = signing.Secret(h.Signer) // which shows that an agent still has it
	}
	if h.noKey != nil {
		h.Signer = config.NewKey()
	}
	h.receipts, err = readReceipts(h.Path(receiptsFile))
	h.seats, h.damage = readAwaitedSeats(h.Path(awaitedFile))
	if h.damage = errors.Join(err, h.damage); h.damage == nil {
		h.damage = h.importEarlier()
	}
	return nil
}

// AwaitsRoster reports whether the folder has a key that has yet to sign a roster which counts.
func (h *Home) AwaitsRoster() bool { return h.Superseded || h.View.AwaitsRoster() }

// checkKey reports why the folder cannot publish a roster.
func (h *Home) checkKey() error {
	if h.AwaitsRoster() || h.noKey != nil && config.Exists(h.Path(RotationDir)) {
		return errors.New("the operator's keys are half replaced: run `keelstone operator rotate` again")
	}
	return errors.Join(h.noKey, h.damage)
}

// Discard removes a folder within the operator's, in one step, and any scratch folder for it.
func (h *Home) Discard(name string) error {
	scratch := h.Path(name + disk.TempSuffix)
	if err := sudo.RemoveAll(scratch); err != nil {
		return err
	}
	if err := config.Rename(h.Path(name), scratch); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return sudo.RemoveAll(scratch)
}
