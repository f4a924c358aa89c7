//go:build !purego

package edwards

// A sum of multiples of points is taken by Pippenger's method, with a different
// digit of the multipliers in each lane, so that lanes never share a bucket.
//
// Each lane sorts the points by the size of its digit, largest first, and adds
// them all to one running sum. Having passed every digit of size m or more, it
// saves a copy. A point with digit m is in m of those copies, so their total is
// the lane's result. That takes one addition a bucket, where keeping the buckets
// apart takes two, and the running sum never leaves the first-level cache.

const (
	maxTerms = 2*MaxBatch + 1 // each R, each key, and the base point
	maxDigit = 128
)

// Windows are listed from the top of a chunk down. Narrow ones mean more passes
// over the terms, and fewer buckets.
var (
	wideWindows   = []window{{8, 8}, {0, 8}}
	narrowWindows = []window{{10, 6}, {5, 5}, {0, 5}}
)

// wideFrom is the number of terms from which wide windows are cheaper.
const wideFrom = 320

// term is 128 bits of a multiplier, and the row of the point that it multiplies.
type term struct {
	chunks chunks
	row    uint32
}

// multiscalar holds the terms of a sum, and the space to compute it.
type multiscalar struct {
	saved         [maxDigit]point // lane l of saved[m-1] sums lane l's points of digit m or more
	running       point
	low, high, in point // results for each chunk of the two halves; a chunk on its way into the total

	order [maxTerms + 1]picks // the rows that each step adds
	// The copies to save before each step are a linked list. Copy number
	// lanes*m + l is lane l's for digit m, and 0 ends a list.
	firstSave [maxTerms + 1]uint16
	nextSave  [lanes * (maxDigit + 1)]uint16

	lowTerms    [maxTerms]term
	highTerms   [MaxBatch + 1]term
	lows, highs int
}

func (m *multiscalar) reset() { m.lows, m.highs = 0, 0 }

// addShort adds z times the point at row.
func (m *multiscalar) addShort(row uint32, z *coefficient) {
	t := &m.lowTerms[m.lows]
	t.row = row
	t.chunks.set(0, z[0], z[1])
	m.lows++
}

// addWide adds w mod L times the point at row, give or take its torsion.
func (m *multiscalar) addWide(row uint32, w *wide) {
	var s scalar
	s.reduce(w)
	low, high := &m.lowTerms[m.lows], &m.highTerms[m.highs]
	low.row, high.row = row, row
	s.split(&low.chunks, &high.chunks)
	m.lows++
	m.highs++
}

// total sets lane 0 of out to the sum of the terms.
func (m *multiscalar) total(out *point, rows []row) {
	m.sumChunks(&m.high, rows, m.highTerms[:m.highs])
	m.sumChunks(&m.low, rows, m.lowTerms[:m.lows])

	// Horner's rule over the sixteen chunks is serial, and fills only one lane.
	m.in = identity
	*out = identity
	out.moveLane(0, &m.high, lanes-1)
	for chunk := 2*lanes - 2; chunk >= 0; chunk-- {
		half := &m.low
		if chunk >= lanes {
			half = &m.high
		}
		m.in.moveLane(0, half, chunk%lanes)
		double(out, chunkBits)
		addPoints(out, out, &m.in)
	}
}

// sumChunks sets each lane of out to the sum of the points times that lane's chunks.
func (m *multiscalar) sumChunks(out *point, rows []row, terms []term) {
	windows := wideWindows
	if len(terms) < wideFrom {
		windows = narrowWindows
	}
	*out = identity
	for i, w := range windows {
		if i > 0 {
			double(out, int(w.width))
		}
		m.walk(rows, m.sort(terms, w))
		for digit := range 1 << (w.width - 1) {
			addPoints(out, out, &m.saved[digit])
		}
	}
}

// sort plans a walk by a counting sort in each lane, and returns its length.
func (m *multiscalar) sort(terms []term, w window) (steps int) {
	// A digit's key is twice its size, plus one if it is negative.
	var keys [4 * maxDigit]uint16
	mask := uint32(2<<w.width - 1)
	for bits := range mask + 1 {
		keys[bits] = uint16(signedRow(w.digit(bits << w.offset)))
	}
	offset := w.offset & 31
	mask &= uint32(len(keys) - 1)

	var places [2 * maxDigit][lanes]uint16
	for i := range terms {
		for lane, chunk := range &terms[i].chunks {
			places[uint8(keys[chunk>>offset&mask]>>1)][lane]++
		}
	}
	clear(m.firstSave[:len(terms)+1])
	for lane := range lanes {
		var end uint16
		for size := 1 << (w.width - 1); size > 0; size-- {
			places[size][lane], end = end, end+places[size][lane]
			save := uint16(lanes*size + lane)
			m.firstSave[end], m.nextSave[save] = save, m.firstSave[end]
		}
		places[0][lane] = end // a lane may add these, but only after its last copy
		steps = max(steps, int(end))
	}
	for i := range terms {
		row := terms[i].row
		for lane, chunk := range &terms[i].chunks {
			key := keys[chunk>>offset&mask]
			place := &places[uint8(key>>1)][lane]
			m.order[*place][lane] = row ^ uint32(key&1)
			*place++
		}
	}
	return steps
}

// walk adds up the sorted points, saving copies on the way.
func (m *multiscalar) walk(rows []row, steps int) {
	m.running = identity
	for step := 0; ; step++ {
		for save := m.firstSave[step]; save != 0; save = m.nextSave[save] {
			copyPointLane(&m.saved[save/lanes-1], &m.running, int(save%lanes))
		}
		if step == steps {
			return
		}
		addRows(&m.running, &rows[0], &m.order[step], &m.order[step+1])
	}
}
