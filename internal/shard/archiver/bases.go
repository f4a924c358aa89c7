package archiver

import (
	"cmp"
	"context"
	"time"

	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// A restore reads a base and every run since. So a new base is due once those runs
// hold a quarter as many leaves as the base. All of a subtree's bases then add up to five times its last.
const (
	baseGrowth    = 4
	minBaseGrowth = 1 << 24 // leaves in the whole network, which take seconds to restore
	// leavesPerRound counts the requests for each thousand rounds' pack, which take as long as reading 4,000 leaves.
	leavesPerRound = 4

	// baseRate is the bytes a second at which bases are written, on average.
	baseRate = 48 << 20
	// recheckEvery is how long the leader believes what it has seen of the bases.
	recheckEvery = 10 * time.Minute
)

// baseWriter replaces the bases that have grown stale, the oldest first. Each is
// of its own round, so a new leader carries on from whatever the archive has. Only
// the leader does this. A base that a recovery cannot do without is treeSweep's to write.
type baseWriter struct {
	newest    map[uint8]base // nil until this term has looked
	checkedAt time.Duration
}

type base struct {
	exists        bool
	round, leaves uint64 // leaves is the whole network's
}

func (b base) stale(now proof.Header) bool {
	if !b.exists || b.round >= now.Round {
		return false
	}
	added := now.Leaves - b.leaves + (now.Round-b.round)*leavesPerRound
	return added > max(b.leaves/baseGrowth, minBaseGrowth)
}

func (w *baseWriter) work(ctx context.Context, v view) (progress, error) {
	if !v.leading {
		w.newest = nil
		return progress{}, nil
	}
	if w.newest == nil || v.now-w.checkedAt > recheckEvery {
		if err := w.lookUp(ctx, v); err != nil {
			return progress{}, err
		}
	}
	now := v.round.Header
	oldest, subtree := base{round: now.Round}, uint8(0)
	for s := range v.span(v.round).Subtrees {
		if b := w.newest[s]; b.stale(now) && b.round < oldest.round {
			oldest, subtree = b, s
		}
	}
	if !oldest.exists {
		return progress{}, nil
	}
	v.cost = new(cost)
	if err := v.putBase(ctx, subtree); err != nil {
		return progress{}, err
	}
	w.newest[subtree] = base{true, now.Round, now.Leaves}
	return progress{pause: v.cost.at(baseRate)}, nil
}

// putBase writes a subtree's base of the view's round, and reads it back. A base
// exists only once its end is written, and that is after its root has been checked.
func (v view) putBase(ctx context.Context, subtree uint8) error {
	var sum archive.Sum
	pace := pacer{since: time.Now()}
	size, err := v.archive.PutBase(ctx, subtree, v.round.Header.Round, func(visit func([]proof.Leaf) error) error {
		return v.scanCertified(subtree, func(leaves []proof.Leaf) error {
			sum.Add(leaves...)
			pace.wait(len(leaves) * proof.LeafSize)
			return visit(leaves)
		})
	})
	if err != nil {
		return err
	}
	meters.ArchiveBytes.Add(float64(size))
	_, err = v.archive.Paced(pace.wait).CheckBase(ctx, subtree, v.round.Header.Round, sum)
	v.cost.add(pace.unpaid(size))
	return err
}

// pacer holds the work on a base to baseRate. One subtree's may be 28 GB, which would otherwise take a core,
// the disk and the link for minutes. Each leaf passes twice: from the store, and from the archive.
type pacer struct {
	since      time.Time
	owed, paid int // bytes
}

func (p *pacer) wait(bytes int) {
	if p.owed += bytes; p.owed < jobCost {
		return
	}
	time.Sleep(time.Until(p.since.Add(cost(p.owed).at(2 * baseRate))))
	p.since, p.owed, p.paid = time.Now(), 0, p.paid+p.owed
}

// unpaid returns how much of a base's size it has not waited for.
func (p *pacer) unpaid(size int) int { return size - p.paid/2 }

// scanCertified visits this replica's leaves of a subtree. It is damage to the
// replica if they do not reach the certified root. The archiver takes no thin round
// from the ledger, so only tests have one.
func (v view) scanCertified(subtree uint8, visit func([]proof.Leaf) error) error {
	number := v.round.Header.Round
	if v.round.Thin() {
		return v.store.Scan(subtree, 0, number, visit)
	}
	root, err := tree.SubtreeRoot(v.env.Shape, func(hash func([]proof.Leaf) error) error {
		return v.store.Scan(subtree, 0, number, func(leaves []proof.Leaf) error { return cmp.Or(hash(leaves), visit(leaves)) })
	})
	if err == nil && root != v.round.Roots[subtree] {
		return &tree.DamageError{Subtree: subtree}
	}
	return err
}

func (w *baseWriter) lookUp(ctx context.Context, v view) error {
	span := v.span(v.round)
	rounds, err := v.archive.NewestBases(ctx, span.First, span.Last)
	if err != nil {
		return err
	}
	newest := map[uint8]base{}
	for subtree := range span.Subtrees {
		round, exists := rounds[subtree]
		then, err := v.Rounds.Get(min(round, v.round.Header.Round))
		if err != nil {
			return err
		}
		newest[subtree] = base{exists, round, then.Header.Leaves}
	}
	w.newest, w.checkedAt = newest, v.now
	return nil
}
