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
	owner []int // the one among them that must hold a key
	extra []extraColumn
}

// nulls are how databases write that a cell has no value.
var nulls = []string{"", "NULL", `\N`}

// placeholders are what spreadsheets and scripts write for an empty cell. They may be values too, so they never excuse a missing hash.
var placeholders = []string{"NA", "N/A", "#N/A", "<NA>", "NAN", "NAT", "NONE", "NIL", "<NIL>", "(NULL)", "<NULL>", "UNDEFINED", "-", "."}

// extraColumn is one that the import passes over, with the first line on which it held a hash, and anything else.
type extraColumn struct {
	at          int
	name        string
	hash, other uint64
	blank       uint64 // of an optional one
	filled      bool   // in any row
	optional    bool   // its name says that it holds hashes, so a blank is one that is not known
}

func newShifts(header []string, c *columns) (s shifts) {
	for f := range fieldCount {
		if f == stateField || f == payloadField || c.derivesID() {
			s.read = append(s.read, c[f]...)
		}
	}
	if c.derivesID() {
		s.owner = c[ownerField]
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
		c.filled = c.filled || !isNull(cells[c.at]) && !isPlaceholder(cells[c.at])
		if isHash(cells[c.at]) {
			c.hash = cmp.Or(c.hash, line)
		} else if !c.optional || !isNull(cells[c.at]) {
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
		return c.hash != 0 && c.blank != 0 && anyBetween(s.read, at, c.at)
	})
}

// checkAll is for the end of a table. If every row has moved alike, no two disagree. But a named column is
// then left empty, and one across the state's has gained its hashes. A key between them would have moved too.
func (s *shifts) checkAll() error {
	for _, full := range s.extra {
		for _, empty := range s.extra {
			if full.hash != 0 && !empty.filled && isFilled(empty.name) && anyBetween(s.read, full.at, empty.at) && !anyBetween(s.owner, full.at, empty.at) {
				return lineError(full.hash, "the cells of every row may have moved sideways: %.40q has hashes, and %.40q is always empty; "+
					"compare a row with the older system, and if it is right, remove the empty column", full.name, empty.name)
			}
		}
	}
	return nil
}

// mayHide reports whether a shift could leave no trace: an extra column has hashes, with no key between it and one of the state's.
func (s *shifts) mayHide() bool {
	return slices.ContainsFunc(s.extra, func(c extraColumn) bool {
		return c.hash != 0 && slices.ContainsFunc(s.read, func(at int) bool { return !slices.Contains(s.owner, at) && !anyBetween(s.owner, at, c.at) })
	})
}

func anyBetween(columns []int, a, b int) bool {
	return slices.ContainsFunc(columns, func(at int) bool { return min(a, b) < at && at < max(a, b) })
}

func isNull(cell string) bool { return slices.Contains(nulls, strings.ToUpper(trim(cell))) }

func isPlaceholder(cell string) bool {
	return slices.Contains(placeholders, strings.ToUpper(trim(cell)))
}

func isHash(cell string) bool {
	cell = trim(cell)
	return len(cell) >= 2*proof.HashSize && new(proof.Owner).UnmarshalText([]byte(strings.TrimPrefix(cell, `\x`))) == nil
}
