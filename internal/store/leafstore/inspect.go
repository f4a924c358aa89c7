package leafstore

import (
	"errors"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// DataFile holds the leaves, and ManifestFile says where.
const DataFile, ManifestFile = dataName, manifestName

// Inspect opens a store in frozen files. It reports all that Open finds, and the
// damage that a Scan up to each subtree's Round would pass over.
func Inspect(frozen disk.FS, report disk.Report) (*Store, error) {
	disk.InspectCell(frozen, manifestName, report)
	s, err := Open(frozen, Options{})
	if err != nil {
		return nil, err
	}
	for _, err := range s.damaged {
		if _, ofLeaves := errors.AsType[*DamageError](err); ofLeaves {
			report(dataName, err)
		} else {
			report(manifestName, err)
		}
	}
	for i := range s.subtrees {
		for _, p := range s.subtrees[i].parts {
			for _, r := range [...]*run{p.base, p.delta} {
				if r == nil || r.minRound <= s.subtrees[i].durable {
					continue
				}
				if err := s.scanRun(uint8(i), r, func([]proof.Leaf) error { return nil }); err != nil {
					report(dataName, err)
				}
			}
		}
	}
	return s, nil
}
