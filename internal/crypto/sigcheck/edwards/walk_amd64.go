//go:build !purego

package edwards

// summer does a multiscalar's work on the curve.
type summer interface {
	// setRows gives the table that terms refer to. It must not change until the last sum is taken.
	setRows(rows []row)
	// total sets lane 0 of out to the sum of m's terms.
	total(out *point, m *multiscalar)
}

func newSummer() summer {
	if IFMA {
		return &walker[point]{curve: new(integerCurve)}
	}
	return &walker[floatPoint]{curve: newFloatCurve()}
}

// curve is one way to hold points. P is a point in each lane.
type curve[P any] interface {
	setRows(rows []row)
	clear(p *P) // to the identity
	addRows(p *P, at, next *picks)
	add(p, q *P)
	double(p *P, times int)
	moveLane(p *P, to int, q *P, from int)
	export(out *point, p *P)
}

// integerCurve is the curve as the rest of the package has it.
type integerCurve struct{ rows []row }

func (c *integerCurve) setRows(rows []row)                { c.rows = rows }
func (*integerCurve) clear(p *point)                      { *p = identity }
func (c *integerCurve) addRows(p *point, at, next *picks) { addRows(p, &c.rows[0], at, next) }
func (*integerCurve) add(p, q *point)                     { addPoints(p, p, q) }
func (*integerCurve) double(p *point, times int)          { double(p, times) }
func (*integerCurve) export(out, p *point)                { *out = *p }

func (*integerCurve) moveLane(p *point, to int, q *point, from int) {
	if to == from {
		copyPointLane(p, q, to)
	} else {
		p.moveLane(to, q, from)
	}
}

// walker is the summer for one curve. Its vectors come first, so that they are aligned.
type walker[P any] struct {
	saved         [maxDigit]P // lane l of saved[m-1] sums lane l's points of digit m or more
	running       P
	low, high, in P        // results for each chunk of the two halves; a chunk on its way into the total
	at            [2]picks // this step's and the next's, by turns
	curve[P]
}

func (w *walker[P]) total(out *point, m *multiscalar) {
	w.sumChunks(&w.high, m, &m.highTerms)
	w.sumChunks(&w.low, m, &m.lowTerms)

	// Horner's rule over the sixteen chunks is serial, and fills only one lane.
	sum := &w.running
	w.clear(&w.in)
	w.clear(sum)
	w.moveLane(sum, 0, &w.high, lanes-1)
	for chunk := 2*lanes - 2; chunk >= 0; chunk-- {
		half := &w.low
		if chunk >= lanes {
			half = &w.high
		}
		w.moveLane(&w.in, 0, half, chunk%lanes)
		w.double(sum, chunkBits)
		w.add(sum, &w.in)
	}
	w.export(out, sum)
}

// sumChunks sets each lane of out to the sum of the points times that lane's chunks.
func (w *walker[P]) sumChunks(out *P, m *multiscalar, t *terms) {
	windows := wideWindows
	if t.count < wideFrom {
		windows = narrowWindows
	}
	w.clear(out)
	for i, window := range windows {
		if i > 0 {
			w.double(out, int(window.width))
		}
		w.walk(m, m.sort(t, window))
		for digit := range 1 << (window.width - 1) {
			w.add(out, &w.saved[digit])
		}
	}
}

// walk adds up the sorted points, saving copies on the way.
func (w *walker[P]) walk(m *multiscalar, steps int) {
	w.clear(&w.running)
	m.pick(&w.at[0], 0)
	for step := 0; ; step++ {
		for save := m.firstSave[step]; save != 0; save = m.nextSave[save] {
			lane := int(save % lanes)
			w.moveLane(&w.saved[save/lanes-1], lane, &w.running, lane)
		}
		if step == steps {
			return
		}
		m.pick(&w.at[^step&1], step+1)
		w.addRows(&w.running, &w.at[step&1], &w.at[^step&1])
	}
}
