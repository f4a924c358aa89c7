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

// terms holds 128 bits of each multiplier, and the row of the point that it multiplies. It is
// laid out by lane, so that sorting one lane stays within the first-level cache.
type terms struct {
	chunks [lanes][maxTerms + skew]uint32
	rows   [maxTerms]uint16
	count  int
}

// skew keeps the lanes' arrays out of each other's cache sets.
const skew = 31

func (t *terms) add(row uint32, c *chunks) {
	i := t.count
	t.rows[i], t.count = uint16(row), i+1
	t.chunks[0][i], t.chunks[1][i], t.chunks[2][i], t.chunks[3][i] = c[0], c[1], c[2], c[3]
	t.chunks[4][i], t.chunks[5][i], t.chunks[6][i], t.chunks[7][i] = c[4], c[5], c[6], c[7]
}

// multiscalar holds the terms of a sum, and plans the walks that a summer takes over them.
type multiscalar struct {
	order [lanes][maxTerms + skew]uint16 // the row that each lane adds at each step
	// The copies to save before each step are a linked list. Copy number
	// lanes*m + l is lane l's for digit m, and 0 ends a list.
	firstSave [maxTerms + 1]uint16
	nextSave  [lanes * (maxDigit + 1)]uint16

	lowTerms, highTerms terms
}

func (m *multiscalar) reset() { m.lowTerms.count, m.highTerms.count = 0, 0 }

// addShort adds z times the point at row.
func (m *multiscalar) addShort(row uint32, z *coefficient) {
	var c chunks
	c.set(0, z[0], z[1])
	m.lowTerms.add(row, &c)
}

// addWide adds w mod L times the point at row, give or take its torsion.
func (m *multiscalar) addWide(row uint32, w *wide) {
	var s scalar
	var low, high chunks
	s.reduce(w)
	s.split(&low, &high)
	m.lowTerms.add(row, &low)
	m.highTerms.add(row, &high)
}

// sort plans a walk by a counting sort in each lane, and returns its length.
func (m *multiscalar) sort(t *terms, w window) (steps int) {
	keys := digitKeys{offset: w.offset, mask: 2<<w.width - 1}
	for bits := range keys.mask + 1 {
		keys.byBits[bits] = uint16(signedRow(w.digit(bits << w.offset)))
	}
	clear(m.firstSave[:t.count+1])
	for lane := range lanes {
		var places [2 * maxDigit]uint16
		keys.count(&places, t.chunks[lane][:t.count])
		var end uint16
		for size := 1 << (w.width - 1); size > 0; size-- {
			places[size], end = end, end+places[size]
			save := uint16(lanes*size + lane)
			m.firstSave[end], m.nextSave[save] = save, m.firstSave[end]
		}
		places[0] = end // a lane may add these, but only after its last copy
		steps = max(steps, int(end))
		keys.scatter(m.order[lane][:], &places, t.chunks[lane][:t.count], t.rows[:])
	}
	return steps
}

// digitKeys gives one window's digits their keys: twice the size, plus one if it is negative.
type digitKeys struct {
	byBits [4 * maxDigit]uint16
	offset uint
	mask   uint32
}

// count adds up how many digits have each size.
func (k *digitKeys) count(counts *[2 * maxDigit]uint16, chunks []uint32) {
	offset, mask := k.offset&31, k.mask%uint32(len(k.byBits))
	for _, chunk := range chunks {
		counts[uint8(k.byBits[chunk>>offset&mask]>>1)]++
	}
}

// scatter puts each row, or its negative, at the next place for its digit's size.
func (k *digitKeys) scatter(order []uint16, places *[2 * maxDigit]uint16, chunks []uint32, rows []uint16) {
	offset, mask := k.offset&31, k.mask%uint32(len(k.byBits))
	rows = rows[:len(chunks)]
	for i, chunk := range chunks {
		key := k.byBits[chunk>>offset&mask]
		place := places[uint8(key>>1)]
		places[uint8(key>>1)], order[place] = place+1, rows[i]^key&1
	}
}

func (m *multiscalar) pick(p *picks, step int) {
	o := &m.order
	p[0], p[1], p[2], p[3] = uint32(o[0][step]), uint32(o[1][step]), uint32(o[2][step]), uint32(o[3][step])
	p[4], p[5], p[6], p[7] = uint32(o[4][step]), uint32(o[5][step]), uint32(o[6][step]), uint32(o[7][step])
}
