package genesis

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keelstone.example/keelstone/proof"
)

const (
	// sampleBytes is how much of a list is examined to find its layout.
	sampleBytes = 64 << 10
	// maxRowBytes bounds a row, so an unclosed quote cannot fill memory.
	maxRowBytes = 1 << 20
)

var (
	errLongRow = fmt.Errorf("the row is over %d bytes long; look for a quote that is not closed", maxRowBytes)
	jsonStart  = regexp.MustCompile(`^\s*(\{|\[\s*[{\]])|\n\{\s*"\w`)
)

// readList gives each row of a list to add.
func readList(r io.Reader, log *slog.Logger, add func(row) error) error {
	decoded := transform.NewReader(bufio.NewReaderSize(r, sampleBytes), textunicode.BOMOverride(transform.Nop))
	text := bufio.NewReaderSize(&newlines{from: decoded}, sampleBytes)
	sample, err := text.Peek(sampleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	rows := 0
	count := func(r row) error {
		rows++
		return add(r)
	}
	switch {
	case bytes.IndexByte(sample, 0) >= 0:
		return errors.New("it is not text; unpack it, or save it as UTF-8 CSV or JSON Lines")
	case jsonStart.Match(sample):
		err = readJSON(&meter{from: text}, count)
	default:
		err = readCSV(&meter{from: text}, findSeparator(sample), &table{add: count, log: log})
	}
	if err == nil && rows == 0 {
		return errNoRows
	}
	return err
}

// newlines turns CR and CRLF into LF.
type newlines struct {
	from    io.Reader
	afterCR bool
}

func (r *newlines) Read(buf []byte) (int, error) {
	n, err := r.from.Read(buf)
	if !r.afterCR && bytes.IndexByte(buf[:n], '\r') < 0 {
		return n, err
	}
	kept := 0
	for _, c := range buf[:n] {
		skip := r.afterCR && c == '\n'
		if r.afterCR = c == '\r'; r.afterCR {
			c = '\n'
		}
		if !skip {
			buf[kept] = c
			kept++
		}
	}
	return kept, err
}

// meter lets a parser find its line, and stops it reading far past its row.
type meter struct {
	from     io.Reader
	read     int64
	mark     int64   // the offset last asked about
	lines    uint64  // that end before it
	newlines []int64 // the offsets of later line ends
}

func (m *meter) Read(buf []byte) (int, error) {
	if m.read-m.mark > maxRowBytes {
		return 0, errLongRow
	}
	n, err := m.from.Read(buf[:min(len(buf), sampleBytes)])
	for at := 0; ; at++ {
		i := bytes.IndexByte(buf[at:n], '\n')
		if i < 0 {
			break
		}
		at += i
		m.newlines = append(m.newlines, m.read+int64(at))
	}
	m.read += int64(n)
	return n, err
}

// lineAt returns the line of the byte at offset, which never goes down.
func (m *meter) lineAt(offset int64) uint64 {
	for m.mark = offset; len(m.newlines) > 0 && m.newlines[0] < offset; m.newlines = m.newlines[1:] {
		m.lines++
	}
	return m.lines + 1
}

// field is one of the two things that a row must have.
type field int

const (
	stateField field = iota
	payloadField
)

func (f field) String() string { return [...]string{"state_id", "payload"}[f] }

// fieldNames are the accepted column names and JSON keys, without case, spaces
// or punctuation. If a list has several, the lowest rank is the one meant.
var fieldNames = map[string]struct {
	field field
	rank  int
}{
	"stateid": {stateField, 1}, "stateidhex": {stateField, 1}, "spentstateid": {stateField, 1},
	"statehash": {stateField, 2}, "spentstate": {stateField, 2}, "state": {stateField, 3}, "id": {stateField, 4},
	"payloadhash": {payloadField, 1}, "payload": {payloadField, 2}, "payloadhex": {payloadField, 2},
}

// findFields returns where each field is among some names, or -1.
func findFields(names []string) (at [2]int, err error) {
	at = [2]int{-1, -1}
	var rank [2]int
	var tied [2]bool
	for i, name := range names {
		known, ok := fieldNames[strings.Map(func(r rune) rune {
			if !unicode.IsLetter(r) && !unicode.IsDigit(r) {
				return -1
			}
			return unicode.ToLower(r)
		}, name)]
		if f := known.field; ok && (at[f] < 0 || known.rank <= rank[f]) {
			at[f], rank[f], tied[f] = i, known.rank, known.rank == rank[f]
		}
	}
	for f, isTied := range tied {
		if isTied {
			return at, fmt.Errorf("%q appears twice; keep only the right one", names[at[f]])
		}
	}
	return at, nil
}

// trim removes the padding and quoting that people and spreadsheets add, as in
// ="00ab" and '00ab.
func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool {
		return unicode.IsSpace(r) || r == '"' || r == '\'' || r == '=' || r == '\ufeff' || r == '\u200b'
	})
}

// parseHash also takes PostgreSQL's \x prefix.
func parseHash(cell string) (proof.Hash, error) {
	return proof.ParseHash(strings.TrimPrefix(trim(cell), `\x`))
}

var scientific = regexp.MustCompile(`^[0-9]([.,][0-9]+)?[eE]\+[0-9]+$`)

func parseRow(line uint64, cells [2]string) (row, error) {
	var hashes [2]proof.Hash
	for f, cell := range cells {
		var err error
		if hashes[f], err = parseHash(cell); err == nil {
			continue
		}
		switch cell = trim(cell); {
		case cell == "":
			return row{}, lineError(line, "%v is missing; complete the row or remove it", field(f))
		case scientific.MatchString(cell):
			return row{}, lineError(line, "%v is %q: a spreadsheet made it a number; export the list again with this column as text", field(f), cell)
		default:
			return row{}, lineError(line, "%v must be 64 hex digits, but is %.80q (%d characters)", field(f), cell, len([]rune(cell)))
		}
	}
	return row{hashes[stateField], hashes[payloadField], line}, nil
}
