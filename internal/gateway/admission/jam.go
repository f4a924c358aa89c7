package admission

const (
	// A jam begins when under jammedShare of the Hellos that are greeted lead to a Request, or under clearedShare
	// on a link that is known to be full. Behind a long queue that loses nothing, a phone sends up to three Hellos.
	jammedShare, clearedShare = 0.25, 0.75
	// The queue must have stood for jammedRounds. While one is growing, Requests are only late.
	jammedRounds = 2
	// A jammed link still greets this many phones at each sign. They show when it has cleared.
	scoutsInSign = 2
)

// jam is a link that stays full of repeats, and of the handshakes of phones that have turned to HTTPS.
// Half the load that it could carry is enough to keep it so, and too few requests get through to show
// a queue in each round. It clears only if every newcomer is refused until packets are no longer lost.
type jam struct {
	on bool
	// witnesses are the senders whose trips have shown the present queue. Each counts once.
	witnesses senders
	// unseenFor counts the signs since the last trip. Anyone can send Hellos, so those alone keep no jam for long.
	unseenFor int
}

// judgeJam is given the sums of the last round.
func (l *link) judgeJam(round moment) {
	j := &l.jam
	if l.queuedFor == 0 {
		*j = jam{witnesses: newSenders(1)}
		return
	}
	j.unseenFor = countWhile(l.recent[0].trips == 0, j.unseenFor)
	shown := j.witnesses.heard >= minSenders && round.trips > lossyShare*round.admitted && round.repeats > lossyShare*round.trips
	begins := l.fullFor >= samples || shown && l.queuedFor >= jammedRounds*samples && round.through < jammedShare*round.greeted
	j.on = (j.on || begins) && round.through < clearedShare*round.greeted && j.unseenFor < usualRounds*samples
}

// WantsScout reports whether to greet a phone's Hello, whatever Greets says.
func (c *Controller) WantsScout() bool { return c.link.jam.on && c.link.now.greeted < scoutsInSign }

// NoteGreeted counts a Hello that was not refused.
func (c *Controller) NoteGreeted() { c.link.now.greeted++ }

// NoteThrough counts Requests that have followed their Keys, whether or not they were admitted.
func (c *Controller) NoteThrough(requests int) { c.link.now.through += float64(requests) }
