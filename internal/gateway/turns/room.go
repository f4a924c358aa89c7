// Package turns is a gateway's waiting room. A phone that can wait knocks before it sends its spend,
// and is told to come in, or is given a numbered ticket and a time to come back. docs/datagram.md has the protocol.
//
// The line is two counters: the last number given out, and the head, up to which numbers are called. The head moves
// at the pace that the gateway has room for, and faster by the share of holders who do not come (attendance.go).
// Room that the called leave unused goes to whoever knocks. So a wrong estimate costs order, and never throughput.
//
// The invariants:
//
//   - Nothing is kept for a phone while it waits. Its ticket holds its place (ticket.go).
//   - Phones are told to come in at most lookAhead faster than the pace, once those who will not come are allowed for.
//   - A turn gets at most maxSpends spends in ahead of others, however often its tickets are shown.
//   - A ticket outlives a restart. Its number means nothing then, so it is called at the time that it was given.
package turns

import (
	"math/rand/v2"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

const (
	// lookAhead is how long before its time a phone may be told to come in, which saves it a knock.
	// Holders come back half of that early, so some are always at hand.
	lookAhead = time.Second
	// Room that has lain unused for spareAfter goes to anyone, and is saved up for twice that.
	spareAfter = 250 * time.Millisecond
	// A holder comes back with this share of its wait still to go, in case the line has become quicker.
	earlyShare = 1.0 / 8
	// leastAttendance bounds how far the gateway overbooks.
	leastAttendance = 1.0 / 8
	// A turn may be called, or shown, maxUses times in all, as packets are lost. It brings in maxSpends, as one may be refused.
	maxUses, maxSpends = 12, 2
	// paceEvery is how often the pace is read, and speedMemory how far back the head's speed is averaged.
	paceEvery, speedMemory = 10 * time.Millisecond, 3 * time.Second
	// tryLife covers the repeats of a try's Hello, and its Request.
	tryLife = 4 * time.Second
)

// Pace returns how many phones a second there is room for just now, and what that comes to over some seconds, which is never zero.
type Pace func() (now, usual float64)

// Room is safe for concurrent use.
type Room struct {
	pace Pace
	run  uint16

	mu       sync.Mutex
	seal     *seal
	at       time.Time // when the pace was last read
	judgedAt time.Time
	usual    float64
	// credit is how many phones may come in now. It is negative while some have been told to come in shortly.
	credit float64
	// last is the last number that was given out. The head is waiting numbers behind it, and moves by speed in a second.
	last           uint32
	waiting, speed float64
	// overdueUntil is the last time that was given to a holder whose turn had come, and who found no room.
	overdueUntil time.Time
	attendance   [stages]attendance
	counted      recent[ticket, struct{}] // in attendance
	uses         recent[place, uses]
	tries        recent[datagram.ID, ticket] // that have shown a called ticket
}

type uses struct{ all, spends uint8 }

// New returns an empty room. Its tickets are good in any later one with the same secret.
func New(secret []byte, pace Pace) *Room {
	r := &Room{pace: pace, run: uint16(rand.Uint32()), seal: newSeal(secret)}
	r.counted.life, r.uses.life, r.tries.life = (judgedAfter+1)*time.Second, grace+lookAhead, tryLife
	return r
}

// advance moves the line on. The caller holds mu.
func (r *Room) advance(now time.Time) {
	passed := now.Sub(r.at)
	if passed < paceEvery {
		return
	}
	var pace float64
	pace, r.usual = r.pace()
	r.at = now
	seconds := min(passed, longestWait).Seconds()
	// The head rests while those before it still lack room: more have come than were expected to.
	moved := max(pace*seconds-max(-r.credit-0.75*r.inTime(lookAhead), 0), 0) / r.shareOfNumbers()
	r.credit = min(r.credit+pace*seconds, 2*r.inTime(spareAfter))
	r.waiting = max(r.waiting-moved, 0)
	r.speed += (moved/seconds - r.speed) * min(seconds/speedMemory.Seconds(), 1)
	if now.Sub(r.judgedAt) >= time.Second {
		r.judgedAt = now
		for i := range r.attendance {
			r.attendance[i].judge(now)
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

// timeFor is how long the head takes to pass so many numbers.
func (r *Room) timeFor(numbers float64) time.Duration {
	return durationOf(numbers / max(r.speed, r.usual))
}

func durationOf(seconds float64) time.Duration {
	return time.Duration(min(max(seconds, 0), 2*longestWait.Seconds()) * float64(time.Second))
}

// Expected returns how long a phone that joined the line now would wait.
func (r *Room) Expected(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	return max(r.timeFor(r.waiting), durationOf(-r.credit/r.usual))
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
	t, held := r.seal.open(knock.Cookie, now)
	if held = held && r.isUsable(t); !held {
		t = ticket{place: place{r.run, r.last + 1}}
	} else if t.stage != called {
		r.noteKept(t)
		t.stage = returned
	}
	wait := r.untilCalled(now, t)
	s := r.summon(now, wait)
	if s.Expected > min(knock.Patience(), longestWait) {
		return datagram.Summons{Call: datagram.GiveUp, Expected: s.Expected}
	}
	if !held {
		r.last, r.waiting = r.last+1, r.waiting+1
	}
	t.due = secondOf(now.Add(s.Wait))
	if s.Call == datagram.ComeIn {
		t.stage = called
		r.callIn(t, showsTicket)
	} else {
		t.stage = min(t.stage, returned)
		r.attendance[t.stage].expect(t.due)
		if wait <= lookAhead {
			r.overdueUntil = now.Add(s.Wait)
		}
	}
	if s.Call == datagram.ComeIn && wait > lookAhead { // its number need never be called
		r.waiting = max(r.waiting-1, 0)
	}
	s.Ticket = r.seal.close(t)
	return s
}

func (r *Room) untilCalled(now time.Time, t ticket) time.Duration {
	if t.run != r.run {
		return t.dueAt().Sub(now)
	}
	return r.timeFor(r.waiting - float64(int32(r.last+1-t.number)))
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

// summon decides what to tell a phone whose number will be called after wait.
func (r *Room) summon(now time.Time, wait time.Duration) datagram.Summons {
	s := datagram.Summons{Call: datagram.ComeBack}
	switch {
	case wait <= lookAhead && r.credit > -r.inTime(lookAhead), r.credit >= r.inTime(spareAfter):
		s.Call, s.Wait = datagram.ComeIn, durationOf(-r.credit/r.usual)
	case wait <= lookAhead: // these come back one by one, or a stall would have them all knock each second
		s.Wait = max(r.overdueUntil.Sub(now)+durationOf(1/r.usual), lookAhead)
	default:
		s.Wait = wait - max(time.Duration(earlyShare*float64(wait)), lookAhead/2)
	}
	if s.Expected = s.Wait; s.Call == datagram.ComeBack {
		s.Expected = max(wait, s.Wait)
	}
	return s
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
func (r *Room) noteKept(t ticket) {
	if _, counted := r.counted.get(t); !counted && t.run == r.run {
		r.counted.put(t, struct{}{})
		r.attendance[t.stage].keep(t.due)
	}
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

// Enter takes a spend from a caller who may spend, and reports whether its try has been called in.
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
	r.use(t, uses{spends: 1})
	r.noteKept(t)
	return true
}
