package operator

import (
	"errors"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/ops/setup"
)

// formerArchive is a place that the roster once named. A recovery may need it: it can have
// later rounds than nodes on old disks, and spends that the present place never got.
type formerArchive struct {
	Place string `json:"place"`
	// Round is the newest that any node had when the place was left.
	Round uint64 `json:"round"`
	// Unsure says that too few certifiers ran to show that round.
	Unsure bool `json:"unsure,omitzero"`
}

// isBehind reports whether a network at this round has certified rounds since it left the place.
func (a formerArchive) isBehind(reached uint64) bool {
	return !a.Unsure && reached > a.Round+ballot.MaxAncestors+1 // more than can have been locked
}

// formerArchives is setup.FormerArchivesFile.
type formerArchives struct {
	Version  int             `json:"version"`
	Archives []formerArchive `json:"archives"` // the last to be left comes first
}

// formerArchives leaves out the present place.
func (o *Operator) formerArchives() ([]formerArchive, error) {
	var file formerArchives
	if err := config.ReadJSON(o.Path(setup.FormerArchivesFile), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return slices.DeleteFunc(file.Archives, func(a formerArchive) bool { return a.Place == o.Roster.Archive }), nil
}

// noteLeavingArchive is called before a roster names another place, or none.
func (o *Operator) noteLeavingArchive(s *Survey) error {
	earlier, err := o.formerArchives()
	if err != nil || o.Roster.Archive == "" {
		return err
	}
	all := slices.Insert(earlier, 0, formerArchive{o.Roster.Archive, s.Latest.Header.Round, !s.RoundIsKnown()})
	return config.WriteJSON(o.Path(setup.FormerArchivesFile), formerArchives{config.Version, all})
}

// noteLeftByAnotherCopy is called before the folder takes in a place that it did not set. Only
// its own is listed as left, since any other may be a thief's.
func (o *Operator) noteLeftByAnotherCopy(next string, seen sighting) error {
	own, err := o.own()
	if err != nil || own.Archive != o.Roster.Archive || own.Archive == next {
		return err
	}
	return o.noteLeavingArchive(&Survey{sighting: seen})
}
