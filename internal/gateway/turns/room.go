// Package turns is a gateway's waiting room. A phone that can wait knocks before it sends its spend,
// and is told to come in, or is given a numbered ticket and a time to come back. docs/reference/datagram.md has the protocol.
//
// The line (line.go) is two counters: the last number given out, and the head, up to which numbers are called. The head moves
// at the pace that the gateway has room for, and faster by the share of holders who do not come (attendance.go).
// Room that the called leave unused goes to whoever knocks. So a wrong estimate costs order, and never throughput.
//
// The invariants:
//
//   - Nothing is kept for a phone while it waits. Its ticket holds its place (ticket.go).
//   - Phones are told to come in at most lookAhead faster than the pace, once those who will not come are allowed for.
//   - A turn gets at most maxSpends spends in ahead of others, however often its tickets are shown.
//   - All turns together get spends in at most entryRoom times as fast as the pace, however many have been hoarded.
//   - After a jam, holders come back far slower than knocks have been seen to get through (calendar.go).
//   - A ticket outlives a restart. The line is rebuilt from those that are shown.
package turns

import (
	"math/rand/v2"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/meters"
)

const (
	// lookAhead is how long before its time a phone may be told to come in, which saves it a knock.
	// Holders come back half of that early, so some are always at hand.
	lookAhead = time.Second
	// Room that has lain unused for spareAfter goes to anyone, and is saved up for twice that.
	spareAfter = 250 * time.Millisecond
	// In case the line has become quicker, a holder comes back with one part in earlyBy of its wait
	// still to go. It stays away for at most longestAway, or a quarter of a wait that is far longer.
	earlyBy, longestAway = 8, time.Minute
	// A young line's pace may yet grow tenfold, so its holders stay away for only firstAway more than its age.
	firstAway = 2 * time.Second
	// leastAttendance bounds how far the gateway overbooks.
	leastAttendance = 1.0 / 32
	// A turn may be called, or shown, maxUses times in all, as packets are lost. It brings in maxSpends, as one may be refused.
	maxUses, maxSpends = 12, 2
	paceEvery          = 10 * time.Millisecond
	// Room for the called to enter comes at entryRoom times the pace, and is saved up for entryBurst.
	entryRoom, entryBurst = 1.25, 8 * time.Second
	// tryLife covers the repeats of a try's Hello, and its Request.
	tryLife = 4 * time.Second
)

var (
	lineSeconds = meters.Gauge("line_seconds", "How long a phone that asks for a turn is told that it will wait.")
	linePace    = meters.Gauge("line_pace", "The phones a second that there is room to call in from the line.")
)

// Pace returns how many phones a second there is room for just now, and what that comes to over some seconds, which is never zero.
// jammed is whether more packets come than the gateway's link or socket passes.
type Pace func() (now, usual float64, jammed bool)

// Room is safe for concurrent use.
type Room struct {
	pace Pace

	mu       sync.Mutex
	seal     *seal
	at       time.Time // when the pace was last read
	judgedAt time.Time
	usual    float64
	// credit is how many phones may come in now. It is negative while some have been told to come in shortly.
	credit float64
	// entries is how many spends may now go ahead of others. Calls are overbooked, so they alone do not bound that.
	entries    float64
	line       line
	calendar   calendar
	attendance [stages]attendance
	counted    recent[ticket, struct{}] // in attendance
	uses       recent[place, uses]
	tries      recent[datagram.ID, ticket] // that have shown a called ticket
}

type uses struct{ all, spends uint8 }

// New returns an empty room. Its tickets are good in any later one with the same secret.
func New(secret []byte, pace Pace) *Room {
	r := &Room{pace: pace, line: line{run: uint16(rand.Uint32())}, seal: newSeal(secret)}
	r.counted.life, r.uses.life, r.tries.life = (judgedAfter+1)*time.Second, grace+lookAhead, tryLife
	return r
}

// advance moves the line on. The caller holds mu.
func (r *Room) advance(now time.Time) {
	passed := min(now.Sub(r.at), longestWait)
	if passed < paceEvery {
		return
	}
	pace, usual, jammed := r.pace()
	if r.at, r.usual = now, usual; jammed {
		r.calendar.jammedAt = now
	}
	seconds := passed.Seconds()
	// The head rests while those before it still lack room: more have come than were expected to.
	moved := max(pace*seconds-max(-r.credit-0.75*r.inTime(lookAhead), 0), 0) / r.shareOfNumbers()
	// Nobody is at hand. To hurry past those who were told to come later would bring them all due at once.
	if r.credit >= r.inTime(spareAfter) {
		moved = min(moved, r.usual*seconds/r.shareOfNumbers())
	}
	r.credit = min(r.credit+pace*seconds, 2*r.inTime(spareAfter))
	r.entries = min(r.entries+entryRoom*pace*seconds, r.inTime(entryBurst))
	r.line.move(moved, passed)
	if now.Sub(r.judgedAt) >= time.Second {
		r.judgedAt = now
		likely, _ := r.timeFor(r.line.waiting)
		lineSeconds.Set(likely.Seconds())
		linePace.Set(r.usual)
		for i := range r.attendance {
			r.attendance[i].judge(now, r.line.waiting < 1)
		}
	}
	r.counted.age(now)
	r.uses.age(now)
	r.tries.age(now)
}

// inTime is how many phones come in during d, but at least one.
func (r *Room) inTime(d time.Duration) float64 { return max(r.usual*d.Seconds(), 1) }

// shareOfCalls is the share of calls that lead to a spend, and shareOfNumbers that of the numbers in the line.
func (r *Room) shareOfCalls() float64 { return max(r.attendance[called].share(), leastAttendance) }

func (r *Room) shareOfNumbers() float64 {
	return max(r.attendance[joined].share()*r.attendance[returned].share()*r.shareOfCalls(), leastAttendance)
}

// timeFor expects the head to speed up at once for those who do not come, unless it is being held back.
func (r *Room) timeFor(numbers float64) (likely, least time.Duration) {
	if r.credit < 0 {
		return r.line.timeFor(numbers, r.usual)
	}
	return r.line.timeFor(numbers, r.usual/r.shareOfNumbers())
}

func durationOf(seconds float64) time.Duration {
	return time.Duration(min(max(seconds, 0), 2*longestWait.Seconds()) * float64(time.Second))
}

// Expected returns how long a phone that joined the line now would wait.
func (r *Room) Expected(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	likely, _ := r.timeFor(r.line.waiting)
	return max(likely, durationOf(-r.credit/r.usual))
}

// Knock answers a Knock that came as a datagram. Any ticket that is not good counts as none.
func (r *Room) Knock(now time.Time, knock datagram.Message) datagram.Summons {
	return r.answer(now, knock, true)
}

// KnockByHTTPS answers one that came by HTTPS, within its caller's rate. That
// caller's spend will show no ticket, so once it is called it is taken to come.
func (r *Room) KnockByHTTPS(now time.Time, knock datagram.Message) datagram.Summons {
	return r.answer(now, knock, false)
}

func (r *Room) answer(now time.Time, knock datagram.Message, showsTicket bool) datagram.Summons {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	r.calendar.noteKnock(now)
	t, held := r.seal.open(knock.Cookie, now)
	ahead := r.line.waiting
	if held = held && r.isUsable(t); held {
		r.line.adopt(t)
		ahead = r.line.ahead(t.place)
	}
	if held && t.stage != called {
		r.noteKept(t)
	}
	likely, least := r.timeFor(ahead)
	s := r.summon(likely, least)
	if s.Call == datagram.ComeBack && least > min(knock.Patience(), longestWait) || s.Wait > knock.Patience() {
		return datagram.Summons{Call: datagram.GiveUp, Expected: s.Expected}
	}
	if s.Call == datagram.ComeBack {
		s.Wait = r.calendar.book(now, s.Wait, min(knock.Patience(), longestWait)/2, r.usual, likely <= lookAhead)
		s.Expected = max(s.Expected, s.Wait)
	}
	if held {
		t.stage = returned
	} else {
		t = ticket{place: r.line.join(s.Call == datagram.ComeIn && likely > lookAhead)}
	}
	t.due, t.followers = secondOf(now.Add(s.Wait)), uint32(max(r.line.behind(t.place), 0))
	if s.Call == datagram.ComeIn {
		t.stage = called
		r.callIn(t, showsTicket)
	} else {
		r.attendance[t.stage].expect(t.due)
	}
	s.Ticket = r.seal.close(t)
	return s
}

// callIn charges for a call only the share of calls that lead to a spend, so those that lead nowhere take no room.
func (r *Room) callIn(t ticket, showsTicket bool) {
	r.use(t, uses{all: 1})
	if !showsTicket {
		r.credit--
		return
	}
	r.credit -= r.shareOfCalls()
	r.attendance[called].expect(t.due)
}

// summon decides what to tell a phone, given how long it is until its number is called. The calendar may lengthen the wait.
func (r *Room) summon(likely, least time.Duration) datagram.Summons {
	switch due := likely <= lookAhead; {
	case due && r.credit > -r.inTime(lookAhead), r.credit >= r.inTime(spareAfter):
		wait := durationOf(-r.credit / r.usual)
		return datagram.Summons{Call: datagram.ComeIn, Wait: wait, Expected: wait}
	case due:
		return datagram.Summons{Call: datagram.ComeBack, Wait: lookAhead, Expected: lookAhead}
	}
	// Nothing can fetch a holder early, so it is told to come by the best that the line may do.
	wait := min(least-max(least/earlyBy, lookAhead/2), max(longestAway, least/4))
	if r.line.age < youngFor {
		wait = min(wait, r.line.age+firstAway)
	}
	return datagram.Summons{Call: datagram.ComeBack, Wait: max(wait, lookAhead/2), Expected: likely}
}

func (r *Room) isUsable(t ticket) bool {
	u, _ := r.uses.get(t.place)
	return u.all < maxUses && u.spends < maxSpends
}

func (r *Room) use(t ticket, more uses) {
	u, _ := r.uses.get(t.place)
	r.uses.put(t.place, uses{u.all + more.all, u.spends + more.spends})
}

// noteKept counts each ticket once, or a hoarder could show one ticket again and again to hide that it holds the rest.
// It reports whether the ticket has kept its appointment.
func (r *Room) noteKept(t ticket) bool {
	if _, counted := r.counted.get(t); counted {
		return false
	}
	r.counted.put(t, struct{}{})
	return r.attendance[t.stage].keep(t.due)
}

// Admits reports whether the try with this ID has been called in. It shows its ticket with its first datagram.
func (r *Room) Admits(now time.Time, id datagram.ID, shown datagram.Ticket) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	if _, known := r.tries.get(id); known {
		return true
	}
	t, ok := r.seal.open(shown, now)
	if !ok || t.stage != called || !r.isUsable(t) {
		return false
	}
	r.use(t, uses{all: 1})
	r.tries.put(id, t)
	return true
}

// Enter takes a spend from a caller who may spend, and reports whether it goes ahead of others.
// If not, it takes its chance with those who have no turn.
func (r *Room) Enter(id datagram.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	t, known := r.tries.get(id)
	if !known {
		return false
	}
	r.tries.remove(id)
	if u, _ := r.uses.get(t.place); u.spends >= maxSpends {
		return false
	}
	needed := 1.0
	if !r.noteKept(t) { // the line has given its room to another, so it gets only what the punctual leave
		needed += r.inTime(entryBurst) / 2
	}
	if r.entries < needed {
		return false
	}
	r.entries--
	r.use(t, uses{spends: 1})
	return true
}
