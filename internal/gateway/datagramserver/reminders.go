package datagramserver

import (
	"sync"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

const (
	// reminderStep is how late a reminder may be, so that several share a system call.
	reminderStep = 8 * time.Millisecond
	// maxAwaited is the Hellos of a gateway that greets 400,000 phones a second.
	maxAwaited = 1 << 16
	// A crowd of Keys, in the time of a reminder, shows a surge that the forecast has yet to learn from.
	// Its link can least afford notices then, so phones are told to wait blindRounds, which covers a slow committee.
	crowd, blindRounds = 64, 3
	// Reminders save packets while under this share of Keys draws no Request in time. That is
	// judged over about the last keysJudged, and fails in a flood of Hellos or on slow paths.
	maxMissed, keysJudged = 0.25, 1024
)

// reminders lets a busy gateway leave out the notices, which are a quarter of what it sends. A notice
// says when to expect the proof, which a Key can say as well, and that the Request has arrived.
// Nearly all do arrive, so the gateway instead tells the few phones whose Request has not.
type reminders struct {
	added     chan struct{}
	blindWait time.Duration

	mu      sync.Mutex
	queue   []reminder                    // oldest first
	awaited map[datagram.Cookie]time.Time // with the time at which its Key said to ask again, or zero
	missed  float64                       // the share of recent Keys that drew no Request in time
}

type reminder struct {
	path   udp.Path
	id     datagram.ID
	cookie datagram.Cookie
	due    time.Time
}

func newReminders(round time.Duration) *reminders {
	return &reminders{added: make(chan struct{}, 1), blindWait: min(blindRounds*round, datagram.MaxExpect), awaited: map[datagram.Cookie]time.Time{}}
}

// await notes a Key that is about to leave, and returns the wait to put in it. Zero promises no reminder.
func (rs *reminders) await(to arrival, cookie datagram.Cookie, expect time.Duration, now time.Time) time.Duration {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(rs.queue) >= maxAwaited {
		return 0
	}
	rs.queue = append(rs.queue, reminder{to.path, to.ID, cookie, now.Add(datagram.RemindAfter)})
	if len(rs.queue) == 1 {
		select {
		case rs.added <- struct{}{}:
		default:
		}
	}
	if expect == 0 && len(rs.queue) >= crowd {
		expect = rs.blindWait
	}
	if expect == 0 || rs.missed > maxMissed {
		if _, again := rs.awaited[cookie]; !again { // a copy of the Hello takes no promise back
			rs.awaited[cookie] = time.Time{}
		}
		return 0
	}
	rs.awaited[cookie] = now.Add(expect)
	return expect
}

// arrived notes a Request. It returns when its phone will ask again, if a reminder was promised and has not been sent.
func (rs *reminders) arrived(cookie datagram.Cookie) (asksAt time.Time) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	asksAt = rs.awaited[cookie]
	delete(rs.awaited, cookie)
	return asksAt
}

// sendDue adds the reminders that are due to out, and returns how long it is until the next, if there is one.
func (rs *reminders) sendDue(out *batch, now time.Time) (next time.Duration, more bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for ; len(rs.queue) > 0; rs.queue = rs.queue[1:] {
		r := rs.queue[0]
		if r.due.After(now) {
			return r.due.Sub(now), true
		}
		asksAt, missed := rs.awaited[r.cookie]
		rs.missed -= rs.missed / keysJudged
		if missed {
			rs.missed += 1.0 / keysJudged
			delete(rs.awaited, r.cookie)
		}
		if !asksAt.IsZero() {
			out.message(r.path, datagram.Message{Kind: datagram.Reminder, ID: r.id})
			remindersTotal.Inc()
		}
	}
	return 0, false
}

func (s *Server) remind(stopped <-chan struct{}) {
	out, timer := s.newBatch(), time.NewTimer(0)
	for {
		select {
		case <-s.reminders.added:
		case <-timer.C:
		case <-stopped:
			return
		}
		if next, more := s.reminders.sendDue(out, time.Now()); more {
			timer.Reset(max(next, reminderStep))
		}
		out.flush()
	}
}
