// Package lostdata finds everything that a lost shard held, and checks it against a
// certified round. It is the half of `keelstone recover` that deals in data; package
// newlog is the half that gives the shard a new log.
//
// Nearly all of it is in the archive, or in a backup. The last seconds are with the
// checkers, and the last rounds with the voters. Whatever the archive lacks is first
// staged on top of it, for all lost shards together. That is then read as a new replica
// will read it, with no other source, and only if it gives the certified roots is it written.
//
// What is written is only what the lost replicas would have written. So any step may be repeated.
//
// A [Drill] reads an archive in the same way, and only says whether it would do.
package lostdata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// Config is what a Search stands on.
type Config struct {
	Network *proof.Network
	Genesis chain.Block
	Roster  func() *roster.Roster
	// Verifier knows the committee of every round that the Search is given.
	Verifier *proof.Verifier
	Archive  *archive.Archive // nil if there is none
	// Formers open the places that the archive has left. They are read only for what nothing else has.
	Formers []func() (*archive.Archive, error)
	// Consult hands a node a message, and returns the replies that it has ready.
	Consult func(ctx context.Context, to roster.Node, m any) ([]any, error)
	// Shards are the lost ones.
	Shards []uint16
	// Dir is a folder of its own, which outlives the command.
	Dir string
	// Say gets a line for each step taken, and Waiting what is being done. Waiting may be called concurrently.
	Say, Waiting func(string)
}

// Search serves one command. It is not safe for concurrent use.
type Search struct {
	Config
	judge   *trust.Judge
	backups map[uint16]*backupCopy
	opened  map[int]*archive.Archive // of Formers; nil for one that cannot be read

	told        map[uint64]chain.Round      // what nodes last gave, and is believed
	variants    map[kept.Request][]*variant // of each slice that was fetched and is not archived yet
	uncertified map[proof.Hash]chain.Block  // by their headers' hashes
	written     []string                    // what to say once the staged writes have been made
	inFormer    bool                        // the last round that the archive lacked came from a former one
	unreachable unreachable
	patience    time.Duration
	waited      [roster.Seats]time.Duration // in this step; see askAll
}

// New returns a Search that has found nothing yet. The caller must call Close.
func New(cfg Config) *Search {
	cfg.Archive = cfg.Archive.Patient()
	return &Search{
		Config: cfg, judge: trust.New(cfg.Verifier, cfg.Roster), backups: map[uint16]*backupCopy{}, told: map[uint64]chain.Round{},
		variants: map[kept.Request][]*variant{}, uncertified: map[proof.Hash]chain.Block{}, opened: map[int]*archive.Archive{}, patience: firstPatience,
	}
}

// Prepare checks that the lost shards can be rebuilt at a certified round: that
// their leaves give its roots, and that every round before it can be had. Only then
// does it complete the archive. Otherwise it says, for each shard, what is missing.
func (r *Search) Prepare(ctx context.Context, latest chain.Round) error {
	r.judge.Believe(latest.Header)
	return r.persist(ctx, func() error { return r.staged(ctx, func() error { return r.prepare(ctx, latest) }) })
}

func (r *Search) prepare(ctx context.Context, latest chain.Round) error {
	r.told[latest.Header.Round] = latest
	if err := r.checkHistory(ctx, latest); err != nil {
		return err
	}
	var errs []error
	for _, shard := range r.parentsFirst(latest.Cut) {
		err := r.mendRecent(ctx, shard, latest)
		if err == nil {
			err = r.prepareShard(ctx, shard, latest)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (r *Search) prepareShard(ctx context.Context, shard uint16, latest chain.Round) error {
	err := r.fillGaps(ctx, shard, latest)
	if err == nil {
		err = r.stageTail(ctx, shard, latest)
	}
	if err == nil && r.backups[shard] == nil { // or else the first new replica gets the backup's copy, which has been checked
		err = r.rehearse(ctx, shard, r.wantOf(shard, latest.Block))
	}
	return err
}

// parentsFirst orders the lost shards by their ranges. A shard's leaves from before its birth are in the tail of one below it.
func (r *Search) parentsFirst(cut proof.Cut) []uint16 {
	return slices.SortedFunc(slices.Values(r.Shards), func(a, b uint16) int {
		one, _ := cut.Of(a)
		other, _ := cut.Of(b)
		return cmp.Compare(one.First, other.First)
	})
}

// stageTail finds what the archive lacks of a shard, and adds what is known to be right.
func (r *Search) stageTail(ctx context.Context, shard uint16, latest chain.Round) error {
	if err := r.archiveSure(ctx, shard, latest); err != nil {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	t, err := r.findTail(ctx, shard, latest, nil)
	if err != nil {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	if t.doubtful() || r.backups[shard] != nil {
		if err := r.verify(ctx, t, latest.Block, true); err != nil {
			return err
		}
	}
	return r.archiveTail(ctx, t)
}

// Complete is for the rounds that have been certified since Prepare. It adds to the
// archive whatever it lacks of the lost shards, up to the last of them. They need not be known to any node.
func (r *Search) Complete(ctx context.Context, rounds []chain.Round) error {
	for _, round := range rounds {
		r.judge.Believe(round.Header)
	}
	return r.persist(ctx, func() error { return r.staged(ctx, func() error { return r.complete(ctx, rounds) }) })
}

func (r *Search) complete(ctx context.Context, rounds []chain.Round) error {
	for _, round := range rounds {
		r.told[round.Header.Round] = round
	}
	latest := rounds[len(rounds)-1]
	if err := r.archiveRounds(ctx, latest.Header.Round, latest); err != nil {
		return err
	}
	for _, shard := range r.parentsFirst(latest.Cut) {
		if err := r.stageTail(ctx, shard, latest); err != nil {
			return err
		}
	}
	return nil
}

// Secure returns nil if some shards' leaves can be had up to a round that is locked
// and not certified, and stores those that only checkers have. A round's uncertified
// ancestors must have been passed to it before.
func (r *Search) Secure(ctx context.Context, block chain.Block, shards []uint16) error {
	// It tries once: a round that fails may be passed over, and if it cannot be, it is tried again.
	_, err := r.attempt(func() error { return r.secure(ctx, block, shards) })
	return err
}

func (r *Search) secure(ctx context.Context, block chain.Block, shards []uint16) error {
	r.uncertified[block.Header.Hash()] = block
	var above []chain.Block
	for b, known := block, true; known; b, known = r.uncertified[b.Header.Previous] {
		above = slices.Insert(above, 0, b)
	}
	base, err := r.round(ctx, above[0].Header.Round-1)
	if err != nil {
		return err
	}
	if err := above[0].Follows(base.Block); err != nil {
		return err
	}
	for _, shard := range shards {
		t, err := r.findTail(ctx, shard, base, above)
		if err == nil && len(t.missing) == 0 && t.doubtful() {
			err = r.verify(ctx, t, block, false)
		}
		if err == nil && len(t.missing) > 0 {
			err = r.explainMissing(t)
		}
		if err == nil {
			err = r.save(t)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
