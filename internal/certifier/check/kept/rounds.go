package kept

import (
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	roundSeries  = "rounds"
	roundSpan    = 64 // rounds in a file
	roundVersion = 1
	// spareRounds are kept although they are archived, or there is no archive. They mend
	// its damage, and lead on from a backup. That is over an hour's, and at most 40 MB.
	// Up to four times as many are kept of shorter rounds.
	spareRounds = 4096
	// maxWaiting bounds the votes that wait for the disk. Others are dropped, like lost messages.
	maxWaiting = 64
)

// Rounds is the certified rounds that a voter has learned, until most candidates have archived
// them. If that is the only shard, no other disk has them. It lives on the loop.
type Rounds struct {
	env      loop.Env
	series   *series
	receipts receipts
	serving  map[string]bool // the nodes that a job is reading for

	newest  chain.Round
	lately  []uint64      // the numbers of the last that were kept
	unsaved []chain.Round // as they came
	waiting []waiter
	full    bool // the last write found no room
}

// waiter waits for the first few of the unsaved rounds.
type waiter struct {
	rounds int
	then   func()
}

// OpenRounds finds what earlier runs have kept.
func OpenRounds(env loop.Env) (*Rounds, error) {
	k := &Rounds{env: env, series: &series{env: env, name: roundSeries, span: roundSpan}, receipts: receipts{}, serving: map[string]bool{}}
	err := findFiles(env.FS, func(name string) *series {
		if name != roundSeries {
			return nil
		}
		return k.series
	})
	if err != nil {
		return nil, fmt.Errorf("find the kept rounds: %w", err)
	}
	return k, nil
}

// Has reports whether a round is among the last that were kept.
func (k *Rounds) Has(number uint64) bool { return slices.Contains(k.lately, number) }

// Add keeps a round that is believed, and later than any before.
func (k *Rounds) Add(round chain.Round) {
	k.newest = round
	k.Keep(round)
}

// Keep starts to sync a round, with its roots. After a loss of power it
// may be the newest that anyone has, and no replica could build on it without them.
func (k *Rounds) Keep(round chain.Round) {
	if len(k.unsaved) >= spareRounds { // nothing has been signed on top of these, so it is as if they had not come
		k.waiting = nil
		return
	}
	k.lately = append(k.lately[max(len(k.lately)-roundSpan, 0):], round.Header.Round)
	k.unsaved = append(k.unsaved, round)
	k.save()
}

// Distrust is for when the newest round turns out to be forged. The true ones take the place of any that are stored.
func (k *Rounds) Distrust() { k.newest, k.lately = chain.Round{}, nil }

// WhenSaved runs f once the rounds so far are synced. With no archive it does not wait out a full disk: the
// candidates and the replicas have the rounds too, and no recovery counts on this seat for them.
func (k *Rounds) WhenSaved(f func()) {
	switch {
	case len(k.unsaved) == 0 || k.full && !k.Stuck():
		f()
	case len(k.waiting) < maxWaiting:
		k.waiting = append(k.waiting, waiter{len(k.unsaved), f})
	}
}

// Stuck reports whether WhenSaved is waiting for room on the disk.
func (k *Rounds) Stuck() bool { return k.full && k.env.Roster().Archive != "" }

// save writes the oldest unsaved rounds that share a file.
func (k *Rounds) save() {
	if len(k.unsaved) == 0 || !k.series.idle() {
		return
	}
	last := k.series.lastOf(k.unsaved[0].Header.Round)
	batch := k.unsaved
	if other := slices.IndexFunc(batch, func(r chain.Round) bool { return k.series.lastOf(r.Header.Round) != last }); other > 0 {
		batch = batch[:other]
	}
	k.series.append(last, func() (records []byte) {
		for _, round := range batch {
			records = disk.AppendRecord(records, wire.Pack(roundVersion, round))
		}
		return records
	}, func(synced bool) {
		k.full = !synced
		if synced {
			k.saved(len(batch))
			return
		}
		k.env.After(retryFull, k.save)
		if waiting := k.waiting; !k.Stuck() {
			k.waiting = nil
			for _, w := range waiting {
				w.then()
			}
		}
	})
}

func (k *Rounds) saved(count int) {
	waiting := k.waiting
	k.unsaved, k.waiting = k.unsaved[count:], nil
	k.save()
	for _, w := range waiting {
		if w.rounds -= count; w.rounds > 0 {
			k.waiting = append(k.waiting, w)
		} else {
			w.then()
		}
	}
}

// Hear takes a replica's word of how far the rounds are archived. Any replicas that can keep the rounds going can also release them.
func (k *Rounds) Hear(from roster.Node, m *wire.Archived) {
	k.series.measure()
	r := k.env.Roster()
	spare := min(k.env.Network.Rounds(spareRounds*time.Second), 4*spareRounds)
	if newest := k.newest.Header.Round; newest > spare && m.OfRounds && r.IsCandidate(from.Name) {
		k.series.release(min(k.receipts.take(r, from, m, r.SequencingShards(k.newest.Cut)...), newest-spare))
	}
}
