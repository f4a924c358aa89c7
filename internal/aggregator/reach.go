package aggregator

// maxMissed is how many rounds in a row a leader may miss before it hands over.
// The pipeline and a new leader's first slice need the rest of a deadline.
const maxMissed = 3

// reach is how a leader finds out that it cannot get its slices into rounds,
// though it still has its followers and the certifiers' marks.
type reach struct {
	offered   uint64 // the log index of the last slice that was offered
	passedBy  bool   // the newest request stands on less than that
	overheard uint64 // the newest round whose request a follower got
	missed    int
}

// overhear runs once a round while some follower is within the sequencer's
// reach, and so might do better. That round's own request may be on its way still.
func (a *leader) overhear(round uint64) {
	c := &a.reach
	if round <= c.overheard {
		return
	}
	c.overheard = round
	if a.request != nil && a.request.Round+1 >= round && !c.passedBy {
		c.missed = 0
	} else if c.missed++; c.missed%maxMissed == 0 {
		a.env.Log.Warn("rounds keep leaving this shard out; handing over", "round", round)
		a.r.log.Handover()
	}
}
