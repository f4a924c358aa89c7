package genesis

import (
	"cmp"
	"slices"
	"strings"

	"keelstone.example/keelstone/proof"
)

// shifts finds rows whose cells have moved sideways though their number is right, as when one
// cell holds the separator and another is left out. That puts a hash in an extra column that
// has none in other rows, or takes one out of a column that has.
type shifts struct {
	read  []int // the columns that give the state
	extra []extraColumn
}

// nulls are how databases write that a cell has no value.
var nulls = []string{"", "NULL", `\N`}

// extraColumn is one that the import passes over, with the first line on which it held a hash, and anything else.
type extraColumn struct {
	at          int
	name        string
	hash, other uint64
	blank       uint64 // of an optional one
	optional    bool   // its name says that it holds hashes, so a blank is one that is not known
}

func newShifts(header []string, c *columns) (s shifts) {
	for f := range fieldCount {
		if f == stateField || f == payloadField || c.derivesID() {
			s.read = append(s.read, c[f]...)
		}
	}
	for at, name := range header {
		if _, known := fieldNamed(name); !known {
			s.extra = append(s.extra, extraColumn{at: at, name: name, optional: strings.Contains(strings.ToLower(name), "hash")})
		}
	}
	return s
}

func (s *shifts) check(line uint64, cells []string) error {
	for i := range s.extra {
		c := &s.extra[i]
		if isHash(cells[c.at]) {
			c.hash = cmp.Or(c.hash, line)
		} else if !c.optional || !slices.Contains(nulls, strings.ToUpper(trim(cells[c.at]))) {
			c.other = cmp.Or(c.other, line)
		} else {
			c.blank = cmp.Or(c.blank, line)
		}
		if c.hash != 0 && (c.other != 0 || c.blank != 0 && s.hasGapsAcross(c.at)) {
			return lineError(line, "the cells of a row may have moved sideways: %.40q has a hash on line %d but none on line %d; "+
				"put quotes around a cell that holds the separator, or if the rows are right, remove that column", c.name, c.hash, cmp.Or(c.other, c.blank))
		}
	}
	return nil
}

// hasGapsAcross reports whether a column on the other side of the state's has hashes and blanks too.
// A hash may then have left the one as another entered the other.
func (s *shifts) hasGapsAcross(at int) bool {
	return slices.ContainsFunc(s.extra, func(c extraColumn) bool {
		return c.hash != 0 && c.blank != 0 && slices.ContainsFunc(s.read, func(read int) bool { return min(at, c.at) < read && read < max(at, c.at) })
	})
}

func isHash(cell string) bool {
	cell = trim(cell)
	return len(cell) >= 2*proof.HashSize && new(proof.Owner).UnmarshalText([]byte(strings.TrimPrefix(cell, `\x`))) == nil
}
