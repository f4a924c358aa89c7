package setup

import (
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// OwnFile, in the operator's folder, lists the nodes that this copy of it made, once
// its roster may have others too.
const OwnFile = "own.json"

// FormerArchivesFile, in the operator's folder, lists the places that the archive has left.
const FormerArchivesFile = "former-archives.json"

// ReachedFile, in the operator's folder, has the newest certified round that a recovery has seen.
const ReachedFile = "reached.json"

// DisplacedFile, in the operator's folder, keeps the roster entry of each certifier
// that it has shut out, so that a replacement can be called off.
const DisplacedFile = "displaced.json"

// ownFile is OwnFile. Its roster may have gaps, and its version and splits do not count.
type ownFile struct {
	Version int            `json:"version"`
	Own     *roster.Roster `json:"own"`
}

// ReadOwn returns the part of the roster that the operator's folder made.
func ReadOwn(operator *config.Folder) (*roster.Roster, error) {
	file := ownFile{Own: new(roster.Roster)}
	err := config.ReadJSON(operator.Path(OwnFile), &file)
	if errors.Is(err, fs.ErrNotExist) {
		return operator.Roster.Next(), nil
	}
	return file.Own, err
}

// KeepOwn stores what ReadOwn returns.
func KeepOwn(operator *config.Folder, own *roster.Roster) error {
	return config.WriteJSON(operator.Path(OwnFile), ownFile{config.Version, own})
}

// StartOwn is called before the folder's roster can take in anything from elsewhere.
func StartOwn(operator *config.Folder) error {
	own, err := ReadOwn(operator)
	if err != nil {
		return err
	}
	return KeepOwn(operator, own)
}
