package genesis

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// sampleBytes is how far into a list its header may be.
	sampleBytes = 64 << 10
	// maxRowBytes bounds a row, so an unclosed quote cannot fill memory.
	maxRowBytes = 1 << 20
)

var (
	errNoRows  = errors.New("it lists no spent states; leave out --import to start with none")
	errLongRow = fmt.Errorf("the row is over %d bytes long; look for a quote that is not closed", maxRowBytes)
	// A later line that opens an object counts too, so that text above JSON is
	// refused as bad JSON, and not as CSV with no header.
	jsonStart = regexp.MustCompile(`^\s*(\{|\[\s*[{\[\]])|\n\{\s*"\w`)
)

// readList has a parser take each row of a list.
func readList(r io.Reader, rows *rowParser) error {
	decoded := transform.NewReader(bufio.NewReaderSize(r, sampleBytes), unicode.BOMOverride(transform.Nop))
	text := bufio.NewReaderSize(&newlines{from: decoded}, sampleBytes)
	sample, err := text.Peek(sampleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	read := readCSV
	if jsonStart.Match(sample) {
		read = readJSON
	}
	if err := read(text, rows); err != nil {
		return err
	}
	if rows.count == 0 {
		return errNoRows
	}
	return nil
}

// newlines turns CR and CRLF into LF. The CSV library does not end a row at CR.
type newlines struct {
	from    io.Reader
	afterCR bool
}

func (r *newlines) Read(buf []byte) (int, error) {
	n, err := r.from.Read(buf)
	if !r.afterCR && bytes.IndexByte(buf[:n], '\r') < 0 {
		return n, err
	}
	kept := buf[:0]
	for _, c := range buf[:n] {
		if c == '\r' {
			kept = append(kept, '\n')
		} else if c != '\n' || !r.afterCR {
			kept = append(kept, c)
		}
		r.afterCR = c == '\r'
	}
	return len(kept), err
}

// meter lets a parser find its line, and stops it reading far past its row.
type meter struct {
	from  io.Reader
	mark  int64        // an offset that the parser has reached
	line  uint64       // the line of the mark
	ahead bytes.Buffer // what has been read past the mark
	last  byte         // the last that was read
}

func (m *meter) Read(buf []byte) (int, error) {
	if m.ahead.Len() > maxRowBytes {
		return 0, errLongRow
	}
	n, err := m.from.Read(buf[:min(len(buf), sampleBytes)])
	m.ahead.Write(buf[:n])
	if n > 0 {
		m.last = buf[n-1]
	}
	return n, err
}

// advance moves the mark on to offset, and returns its line.
func (m *meter) advance(offset int64) uint64 {
	passed := m.ahead.Next(int(offset - m.mark))
	m.mark = offset
	m.line += uint64(bytes.Count(passed, []byte("\n")))
	return m.line
}
