package genesis

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"log/slog"
	"regexp"
	"slices"
	"strings"
)

const addHeader = "put a header row above the states that names the columns state_id and payload"

var (
	// hashLike finds what may be a hash, or a damaged one. A row with it is
	// never taken for a title or a comment.
	hashLike = regexp.MustCompile(`[0-9a-fA-F]{20}|[0-9][eE]\+[0-9]`)
	wholeRow = regexp.MustCompile(`[0-9a-fA-F]{64}.*[0-9a-fA-F]{64}`)
)

func newCSVReader(r io.Reader, separator rune) *csv.Reader {
	c := csv.NewReader(r)
	c.Comma, c.FieldsPerRecord, c.LazyQuotes, c.ReuseRecord = separator, -1, true, true
	c.TrimLeadingSpace = separator != '\t' // which would swallow empty cells
	return c
}

// findSeparator returns the one under which a header or a row appears soonest.
func findSeparator(sample []byte) rune {
	best, soonest := ',', len(sample)+1
	for _, separator := range ",;\t| " {
		c := newCSVReader(bytes.NewReader(sample), separator)
		for cells, err := c.Read(); err == nil; cells, err = c.Read() {
			// A title's words could pass for a header with spaces between.
			header := isHeader(cells) && (separator != ' ' || len(cells) == 2)
			if line, _ := c.FieldPos(0); header || len(hashColumns(cells)) >= 2 {
				if line < soonest {
					best, soonest = separator, line
				}
				break
			}
		}
	}
	return best
}

func hashColumns(cells []string) (columns []int) {
	for i, cell := range cells {
		if _, err := parseHash(cell); err == nil {
			columns = append(columns, i)
		}
	}
	return columns
}

func isHeader(cells []string) bool {
	at, _ := findFields(cells)
	return at[stateField] >= 0 && at[payloadField] >= 0 && !slices.ContainsFunc(cells, hashLike.MatchString)
}

func readCSV(text *meter, separator rune, table *table) error {
	c := newCSVReader(text, separator)
	for {
		next := text.lineAt(c.InputOffset())
		cells, err := c.Read()
		switch {
		case errors.Is(err, io.EOF):
			return table.finish()
		case errors.Is(err, errLongRow):
			return lineError(next, "%v", err)
		case err != nil:
			return err
		}
		line, _ := c.FieldPos(0)
		if err := table.read(uint64(line), cells); err != nil {
			return err
		}
	}
}

// table interprets rows of cells: titles, perhaps a header, then states.
type table struct {
	add     func(row) error
	log     *slog.Logger
	started bool
	columns [2]int
	// doubt is about a row above the start that is a title only if a header
	// follows. Otherwise it is a bad row, or a header with unknown names.
	doubt error
}

func (t *table) read(line uint64, cells []string) error {
	for _, cell := range cells {
		if _, later, ok := strings.Cut(cell, "\n"); ok && wholeRow.MatchString(later) {
			return lineError(line, "a quote is not closed, and swallows the rows after it")
		}
	}
	if !t.started {
		return t.readPreamble(line, cells)
	}
	var values [2]string
	for f, column := range t.columns {
		if column < len(cells) {
			values[f] = cells[column]
		}
	}
	r, err := parseRow(line, values)
	switch {
	case err == nil:
		return t.add(r)
	case filled(cells) == 0 || isComment(cells):
		return nil
	case isHeader(cells): // of another list, joined on
		return t.readHeader(line, cells)
	}
	return err
}

func (t *table) readHeader(line uint64, cells []string) (err error) {
	if t.columns, err = findFields(cells); err != nil {
		return lineError(line, "%v", err)
	}
	t.started = true
	return nil
}

func (t *table) readPreamble(line uint64, cells []string) error {
	hashes := hashColumns(cells)
	switch {
	case isHeader(cells):
		return t.readHeader(line, cells)
	case len(hashes) >= 2 && t.doubt != nil:
		return t.doubt
	case len(hashes) > 2:
		return lineError(line, "the row has %d hashes; %s", len(hashes), addHeader)
	case len(hashes) == 2:
		t.started, t.columns = true, [2]int(hashes)
		t.log.Warn("the list has no header, so each row's first hash is taken as the state ID; if that is wrong, add a header and import it again",
			"line", line, "state_id", trim(cells[hashes[0]]), "payload", trim(cells[hashes[1]]))
		return t.read(line, cells)
	case t.doubt != nil || isComment(cells):
	case slices.ContainsFunc(cells, hashLike.MatchString):
		t.doubt = lineError(line, "the row must have a state ID and a payload, of 64 hex digits each, but is %.160q", strings.Join(cells, ","))
	case filled(cells) > 1:
		t.doubt = lineError(line, "%.80q is neither a state nor a known header; remove it, or %s", strings.Join(cells, ","), addHeader)
	}
	return nil
}

func (t *table) finish() error {
	if t.started {
		return nil
	}
	return t.doubt
}

func filled(cells []string) (n int) {
	for _, cell := range cells {
		if trim(cell) != "" {
			n++
		}
	}
	return n
}

func isComment(cells []string) bool {
	return strings.HasPrefix(trim(cells[0]), "#") && !slices.ContainsFunc(cells, hashLike.MatchString)
}
