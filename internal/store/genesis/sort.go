package genesis

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// sorter orders rows by ID, then line. Beyond its limit it spills sorted runs to
// a temporary file, as checksummed records, and merges them at the end.
type sorter struct {
	dir   string
	limit int
	rows  []row
	spill *os.File
	runs  []*spilledRun
	size  int64
}

const (
	rowSize    = pairSize + 8
	recordRows = 512
)

func compareRows(a, b *row) int {
	if c := cmp.Compare(binary.BigEndian.Uint64(a.id[:]), binary.BigEndian.Uint64(b.id[:])); c != 0 {
		return c
	}
	return cmp.Or(bytes.Compare(a.id[:], b.id[:]), cmp.Compare(a.line, b.line))
}

func (s *sorter) add(r row) error {
	s.rows = append(s.rows, r)
	if len(s.rows) < s.limit {
		return nil
	}
	return s.spillRows()
}

func (s *sorter) sort() {
	slices.SortFunc(s.rows, func(a, b row) int { return compareRows(&a, &b) })
}

func (s *sorter) spillRows() (err error) {
	if s.spill == nil {
		s.spill, err = os.CreateTemp(s.dir, "import-*"+disk.TempSuffix)
		if err != nil {
			return err
		}
		// With no name, it is gone however the process ends.
		if err := os.Remove(s.spill.Name()); err != nil {
			return err
		}
	}
	s.sort()
	out, start := bufio.NewWriterSize(s.spill, 1<<20), s.size
	var payload, record []byte
	for rows := range slices.Chunk(s.rows, recordRows) {
		payload = payload[:0]
		for i := range rows {
			payload = append(append(payload, rows[i].id[:]...), rows[i].payload[:]...)
			payload = binary.BigEndian.AppendUint64(payload, rows[i].line)
		}
		record = disk.AppendRecord(record[:0], payload)
		if _, err := out.Write(record); err != nil {
			return err
		}
		s.size += int64(len(record))
	}
	s.runs, s.rows = append(s.runs, &spilledRun{offset: start, end: s.size}), s.rows[:0]
	return out.Flush()
}

// each visits the rows in order.
func (s *sorter) each(visit func(*row) error) error {
	if s.spill != nil {
		if err := s.spillRows(); err != nil {
			return err
		}
		s.rows = nil
		return s.merge(visit)
	}
	s.sort()
	for i := range s.rows {
		if err := visit(&s.rows[i]); err != nil {
			return err
		}
	}
	return nil
}

func (s *sorter) merge(visit func(*row) error) error {
	var runs runHeap
	for _, run := range s.runs {
		if more, err := run.advance(s.spill); err != nil {
			return err
		} else if more {
			heap.Push(&runs, run)
		}
	}
	for len(runs) > 0 {
		if err := visit(&runs[0].row); err != nil {
			return err
		}
		if more, err := runs[0].advance(s.spill); err != nil {
			return err
		} else if more {
			heap.Fix(&runs, 0)
		} else {
			heap.Pop(&runs)
		}
	}
	return nil
}

// close releases the temporary file, whose contents no longer matter.
func (s *sorter) close() {
	if s.spill != nil {
		_ = s.spill.Close()
	}
}

type spilledRun struct {
	row         row
	unread      []byte
	offset, end int64
}

func (r *spilledRun) advance(file io.ReaderAt) (more bool, err error) {
	if len(r.unread) == 0 {
		if r.offset == r.end {
			return false, nil
		}
		r.unread, err = disk.ReadRecordAt(file, r.offset, recordRows*rowSize)
		if err != nil {
			return false, fmt.Errorf("reading back sorted rows: %w", err)
		}
		r.offset += int64(disk.RecordHeader + len(r.unread))
	}
	r.row = row{proof.Hash(r.unread), proof.Hash(r.unread[pairSize/2:]), binary.BigEndian.Uint64(r.unread[pairSize:])}
	r.unread = r.unread[rowSize:]
	return true, nil
}

type runHeap []*spilledRun

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return compareRows(&h[i].row, &h[j].row) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(x any)        { *h = append(*h, x.(*spilledRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
