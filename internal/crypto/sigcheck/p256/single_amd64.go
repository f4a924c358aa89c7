//go:build !purego

package p256

import "sync"

// The widths of digits. A key's table is made for one use, and G's only once.
const (
	keyWidth       = 4
	generatorWidth = 8
)

// multiples is a table of small multiples of each lane's point P. Its middle entry
// is infinity, and the one i places after that is [i]P.
type multiples [][lanes]row

// fill uses sum as scratch space.
func (m multiples) fill(p, sum *point) {
	middle := len(m) / 2
	*sum = infinity
	scatter(eachOf(&m[middle]), sum)
	for i := 1; i <= middle; i++ {
		addPoints(sum, sum, p)
		scatter(eachOf(&m[middle+i]), sum)
		sub(&sum.y, &zero, &sum.y)
		scatter(eachOf(&m[middle-i]), sum)
		sub(&sum.y, &zero, &sum.y)
	}
}

// pick sets each lane of out to its point times its multiplier's digit at a bit.
func (m multiples) pick(out *point, multipliers *[lanes]multiplier, bit, width int) {
	var rows [lanes]*row
	for lane := range rows {
		var digit [1]int
		multipliers[lane].digits(digit[:], bit, width)
		rows[lane] = &m[len(m)/2+digit[0]][lane]
	}
	gather(out, &rows)
}

var generatorMultiples = sync.OnceValue(func() multiples {
	m := make(multiples, 1<<generatorWidth+1)
	m.fill(&point{constant(params.Gx), constant(params.Gy), one}, new(point))
	return m
})

// singles checks equations on their own, one in each lane.
type singles struct {
	ofKey                    [1<<keyWidth + 1][lanes]row
	key, minusR, sum, picked point
}

// check gives verdicts on one to eight equations. Spare lanes repeat the last.
func (c *singles) check(points []affine, equations []equation, valid []bool) {
	var u1, u2 [lanes]multiplier
	c.key.z, c.minusR.z = one, one
	for lane := range lanes {
		e := &equations[min(lane, len(equations)-1)]
		u1[lane], u2[lane] = newMultiplier(e.u1), newMultiplier(e.u2)
		c.key.x.setLane(lane, points[e.key].x)
		c.key.y.setLane(lane, points[e.key].y)
		c.minusR.x.setLane(lane, points[e.r].x)
		c.minusR.y.setLane(lane, points[e.r].minusY)
	}
	ofKey, ofGenerator := multiples(c.ofKey[:]), generatorMultiples()
	ofKey.fill(&c.key, &c.sum)

	c.sum = infinity
	for bit := topStep(keyWidth); bit >= 0; bit -= keyWidth {
		c.sum.double(keyWidth)
		ofKey.pick(&c.picked, &u2, bit, keyWidth)
		addPoints(&c.sum, &c.sum, &c.picked)
		if bit%generatorWidth == 0 {
			ofGenerator.pick(&c.picked, &u1, bit, generatorWidth)
			addPoints(&c.sum, &c.sum, &c.picked)
		}
	}
	addPoints(&c.sum, &c.sum, &c.minusR)

	passed := c.sum.atInfinity()
	for lane := range equations {
		valid[equations[lane].index] = passed>>lane&1 == 1
	}
}
