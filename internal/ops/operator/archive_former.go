package operator

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
)

// FormerArchives leaves out the present place.
func (o *Operator) FormerArchives() ([]setup.FormerArchive, error) {
	var file setup.FormerArchives
	if err := config.ReadJSON(o.Path(setup.FormerArchivesFile), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return slices.DeleteFunc(file.Archives, func(a setup.FormerArchive) bool { return a.Place == o.Roster.Archive }), nil
}

// NoteLeavingArchive is called before a roster names another place, or none.
func (o *Operator) NoteLeavingArchive(s *Survey) error {
	earlier, err := o.FormerArchives()
	if err != nil || o.Roster.Archive == "" {
		return err
	}
	all := slices.Insert(earlier, 0, setup.FormerArchive{Place: o.Roster.Archive, Round: s.Latest.Header.Round, Unsure: !s.RoundIsKnown()})
	return config.WriteJSON(o.Path(setup.FormerArchivesFile), setup.FormerArchives{Version: config.Version, Archives: all})
}

// NoteLeftByAnotherCopy is called before the folder takes in a place that it did not set. Only
// its own is listed as left, since any other may be a thief's.
func (o *Operator) NoteLeftByAnotherCopy(next string, seen Sighting) error {
	own, err := o.Own()
	if err != nil || own.Archive != o.Roster.Archive || own.Archive == next {
		return err
	}
	return o.NoteLeavingArchive(&Survey{Sighting: seen})
}

// ArchiveRequest begins the Request of a change to the archive's place.
const ArchiveRequest = "archive to "

func (c *Change) setsArchive() bool { return strings.HasPrefix(c.Request, ArchiveRequest) }
