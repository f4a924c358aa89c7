package config

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// The network's operator writes a certifier's folder, and must not be able to move a seat alone.
// So, like consent to a committee, both files about moves count only under the certifier's own signature.
const movesDomain = "keelstone/moves1"

// movesFile is MovesFile or AdmittedFile.
type movesFile struct {
	Version   int             `json:"version"`
	Moves     []roster.Move   `json:"moves"`
	Signature proof.Signature `json:"signature"`
}

// movesMessage covers the file's name, so that one cannot stand in for the other.
func (f *Folder) movesMessage(name string, moves []roster.Move) []byte {
	message := fmt.Appendf(nil, "%s %s %s", movesDomain, f.Fingerprint(), name)
	for _, m := range moves {
		message = fmt.Appendf(message, " %d:%s:%d", m.Seat, m.Key, m.Instance)
	}
	return message
}

func (f *Folder) readMoves(name string) ([]roster.Move, error) {
	path := f.writtenOrGiven(name)
	var file movesFile
	switch err := ReadJSON(path, &file); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case !f.PublicKey.Verify(f.movesMessage(name, file.Moves), file.Signature):
		return nil, fmt.Errorf("%s: %w", path, errNotSigned)
	}
	return file.Moves, nil
}

func (f *Folder) writeMoves(name string, moves []roster.Move) error {
	signature, err := f.sign(f.movesMessage(name, moves))
	if err != nil {
		return err
	}
	return WriteJSON(f.Path(name), movesFile{Version, moves, signature})
}

// ApprovedMoves lists the newest move of each seat that this certifier's key has approved.
func (f *Folder) ApprovedMoves() ([]roster.Move, error) {
	moves, err := f.readMoves(MovesFile)
	if err != nil {
		return nil, fmt.Errorf("%w\nIt counts for nothing: delete it, and run `keelstone certifier approve --address` again", err)
	}
	return moves, nil
}

// ApproveMove adds another seat's move to those. A running certifier sees it at once.
func (f *Folder) ApproveMove(move roster.Move) error {
	moves, err := f.ApprovedMoves()
	if err != nil {
		return err
	}
	moves = slices.DeleteFunc(moves, func(m roster.Move) bool { return m.Seat == move.Seat })
	return f.writeMoves(MovesFile, append(moves, move))
}

func (f *Folder) ownMove() roster.Move {
	return roster.Move{Seat: f.Self().Index, Key: f.PublicKey, Instance: f.Instance}
}

// Admitted reports whether no earlier instance of this certifier can sign: it has never moved, or Admit has been called.
func (f *Folder) Admitted() (bool, error) {
	if f.Instance == 0 {
		return true, nil
	}
	moves, err := f.readMoves(AdmittedFile)
	return slices.Contains(moves, f.ownMove()), err
}

// Admit records that the earlier instances of this certifier have stopped for good.
func (f *Folder) Admit() error { return f.writeMoves(AdmittedFile, []roster.Move{f.ownMove()}) }

// ListedIn reports whether a roster gives this folder's node its name.
func (f *Folder) ListedIn(r *roster.Roster) bool {
	return r.ListsInstance(f.Name, f.PublicKey[:], f.Instance)
}
