package leafstore

import (
	"errors"
	"math"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// DataFile holds the leaves.
const DataFile = dataName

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
				if r != nil && r.minRound > s.subtrees[i].durable {
					s.inspectRun(p, r, report)
				}
			}
		}
	}
	return s, nil
}

func (s *Store) inspectRun(p *partition, r *run, report disk.Report) {
	var sc scratch
	defer sc.release()
	all := r.source(s.space, &sc, selectPrefixes(p.first, p.last, 0, math.MaxUint64))
	if err := drain(all, func([]proof.Leaf) error { return nil }); err != nil {
		report(dataName, blame(p.subtree(), err))
	}
}
