package rounds

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// maxWindow leaves half of a peer's reads for others.
	maxWindow = maxServing / 2 * wire.MaxRounds
	// maxWindowBytes is half of what a peer queues for one link.
	maxWindowBytes = 16 << 20
	// On the wire a round takes about so much, and so much more for each shard.
	roundBytes, shardBytes = 1200, 20
	// firstBatch is how many rounds are asked for before anything is known of the link.
	firstBatch = 4
	// An answer that takes slowAnswer shows that the link is full. None is taken to be later than latestAnswer.
	slowAnswer, latestAnswer = 500 * time.Millisecond, 4 * time.Second
)

// window is how far ahead a replica asks for rounds. A new one needs 31 million for each year, which
// would take hours at one message a round trip. The window is what was stored in the last tick. So it
// grows until the link or the disk is full, and keeps a slow link's other traffic waiting for a tick at most.
type window struct {
	size  int    // rounds
	asked uint64 // the last round that has been asked for
	had   uint64 // the newest stored round at the last tick

	// On a slow link, a repeat queues its answer behind the one that is awaited, and makes all later ones later still.
	batch     int           // rounds in one request; 0 is firstBatch
	late      time.Duration // how long a peer's last answer took, if that was slow
	lateAt    time.Duration
	from      uint64 // of the last request for the next rounds
	notBefore time.Duration
}

// Batch returns how many rounds the link is known to carry promptly.
func (k *Keeper) Batch() int { return max(k.window.batch, firstBatch) }

// Delay returns how long a peer's rounds have lately taken to come, or zero if the link keeps up.
func (k *Keeper) Delay() time.Duration {
	if w := &k.window; k.env.Elapsed()-w.lateAt < 4*w.late {
		return w.late
	}
	return 0
}

// timeAnswer goes by the ID, which is the time of the request. So a peer that is down slows nothing.
func (k *Keeper) timeAnswer(m *wire.Rounds) {
	w, now := &k.window, k.env.Elapsed()
	switch took := now - time.Duration(m.ID); {
	case m.ID != 0 && took > slowAnswer:
		w.late, w.lateAt, w.batch = min(took, latestAnswer), now, k.Batch()/2
	case len(m.Rounds) >= k.Batch() && (m.ID != 0 || k.Delay() == 0):
		w.late, w.batch = 0, min(4*k.Batch(), wire.MaxRounds)
	}
}

// resizeWindow is called at each tick.
func (k *Keeper) resizeWindow() {
	w, bytes := &k.window, roundBytes+shardBytes*len(k.latest.Cut)
	if !k.latest.Thin() {
		bytes += proof.Subtrees * proof.HashSize
	}
	stored := int(k.Number() - w.had)
	// It shrinks by halves, since the last peer may just be down.
	w.size, w.had = min(max(stored, w.size/2), maxWindow, maxWindowBytes/bytes), k.Number()
	if k.Age() > k.cfg.TickEvery/2 && !k.storing { // the rest is not coming
		w.asked = 0
	}
}

// awaitedRounds returns how many rounds have been asked for, and are not stored.
func (k *Keeper) awaitedRounds() int { return int(max(k.window.asked, k.Number()) - k.Number()) }

// fetchNext asks for the next rounds. If it has before, it asks another peer, for only one.
func (k *Keeper) fetchNext() {
	w, now, count := &k.window, k.env.Elapsed(), k.Batch()
	if w.from == k.Number()+1 {
		if count = 1; now < w.notBefore {
			return
		}
	}
	w.from, w.notBefore = k.Number()+1, now+2*k.Delay()
	k.fetch(w.from, count)
	w.asked = max(w.asked, k.Number()+uint64(count))
}

// fetchAhead asks for what the window has room for, now that more rounds are stored.
func (k *Keeper) fetchAhead() {
	w := &k.window
	if w.size <= wire.MaxRounds || w.asked <= k.Number() {
		k.fetchNext()
	}
	for ; k.Batch() == wire.MaxRounds && w.asked < min(k.heardOf, k.Number()+uint64(w.size)); w.asked += wire.MaxRounds {
		k.fetch(w.asked+1, wire.MaxRounds)
	}
}

func (k *Keeper) fetch(from uint64, count int) {
	peers := roster.Except(k.env.Roster().Aggregators(), k.env.Name)
	if len(peers) > 0 {
		k.env.Send(peers[k.turn%len(peers)].Name, &wire.RoundsRequest{ID: uint64(k.env.Elapsed()), From: from, Count: count})
	}
}
