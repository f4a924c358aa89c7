package operator

import (
	"errors"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// FormerArchives leaves out the present place.
func (h *Home) FormerArchives() ([]setup.FormerArchive, error) {
	var file setup.FormerArchives
	if err := config.ReadJSON(h.Path(setup.FormerArchivesFile), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return slices.DeleteFunc(file.Archives, func(a setup.FormerArchive) bool { return a.Place == h.Roster.Archive }), nil
}

// NoteLeavingArchive is called before a draft names another place, or none.
func (h *Home) NoteLeavingArchive(d *Draft, s *Survey) error {
	d.Roster.ArchiveSince = 0
	if s.RoundIsKnown() {
		d.Roster.ArchiveSince = s.Latest.Header.Round + 1
	}
	return h.noteFormerArchive(h.Roster.Archive, s.Latest.Header.Round, s.RoundIsKnown())
}

// NoteLeftByAnotherCopy is called before the folder takes in a place that it did not set, in place of the one called left.
// Only its own is listed as left, since any other may be a thief's.
func (h *Home) NoteLeftByAnotherCopy(left string, next *roster.Roster, seen Sighting) error {
	own, err := h.Own()
	switch {
	case err != nil || own.Archive != left || left == next.Archive:
		return err
	case next.ArchiveSince > 0: // it was left then, or by an earlier change
		return h.noteFormerArchive(left, next.ArchiveSince-1, true)
	}
	return h.noteFormerArchive(left, seen.Latest.Header.Round, seen.RoundIsKnown())
}

func (h *Home) noteFormerArchive(place string, round uint64, sure bool) error {
	earlier, err := h.FormerArchives()
	if err != nil || place == "" {
		return err
	}
	all := slices.Insert(earlier, 0, setup.FormerArchive{Place: place, Round: round, Unsure: !sure})
	return config.WriteJSON(h.Path(setup.FormerArchivesFile), setup.FormerArchives{Version: config.Version, Archives: all})
}

// ArchiveRequest begins the Request of a change to the archive's place.
const ArchiveRequest = "archive to "
