package genesis

import (
	"cmp"
	"slices"
	"strings"

	"keelstone.example/keelstone/proof"
)

// shifts finds rows whose cells have moved sideways though their number is right, as when one
// cell holds the separator and another is left out. Such a row still reads as a state only if a hash
// from an extra column has moved in on one side, and one of the state's own has moved out on the other.
type shifts struct {
	read  []int // the columns that give the state
	extra []extraColumn
}

// extraColumn is one that the import passes over, with the first line on which it held each kind of cell.
type extraColumn struct {
	at                int
	name              string
	hash, text, blank uint64
}

func newShifts(header []string, c *columns) (s shifts) {
	for f := range fieldCount {
		if f == stateField || f == payloadField || c.derivesID() {
			s.read = append(s.read, c[f]...)
		}
	}
	for at, name := range header {
		if !slices.Contains(s.read, at) {
			s.extra = append(s.extra, extraColumn{at: at, name: name})
		}
	}
	return s
}

// note records a cell's kind, and reports whether that is new to the column.
func (c *extraColumn) note(line uint64, cell string) bool {
	first := &c.text
	if cell = trim(cell); cell == "" {
		first = &c.blank
	} else if len(cell) >= 2*proof.HashSize && new(proof.Owner).UnmarshalText([]byte(strings.TrimPrefix(cell, `\x`))) == nil {
		first = &c.hash
	}
	*first = cmp.Or(*first, line)
	return *first == line
}

func (s *shifts) check(line uint64, cells []string) error {
	news := false
	for i := range s.extra {
		news = s.extra[i].note(line, cells[s.extra[i].at]) || news
	}
	if !news {
		return nil
	}
	for _, left := range s.extra {
		for _, reached := range s.extra {
			vacated := left.text != 0 || left.blank != 0 && cmp.Or(reached.text, reached.blank) != 0
			if left.hash != 0 && reached.hash != 0 && vacated && s.readsBetween(left.at, reached.at) {
				return lineError(line, "the cells of a row may have moved sideways: %.40q has a hash on line %d but none on line %d, and %.40q has one on line %d; "+
					"put quotes around a cell that holds the separator, or if the rows are right, remove one of those columns",
					left.name, left.hash, cmp.Or(left.text, left.blank), reached.name, reached.hash)
			}
		}
	}
	return nil
}

func (s *shifts) readsBetween(a, b int) bool {
	return slices.ContainsFunc(s.read, func(at int) bool { return min(a, b) < at && at < max(a, b) })
}
