package rounds

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// poll is one asking of the certifiers for their newest rounds. A replica polls
// when it starts, and whenever it finds that it has been held up.
type poll struct {
	number   int    // counts the polls, from 1
	nonce    uint64 // ties the answers to this one
	began    time.Duration
	answered ballot.Seats
	repeats  [proof.CommitteeSize]loop.Repeats
}

// startPoll forgets what the certifiers have answered, so that they are asked again.
func (k *Keeper) startPoll() {
	k.poll = poll{number: k.poll.number + 1, nonce: k.env.Rand().Uint64(), began: k.env.Elapsed()}
}

// askCertifiers asks for their newest rounds.
func (k *Keeper) askCertifiers() {
	for seat, n := range k.env.Roster().Certifiers() {
		if k.poll.repeats[seat].Ask(k.env.Elapsed()) {
			k.env.Send(n.Name, &wire.LatestRequest{ID: k.poll.nonce})
		}
	}
}

// count notes a verified round that answers the present poll.
func (k *Keeper) count(c candidate) {
	if c.seat != noSeat && c.nonce == k.poll.nonce {
		k.poll.answered.Add(c.seat)
	}
}

// Polled reports whether five certifiers have answered the present poll, so
// that HeardOf is at least the newest round that was certified when it began. If a stored
// handover is damaged, they must also have supplied that.
func (k *Keeper) Polled() bool {
	return k.poll.answered.Quorum() && k.judge.Epoch() >= k.latest.NextEpoch()
}

// Poll returns the number of the present poll, and when it began.
func (k *Keeper) Poll() (number int, began time.Duration) { return k.poll.number, k.poll.began }

// HeldUp reports whether the process has stood still since its last tick, for
// long enough to have missed more than MaxLag rounds. Its messages and jobs may
// run before the next tick does, so they must ask.
func (k *Keeper) HeldUp() bool {
	return k.env.Elapsed()-k.tickedAt > k.cfg.TickEvery+MaxLagTime(k.env.Network)
}

func (k *Keeper) noteTick() {
	if k.HeldUp() {
		k.env.Log.Warn("this process was held up; catching up", "for", k.env.Elapsed()-k.tickedAt)
		k.startPoll()
	}
	k.tickedAt = k.env.Elapsed()
}
