package kept

import (
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// copies is the files in which a round's steps may lie already.
type copies struct {
	names []string
	// unsynced is those that this process has not synced to their ends, as an earlier one may have been killed first.
	unsynced []string
}

func (s *series) copiesOf(round uint64) (c copies) {
	for _, f := range s.from(round) {
		if f.last != s.lastOf(round) {
			break
		}
		if c.names = append(c.names, f.name); !f.open || s.fullTill != 0 {
			c.unsynced = append(c.unsynced, f.name)
		}
	}
	return c
}

// lacking is for a job. It returns those of a slice's steps that have no copy which is whole and synced.
func (c copies) lacking(files disk.FS, steps []Step) []Step {
	found, err := readHeads(files, c.names, &Request{Round: steps[0].Fact.Round, Before: steps[0].Fact.Before})
	if err != nil {
		return steps
	}
	return slices.DeleteFunc(slices.Clone(steps), func(step Step) bool {
		return slices.ContainsFunc(found, func(old stored) bool {
			if old.Fact != step.Fact || old.From != step.From {
				return false
			}
			_, err := old.read(files)
			return err == nil && (!slices.Contains(c.unsynced, old.file) || disk.MakeDurable(files, old.file) == nil)
		})
	})
}
