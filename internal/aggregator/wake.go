package aggregator

import "time"

// wakeTime is how long a leader that is catching up sends spends round again,
// before it says why it cannot take them.
const wakeTime = 1500 * time.Millisecond

// overslept reports whether the process has been held up since its last tick,
// for long enough to have missed more rounds than a ready replica may. Its
// messages and jobs may run before that tick does.
func (r *Replica) overslept() bool {
	return r.env.Elapsed()-r.tickedAt > tickEvery+maxLag*r.env.Network.RoundLength
}

// wake runs first in each tick. A replica that overslept cannot tell how far
// behind it is, so it asks the committee, as one that starts does.
func (r *Replica) wake() {
	if r.overslept() {
		r.env.Log.Warn("this process was held up; catching up", "for", r.env.Elapsed()-r.tickedAt)
		r.caughtUp = false
		r.rounds.poll()
	}
	r.tickedAt = r.env.Elapsed()
}

// upToDate reports whether the replica has caught up, and has run ever since.
func (r *Replica) upToDate() bool { return r.caughtUp && !r.overslept() }

// waking reports whether the replica is behind, and should not be for long. Any
// deadline that it gave now, and any refusal, would rest on an old round.
func (r *Replica) waking() bool {
	return r.overslept() || !r.caughtUp && r.env.Elapsed()-r.rounds.polledAt < wakeTime
}
