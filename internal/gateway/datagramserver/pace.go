package datagramserver

import (
	"math"
	"slices"
	"time"
)

const (
	// firstPace is the proofs a second that a link is taken to carry until it shows otherwise.
	// It is low because a link with little to spare may never work off one burst: late replies draw more requests.
	firstPace = 500
	// A good second raises the pace by speedUp. A bad one lowers it by slowDown, and a very bad one as far as it goes.
	speedUp, slowDown = 1.07, 0.85
	// A good second raises it by startUp instead until one has been bad, and later below half the pace of that one.
	// It does so too beyond disproved times that pace, which shows that the loss had another cause.
	startUp, disproved = 1.6, 1.25
	// A second with fewer proofs than this says too little of the link.
	minJudged = 200
	// quickEnough is a time for a second's proofs that is not worth shortening.
	quickEnough = 50 * time.Millisecond
	// lossesKept is how many seconds the link's usual loss is judged by.
	lossesKept = 30
	// worstRadio is the most loss that is ever taken as usual.
	worstRadio = 0.15
)

// pace finds how many proofs a second the link carries beside all else. The system does not
// say when a queue further on overflows, but the phones do: they ask again for what they miss.
// Radio links lose some at any pace, so only a loss well above the least of late counts.
// Whoever asks again on purpose can only slow the pace, and the outbox bounds what that costs.
type pace struct {
	proofs float64 // a second
	failed float64 // the pace at which the latest run of bad seconds began, or zero
	bad    bool    // the last second was

	sent, askedAgain int       // in the second that is running
	losses           []float64 // the share asked for again, in each of the last seconds that were judged
}

// gap is the time between two proofs.
func (p *pace) gap() time.Duration { return time.Duration(float64(time.Second) / p.proofs) }

// nextSecond sets the pace by the second that has ended.
func (p *pace) nextSecond() {
	sent := float64(p.sent)
	useful := sent / quickEnough.Seconds()
	excess := p.excessLoss()
	if excess > 0 && !p.bad {
		p.failed = p.proofs
	}
	p.bad = excess > 0
	switch {
	case excess > worstRadio:
		p.proofs = firstPace
	case excess > 0:
		p.proofs = min(p.proofs, useful) * slowDown
	case p.proofs < useful && (p.proofs < p.failed/2 || p.proofs > p.failed*disproved):
		p.proofs = min(p.proofs*startUp, useful)
	case p.proofs < useful:
		p.proofs *= speedUp
	}
	p.proofs = max(p.proofs, sent/mostOfARound, firstPace) // the outbox would not keep to a lower one
	p.sent, p.askedAgain = 0, 0
}

// excessLoss records the second's loss, and returns how far it is beyond what radio links and chance explain.
func (p *pace) excessLoss() float64 {
	if p.sent < minJudged {
		return 0
	}
	loss := float64(p.askedAgain) / float64(p.sent)
	p.losses = append(p.losses[max(len(p.losses)+1-lossesKept, 0):], loss)
	return loss - 1.5*min(slices.Min(p.losses), worstRadio) - 1.5/math.Sqrt(float64(p.sent))
}
