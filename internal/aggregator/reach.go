package aggregator

const (
	// maxMissed is how many rounds in a row a leader may miss before it hands
	// over. The pipeline and a new leader's first slice need the rest of a deadline.
	maxMissed = 3
	// restRounds is how long it then keeps out of elections, in round lengths.
	restRounds = 5
)

// reach is how a leader finds out that it cannot get its slices into rounds,
// though it still has its followers and the certifiers' marks.
type reach struct {
	offered   uint64 // the log index of the last slice that was offered
	passedBy  bool   // the newest request stands on less than that
	overheard uint64 // the newest round whose request a follower got
	missed    int
}

// overhear runs once a request while some follower is within the sequencer's
// reach, and so might do better. It judges by the request before, as our own
// copy of this one may be on its way still.
func (a *leader) overhear(round uint64) {
	c := &a.reach
	if round <= c.overheard {
		return
	}
	got := a.request != nil && a.request.Round >= c.overheard
	if c.overheard = round; got && !c.passedBy {
		c.missed = 0
	} else if c.missed++; c.missed >= maxMissed {
		a.env.Log.Warn("rounds keep leaving this shard out; handing over", "round", round)
		a.r.restUntil = a.env.Elapsed() + restRounds*a.env.Network.RoundLength
		a.r.log.Handover()
	}
}

// eligible reports whether a replica whose tree is loaded should stand for election.
func (r *Replica) eligible() bool {
	return !r.repair.leaving && !r.rounds.blocked() && r.env.Elapsed() >= r.restUntil
}
