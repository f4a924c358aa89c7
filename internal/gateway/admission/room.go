package admission

import (
	"math"
	"time"
)

// Room is what a waiting room needs to know of the gateway behind it.
type Room struct {
	// Pace is how many turns to call in a second, just now.
	Pace float64
	// Usual is what that comes to over some seconds. It is never zero.
	Usual float64
	// Jammed is whether more packets have been coming than the link or the socket passes.
	Jammed bool
}

// line sets the pace for phones that can wait: the capacity, less what others use. As they lose
// nothing by waiting, it gives way before anyone else is refused, and remembers the pace at which it had to.
type line struct {
	Room
	called, others   average // requests that were admitted, with a turn and with none
	idle             int     // signs since a phone came for its turn
	ceiling          float64
	peak             float64 // of called, lately. Giving way lowers called itself, so cuts that followed it would feed on each other
	chokedFor        int     // signs for which the link or the socket has been full
	calm, pressedFor int     // signs since that was cut, and for which it has given way
}

const (
	// The line may have lineGrowth times the work that was lately done, as nothing yet shows what the shards can take.
	lineGrowth = 1.7
	// It would fill what is free of the window in lineFill. Others may then go othersRoom times beyond that.
	lineFill, othersRoom = 500 * time.Millisecond, 1.3
	// While it has phones, a queue at the shards counts lineCaution times. Terminals wait in that too.
	lineCaution = 2
	// lineShare of the work is the line's, however many others come.
	lineShare = 0.25
	// Giving way leaves lineCut of its pace. That rises by lineRise in the next round, by twice that in the one after, and so on.
	lineCut, lineRise = 0.85, 0.01
	// It rises only while lineUsed of it is used.
	lineUsed = 0.75
	// The peak of its pace fades over peakSigns.
	peakSigns = 20 * samples
	// Giving way for fewer than stallSigns cuts nothing.
	stallSigns = samples / 4
)

// notePackets takes whether the link or the socket is full, which is a jam once it has lasted longer than a burst of proofs.
func (l *line) notePackets(choked bool) {
	if l.chokedFor++; !choked {
		l.chokedFor = 0
	}
	l.Jammed = l.chokedFor >= samples/2
}

// observe takes the capacity, the work that was lately done in a second, the room in the window, and whether to give way.
func (l *line) observe(capacity, lately, free float64, pressed bool, interval time.Duration) {
	l.called.observe(interval, samples)
	l.others.observe(interval, samples)
	if !l.Jammed {
		l.peak *= 1 - 1.0/peakSigns
	}
	l.peak = max(l.peak, l.called.rate)
	l.idle, l.calm = l.idle+1, l.calm+1
	// A calm at a lower pace shows nothing of this one. Those who were called by HTTPS count among the others.
	if l.called.rate+l.others.rate > lineUsed*l.ceiling {
		l.ceiling *= 1 + lineRise*float64(l.calm)/samples/samples
	}
	least := lineShare * min(capacity, lately)
	if l.Jammed { // giving way lessens no knocks, and a share of the work that it leaves would shrink to nothing
		least = max(least, min(lineShare*min(capacity, l.peak), free/lineFill.Seconds()))
	}
	switch {
	case l.idle >= aftermathSigns:
		l.ceiling = math.Inf(1)
	case l.pressedFor == stallSigns && l.calm > samples: // those who were called a second ago are still coming
		l.ceiling, l.calm = max(lineCut*min(l.ceiling, l.peak), least), 0
	}
	spare := min(min(capacity, lineGrowth*lately)-l.others.rate, free/lineFill.Seconds(), l.ceiling)
	if l.pressedFor++; pressed {
		spare = 0
	} else {
		l.pressedFor = 0
	}
	l.Pace = max(spare, least)
	l.Usual += (l.Pace - l.Usual) / (5 * samples)
}
