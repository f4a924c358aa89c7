package turns

import "time"

const (
	// A second is judged so many later, when all who were told to come in it have had the time to.
	judgedAfter = 2
	// benefitOfDoubt counts as so many who came, so that a few who do not change little.
	benefitOfDoubt = 20
)

// attendance measures the share of phones that come when they were told to. It compares each second's
// appointments with those of them that were kept, so the share does not depend on how fast the line moves.
type attendance struct {
	// booked has the seconds that are yet to be judged.
	booked         map[uint32]*appointments
	expected, came float64
}

type appointments struct{ made, kept int }

func (a *attendance) expect(second uint32) {
	if a.booked[second] == nil {
		if a.booked == nil {
			a.booked = map[uint32]*appointments{}
		}
		a.booked[second] = new(appointments)
	}
	a.booked[second].made++
}

// keep reports whether that second is yet to be judged.
func (a *attendance) keep(second uint32) bool {
	b := a.booked[second]
	if b != nil {
		b.kept++
	}
	return b != nil
}

// judge is called once a second. A second in which few were due changes little, as
// the gaps of those who did not come stay in the line until it has moved past them.
func (a *attendance) judge(now time.Time, lineIsEmpty bool) {
	if lineIsEmpty {
		a.expected, a.came = a.expected/2, a.came/2
	}
	var made, kept float64
	for second, b := range a.booked {
		if second+judgedAfter <= secondOf(now) {
			made, kept = made+float64(b.made), kept+float64(min(b.kept, b.made))
			delete(a.booked, second)
		}
	}
	weight := 1 - min(made/(a.expected+1), 1)/2
	a.expected, a.came = a.expected*weight+made, a.came*weight+kept
}

func (a *attendance) share() float64 {
	return (a.came + benefitOfDoubt) / (a.expected + benefitOfDoubt)
}
