package genesis

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/proof"
)

// ImportOptions tune Import. The zero value is fine.
type ImportOptions struct {
	// Progress, if set, is told how many of the list's bytes have been read.
	// The total is zero for a pipe.
	Progress func(read, total int64)
	// Context, if set, can cancel the import.
	Context context.Context
	// TrustStateIDs takes a state ID that has no owner and source beside it, which lets
	// a list be imported without its owners' keys. It is off because an older system's own
	// hash of a state looks just the same, and would leave that state unspent. Turn it on
	// for IDs that were derived as proof.Owner.StateID does. See journal/strict-import.md.
	TrustStateIDs bool
	// Expect, if set, must hold of the list.
	Expect *Expectation
	// SortLeaves is how many rows are sorted in memory at once, at 72 bytes
	// each. Default 2,097,152.
	SortLeaves int
}

// LineError is a fault in a list.
type LineError struct {
	Line    uint64
	Problem string
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Problem) }

func lineError(line uint64, format string, args ...any) error {
	return &LineError{line, fmt.Sprintf(format, args...)}
}

// row is one spent state, and where it was listed.
type row struct {
	id, payload proof.Hash
	line        uint64
}

// Import reads a list of spent states, in CSV or JSON Lines, writes them to a
// share file of all subtrees, and returns how many there are. Exact repeats
// count once. A bad row, or a state with two payloads, is a *LineError.
//
// A row left out would let its state be spent again, so nothing that might be
// one is skipped. A list too large for memory is sorted in a temporary file
// beside the share.
func Import(listPath, sharePath string, options ImportOptions) (leaves uint64, err error) {
	list, err := os.Open(listPath)
	if err != nil {
		return 0, err
	}
	defer list.Close()
	info, err := list.Stat()
	if err != nil {
		return 0, err
	}
	rows := sorter{dir: filepath.Dir(sharePath), limit: cmp.Or(options.SortLeaves, 1<<21)}
	defer rows.close()
	ctx := cmp.Or(options.Context, context.Background())
	var text io.Reader = &progressReader{ctx, list, 0, info.Size(), options.Progress}
	if filepath.Ext(listPath) == ".gz" { // through a pipe, a cut at the end of a row would go unseen
		text, err = gzip.NewReader(text)
	}
	var expectedAt uint64 // the expected spend's line
	parser := &rowParser{trustStateIDs: options.TrustStateIDs, add: func(r row) error {
		if options.Expect != nil && r.id == options.Expect.Spend.ID {
			expectedAt = r.line
		}
		return rows.add(r)
	}}
	if err == nil {
		err = readList(text, parser)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the file is cut short")
	}
	if err == nil {
		distinct := func(add func(*proof.Leaf) error) error { return rows.distinct(ctx, add) }
		produce := distinct
		if options.Expect != nil {
			produce = func(add func(*proof.Leaf) error) error {
				return cmp.Or(options.Expect.check(distinct, add), checkIsLast(expectedAt, parser.lastMovable))
			}
		}
		leaves, err = writeShare(sharePath, 0, 255, produce)
	}
	if err != nil {
		return 0, fmt.Errorf("importing %s: %w", listPath, err)
	}
	return leaves, nil
}

// distinct yields each state once, in ID order.
func (s *sorter) distinct(ctx context.Context, add func(*proof.Leaf) error) error {
	var first row
	var leaf proof.Leaf
	return s.each(func(r *row) error {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case first.line == 0 || r.id != first.id:
			first, leaf = *r, proof.Leaf{ID: r.id, Payload: r.payload}
			return add(&leaf)
		case r.payload != first.payload:
			return lineError(r.line, "state %v has payload %v, but on line %d it has %v; a state is spent only once, so remove the wrong row",
				r.id, r.payload, first.line, first.payload)
		}
		return nil
	})
}

type progressReader struct {
	ctx         context.Context
	from        io.Reader
	read, total int64
	report      func(read, total int64)
}

func (p *progressReader) Read(buf []byte) (int, error) {
	if err := p.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := p.from.Read(buf)
	p.read += int64(n)
	if p.report != nil {
		p.report(p.read, p.total)
	}
	return n, err
}
