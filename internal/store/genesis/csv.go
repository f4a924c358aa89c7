package genesis

import (
	"bufio"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"keelstone.example/keelstone/proof"
)

// hashLike finds what may be a hash: whole, cut short, or made a number by a
// spreadsheet. It is how text that is to be skipped is told from a state.
var hashLike = regexp.MustCompile(`[0-9a-fA-F]{20,64}|[0-9][eE]\+[0-9]`)

func newCSVReader(r io.Reader, separator rune) *csv.Reader {
	c := csv.NewReader(r)
	c.Comma = separator
	c.ReuseRecord = true
	c.FieldsPerRecord = -1                 // table checks it, since blank rows and comments may be narrower
	c.TrimLeadingSpace = separator != '\t' // which would swallow empty cells
	return c
}

// readCSV reads titles, a header, and then rows.
func readCSV(text *bufio.Reader, rows *rowParser) error {
	separator, titles, err := skipTitles(text)
	if err != nil {
		return err
	}
	m := &meter{from: text, line: titles + 1}
	c := newCSVReader(m, separator)
	t := table{rows: rows}
	var last uint64 // the line on which the last row starts
	for {
		next := m.advance(c.InputOffset())
		cells, err := c.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return lineError(titles+uint64(bad.StartLine), `%v; put quotes around the whole cell, and write each quote inside it as ""`, bad.Err)
		}
		switch {
		case errors.Is(err, io.EOF) && m.last != '\n' && t.openEnded:
			return lineError(last, "the file ends in the middle of this line, so it may be cut short; if it is whole, end it with a line break")
		case errors.Is(err, io.EOF):
			return t.shifts.checkAll()
		case errors.Is(err, errLongRow):
			return lineError(next, "%v", err)
		case err != nil:
			return err
		}
		if separator == ' ' {
			cells = slices.DeleteFunc(cells, isBlank) // left by spaces at the end of a line
		}
		line, _ := c.FieldPos(0)
		last = titles + uint64(line)
		if err := t.read(last, cells); err != nil {
			return err
		}
	}
}

// skipTitles reads up to the header, and returns its separator and the number
// of lines above it. Titles are taken a line at a time, and not as CSV, so that
// a quote in one cannot run on into the rows.
func skipTitles(text *bufio.Reader) (separator rune, titles uint64, err error) {
	sample, _ := text.Peek(text.Buffered()) // what is buffered cannot fail
	rest := string(sample)
	for line := range strings.Lines(rest) {
		if isFilled(line) {
			if separator, ok := headerSeparator(rest); ok {
				_, err := text.Discard(len(sample) - len(rest))
				return separator, titles, err
			}
		}
		titles++
		if !isTitle(line) {
			return 0, 0, lineError(titles, "the row has no header above it that names the columns %s", neededNames)
		}
		rest = rest[len(line):]
	}
	if isBlank(string(sample)) {
		return 0, 0, errNoRows
	}
	return 0, 0, lineError(1, "the file must be CSV or JSON, in UTF-8 or in UTF-16 with a byte order mark, and start by naming %s", neededNames)
}

// isTitle reports whether a line above the header can be skipped. It may have
// one hash after a label, such as a network's ID, since a state needs two.
func isTitle(line string) bool {
	hashes := hashLike.FindAllStringIndex(line, 2)
	if len(hashes) != 1 {
		return len(hashes) == 0
	}
	label := strings.TrimRight(line[:hashes[0][0]], "xX") // as in 0x
	return strings.ContainsFunc(label, unicode.IsLetter)
}

// headerSeparator finds the separator under which text starts with a header.
func headerSeparator(text string) (rune, bool) {
	for _, separator := range ",;\t| " {
		cells, err := newCSVReader(strings.NewReader(text), separator).Read()
		if err != nil || !isHeader(cells) {
			continue
		}
		// Spaces cannot mark an empty cell, and are found inside notes and
		// titles. So they only separate columns that all hold hashes.
		if separator != ' ' || !slices.ContainsFunc(cells, isOtherName) {
			return separator, true
		}
	}
	return 0, false
}

func isHeader(cells []string) bool {
	c := findColumns(cells)
	return c.complete() && !slices.ContainsFunc(cells, hashLike.MatchString)
}

func isBlank(cell string) bool { return trim(cell) == "" }

func isFilled(cell string) bool { return !isBlank(cell) }

func isOtherName(cell string) bool {
	_, known := fieldNamed(cell)
	return !known && isFilled(cell)
}

// table interprets the header and the rows below it.
type table struct {
	rows    *rowParser
	header  []string
	columns columns
	shifts  shifts
	// openEnded says that the last row would read just as well if it had been cut short.
	openEnded bool
}

func (t *table) read(line uint64, cells []string) error {
	t.openEnded = true
	// Two stray quotes make valid CSV, with all the rows between in one cell.
	for _, cell := range cells {
		if strings.Contains(cell, "\n") && hashLike.MatchString(cell) {
			return lineError(line, "a quote runs on past the end of the line, and swallows a hash; close it or remove it")
		}
	}
	switch {
	case t.header == nil:
		return t.readHeader(line, cells)
	case !slices.ContainsFunc(cells, isFilled):
		return nil
	case strings.HasPrefix(trim(cells[0]), "#") && !slices.ContainsFunc(cells, hashLike.MatchString):
		return t.readComment(line, cells)
	case len(cells) == len(t.header) && len(cells[t.columns[payloadField][0]]) >= 2*proof.HashSize:
		// The usual row, which is spared the slow search for names below.
	case isHeader(cells): // of another list, joined on
		return t.readHeader(line, cells)
	case len(cells) != len(t.header):
		return lineError(line, "the header has %d cells, but this row has %d; add what is missing, or put quotes around a cell that holds the separator", len(t.header), len(cells))
	}
	if err := t.rows.parse(line, &t.columns, cells); err != nil {
		return err
	}
	last := len(cells) - 1
	// A P-256 key that is cut two digits short may read as an Ed25519 key.
	t.openEnded = !slices.Contains(t.shifts.read, last) || slices.Contains(t.columns[ownerField], last)
	err := t.shifts.check(line, cells)
	if t.shifts.mayHide() {
		t.rows.lastMovable = line
	}
	return err
}

func (t *table) readHeader(line uint64, cells []string) error {
	if slices.Equal(cells, t.header) {
		return nil
	}
	if err := t.shifts.checkAll(); err != nil {
		return err
	}
	t.header = slices.Clone(cells)
	t.columns = findColumns(cells)
	t.shifts = newShifts(t.header, &t.columns)
	return t.columns.check(line, cells)
}

var (
	// commentLike has a space after its #, or is a ruled line. A ticket's number or a spreadsheet's error has neither.
	commentLike = regexp.MustCompile(`^#+\s|^[-#=*_~]+$`)
	// proseLike is what a comment must start with if a spreadsheet has padded it to the width of a row.
	proseLike = regexp.MustCompile(`^#$|^#+\s+[^0-9\s]`)
)

// readComment skips a comment, unless it may be a row that has lost its hashes, or
// the header of another list, whose rows would then be read by the wrong columns.
func (t *table) readComment(line uint64, cells []string) error {
	c, first := findColumns(cells), trim(cells[0])
	padded := proseLike.MatchString(first) && !slices.ContainsFunc(cells[1:], isFilled)
	switch {
	case slices.Equal(cells, t.header):
	case c.has(payloadField):
		return lineError(line, "the row may be a comment or a new header; remove the row, or its #")
	case !commentLike.MatchString(first), len(cells) >= len(t.header) && !padded:
		return lineError(line, "the row starts with %.40q and has no hashes, so it may be a state that a spreadsheet has lost; "+
			"complete it, or if it is a comment, remove it or put a space after the #", first)
	}
	return nil
}
