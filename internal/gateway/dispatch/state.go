package dispatch

// state is where a request stands. It decides what attend does with the request, and
// which answers count. A lookup begins as lookingUp and a spend as unaccepted. Only
// apply changes the state, and a final answer ends the request in any of them.
type state uint8

const (
	// lookingUp is an ordinary lookup.
	lookingUp state = iota + 1
	// polling is a lookup of an accepted spend's state. It goes ahead of other
	// lookups, and a replica's refusal does not end it.
	polling

	// unaccepted is a spend that may still be refused, once the shard has said of each
	// try that it logged nothing.
	unaccepted
	// inDoubt is a spend that may have been logged, whatever the shard says from now
	// on. It is still tried, but ends as unknown where it would have been refused. Only
	// a bad signature still refuses it, as no try of that can have been logged.
	inDoubt
	// marked is a spend that is in the shard's log, and waits for its acceptance or its round. It is never
	// sent again. Its client has been told nothing, as the seats could not yet prove its outcome.
	marked
	// accepted is a spend that is in the shard's log, as its client has been told. It
	// is never sent again, and waits for its round.
	accepted
	// decided is an accepted spend whose entry or deadline a certified round has
	// passed. Only the proof is missing.
	decided
	// lateRetry repeats a spend that was decided before it came, or was only marked until then. Its client gets the
	// proof and no notice, so it is not promised the long wait of an accepted spend.
	lateRetry

	// These have joined a spend of their state, and send nothing (join.go). Each is
	// otherwise the state that it is named after.
	joinedPolling
	joinedUnaccepted
	joinedAccepted
	joinedLateRetry

	states
)

// event is something that may change a request's state.
type event uint8

const (
	onPoll      event = iota // the state that it looks up has an accepted spend
	onDoubt                  // a try's fate can no longer be learned
	onMark                   // it has a place in the log
	onAccept                 // it, or the spend that it repeats, is accepted
	onLateRetry              // the spend that it repeats is already decided
	onDecide                 // a certified round has passed its entry or its deadline
	onJoin
	onLeave

	events
)

// transitions gives the next state. An event that is not listed changes nothing.
var transitions = [states][events]state{
	lookingUp:        {onPoll: polling},
	polling:          {onJoin: joinedPolling},
	joinedPolling:    {onLeave: polling},
	unaccepted:       {onDoubt: inDoubt, onMark: marked, onAccept: accepted, onLateRetry: lateRetry, onJoin: joinedUnaccepted},
	inDoubt:          {onMark: marked, onAccept: accepted},
	marked:           {onAccept: accepted, onDecide: lateRetry},
	accepted:         {onDecide: decided, onJoin: joinedAccepted},
	lateRetry:        {onJoin: joinedLateRetry},
	joinedUnaccepted: {onAccept: joinedAccepted, onLeave: inDoubt},
}

func firstState(o *Order) state {
	if o.Lookup {
		return lookingUp
	}
	return unaccepted
}

// apply moves r on by an event, and reports whether that changed its state.
func (r *request) apply(e event) bool {
	next := transitions[r.state][e]
	if next == 0 {
		return false
	}
	r.state = next
	return true
}

// joined reports that the request waits for another's replies.
func (s state) joined() bool { return s >= joinedPolling }

// notified reports that the client was sent an accepted notice.
func (s state) notified() bool { return s == accepted || s == decided || s == joinedAccepted }

// logged reports that the request is a spend whose place in the log is known.
func (s state) logged() bool {
	return s.notified() || s == marked || s == lateRetry || s == joinedLateRetry
}

// awaitsRound reports that no certified round has decided a logged spend.
func (s state) awaitsRound() bool { return s == marked || s == accepted }

// maybeLogged reports that a refusal of the spend could be false.
func (r *request) maybeLogged() bool { return r.state != unaccepted || r.unanswered != 0 }
