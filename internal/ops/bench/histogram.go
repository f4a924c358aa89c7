package bench

import (
	"encoding/json"
	"fmt"
	"iter"
	"math/bits"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/sys/exactjson"
)

// A histogram counts in ticks. Each row of cells covers twice the span of the
// row before, so a cell is one tick wide or at most 0.4% of its value.
const (
	tick     = 20 * time.Microsecond
	rowBits  = 8
	rowCells = 1 << rowBits
	rows     = 20 // 45 minutes; longer waits share the last cell
)

// Histogram counts durations. It takes no lock, because a round's answers
// arrive together on every core, and two of them add up exactly.
type Histogram struct {
	rows    [rows]atomic.Pointer[[rowCells]atomic.Uint64] // made when first used
	longest atomic.Int64
}

func cellOf(d time.Duration) int {
	ticks := uint64(max(d, 0) / tick)
	shift := max(bits.Len64(ticks)-rowBits-1, 0)
	return min(shift*rowCells+int(ticks>>shift), rows*rowCells-1)
}

// upperEdge returns a bound on the durations in a cell.
func upperEdge(cell int) time.Duration {
	if cell == rows*rowCells-1 {
		return never
	}
	shift := max(cell/rowCells-1, 0)
	return time.Duration(cell-shift*rowCells+1) << shift * tick
}

func (h *Histogram) record(d time.Duration) {
	h.addCell(cellOf(d), 1)
	raise(&h.longest, int64(d))
}

func raise(value *atomic.Int64, to int64) {
	for old := value.Load(); to > old && !value.CompareAndSwap(old, to); {
		old = value.Load()
	}
}

func (h *Histogram) addCell(cell int, count uint64) {
	row := &h.rows[cell/rowCells]
	if row.Load() == nil {
		row.CompareAndSwap(nil, new([rowCells]atomic.Uint64))
	}
	row.Load()[cell%rowCells].Add(count)
}

func (h *Histogram) add(other *Histogram) {
	for cell, count := range other.cells() {
		h.addCell(cell, count)
	}
	raise(&h.longest, other.longest.Load())
}

// cells yields the cells in use and their counts, shortest first.
func (h *Histogram) cells() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for r := range h.rows {
			row := h.rows[r].Load()
			for c := 0; row != nil && c < rowCells; c++ {
				if count := row[c].Load(); count > 0 && !yield(r*rowCells+c, count) {
					return
				}
			}
		}
	}
}

func (h *Histogram) count() (total uint64) {
	for _, count := range h.cells() {
		total += count
	}
	return total
}

// percentile returns, in milliseconds and never rounded down, the wait that
// percent of all requests were within. Those that the histogram lacks wait for
// ever. It is nil if the percentile falls on one of them, or there are none at all.
func (h *Histogram) percentile(percent, all uint64) *float64 {
	rank, seen := (all*percent+99)/100, uint64(0)
	for cell, count := range h.cells() {
		seen += count
		if seen >= rank {
			wait := min(upperEdge(cell), time.Duration(h.longest.Load()))
			return new(float64((wait+10*time.Microsecond-1)/(10*time.Microsecond)) / 100)
		}
	}
	return nil
}

type histogramJSON struct {
	Longest int64       `json:"longest_ns"`
	Cells   []cellCount `json:"cells"` // cell and count
}

// MarshalJSON writes the cells in use.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	out := histogramJSON{Longest: h.longest.Load()}
	for cell, count := range h.cells() {
		out.Cells = append(out.Cells, cellCount{uint64(cell), count})
	}
	return json.Marshal(out)
}

// cellCount is a cell's number and its count.
type cellCount [2]uint64

func (c *cellCount) UnmarshalJSON(data []byte) error {
	return exactjson.List(data, c[:], "the numbers of a histogram's cell")
}

// UnmarshalJSON reads what MarshalJSON writes.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var in histogramJSON
	if err := json.Unmarshal(data, &in); err != nil {
		return err
	}
	for _, pair := range in.Cells {
		if pair[0] >= rows*rowCells {
			return fmt.Errorf("a histogram has no cell %d", pair[0])
		}
		h.addCell(int(pair[0]), pair[1])
	}
	h.longest.Store(in.Longest)
	return nil
}
