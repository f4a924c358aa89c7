package datagramserver

import "keelstone.example/keelstone/internal/datagram"

// answerKnock is silent at a gateway that is cut off. Its line would not move, and the phone then joins another's.
func (r *reader) answerKnock(a arrival) fate {
	if r.backend.Unfit() {
		return shunned
	}
	turn := r.room.Knock(r.now, a.Message).Message(a.ID, r.out.scratch[:0])
	r.out.scratch = turn.Body
	r.out.message(a.path, turn)
	return knocked
}

// isCalled reports whether a datagram's phone has waited for its turn. It shows its ticket in place of a cookie.
func (r *reader) isCalled(a arrival) bool {
	return a.Cookie != datagram.Cookie{} && (a.Kind == datagram.Hello || !a.proven) && r.room.Admits(r.now, a.ID, a.Cookie)
}

// greet is where an overload is shed. A Hello costs little, and so does its refusal,
// which needs no seal and no memory: the phone has yet to send its request.
// A shunned sender is told here too, as silence would make it send dozens of copies.
func (r *reader) greet(a arrival) fate {
	var room, linkFull bool
	if a.called || !r.guard.shuns(a.path.Remote, r.behind) {
		room, linkFull = r.backend.Greets(a.called)
	}
	// A backlog of the line's own making slows the line, and turning others away would not shorten it.
	if r.backlogged && !a.called && r.fromLine < 0.5 || !room {
		refusal := datagram.Message{Kind: datagram.Busy, ID: a.ID}
		if !r.backlogged && !linkFull { // or its knocks would add to that queue, and its turn would not get it through
			refusal.SetLine(r.room.Expected(r.now))
		}
		if room && r.mostlyJunk { // if phones fill the socket, ten times their cost is no way out
			refusal.Cookie[0] = datagram.TryHTTPS
		}
		r.out.message(a.path, refusal)
		return busy
	}
	size := datagram.HeaderSize // of a Reminder
	for _, p := range r.ring.announcement {
		size += p.KeySize()
	}
	if size > datagram.Amplification*a.size && (!a.proven || !r.guard.drawsKey(a.Cookie)) {
		return r.challenge(a)
	}
	cookie := r.out.cookies.issue(a.path.Remote, a.ID, r.now)
	expect := r.expect
	if a.called && expect > 0 {
		expect = min(expect+calledMargin, datagram.MaxExpect)
	}
	expect = r.reminders.await(a, cookie, expect, r.now)
	for _, p := range r.ring.announcement {
		r.out.scratch = p.Append(datagram.AppendExpect(r.out.scratch[:0], expect))
		r.out.message(a.path, datagram.Message{Kind: datagram.Key, ID: a.ID, Cookie: cookie, Body: r.out.scratch})
	}
	return greeted
}
