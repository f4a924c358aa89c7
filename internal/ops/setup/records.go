package setup

import (
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// Reached is ReachedFile. A certified round stays certified whatever becomes of the
// command that saw it, so this is no part of the pending change, and is never removed.
type Reached struct {
	Version int    `json:"version"`
	Round   uint64 `json:"round"`
}

// Displaced is DisplacedFile.
type Displaced struct {
	Version int           `json:"version"`
	Nodes   []roster.Node `json:"nodes"`
}

// FormerArchives is FormerArchivesFile.
type FormerArchives struct {
	Version  int             `json:"version"`
	Archives []FormerArchive `json:"archives"` // the last to be left comes first
}

// FormerArchive is a place that the roster once named. A recovery may need it: it can have
// later rounds than nodes on old disks, and spends that the present place never got.
type FormerArchive struct {
	Place string `json:"place"`
	// Round is the newest that any node had when the place was left.
	Round uint64 `json:"round"`
	// Unsure says that too few certifiers ran to show that round.
	Unsure bool `json:"unsure,omitzero"`
}

// IsBehind reports whether a network at this round has certified rounds since it left the place.
func (a FormerArchive) IsBehind(reached uint64) bool {
	return !a.Unsure && reached > a.Round+ballot.MaxAncestors+1 // more than can have been locked
}

// ReadRecords reads what the operator's commands have recorded in a folder, as they would, and passes on each file's result.
func ReadRecords(f *config.Folder, result func(name string, err error)) {
	_, err := ReadOwn(f)
	result(OwnFile, err)
	result(ReachedFile, config.ReadJSON(f.Path(ReachedFile), new(Reached)))
	result(DisplacedFile, config.ReadJSON(f.Path(DisplacedFile), new(Displaced)))
	result(FormerArchivesFile, config.ReadJSON(f.Path(FormerArchivesFile), new(FormerArchives)))
}
