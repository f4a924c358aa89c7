package rounds

import "time"

const (
	// maxDelay bounds what a peer gains by answering late.
	maxDelay = 4 * time.Second
	// A delay counts for this many times its own length, as the peers may have died since.
	delayLife = 4
)

// delay is how long the last request for rounds took. Each answer has whole
// rounds, so to ask again before that would fill a narrow link with copies.
type delay struct{ took, at time.Duration }

// noteAnswer takes the ID of a request, which is when it was sent.
func (k *Keeper) noteAnswer(id uint64) {
	if now := k.env.Elapsed(); id != 0 && id <= uint64(now) {
		k.delay = delay{min(now-time.Duration(id), maxDelay), now}
	}
}

// Delay returns how late answers come, if that is over a tick. Whoever asks for rounds allows for it.
func (k *Keeper) Delay() time.Duration {
	if d := k.delay; d.took > k.cfg.TickEvery && k.env.Elapsed()-d.at < delayLife*d.took {
		return d.took
	}
	return 0
}
