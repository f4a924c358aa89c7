package lostdata

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// Drill describes a check of an archive.
type Drill struct {
	Network *proof.Network
	Archive *archive.Archive
	Scratch disk.FS // an empty folder, which the caller removes
	// Running is the network's newest round, if it answers. The archive must reach
	// that, and has until the patience is over to do so.
	Running  *proof.Header
	Patience time.Duration
	// To, if not zero, is the round to check in place of the newest.
	To uint64
	// SpendsFrom is the first round whose signed spends must be there. If it is zero, the archive says.
	SpendsFrom uint64
	// Waiting is told what is being done. It may be called concurrently.
	Waiting func(string)
}

// Verdict is what a Drill has found.
type Verdict struct {
	// Round is the one whose leaves were checked: the last that the archive has.
	Round proof.Header
	// Recoverable says that every shard could be recovered, perhaps despite some problems.
	Recoverable bool
	Problems    []Problem
}

// Problem is something that a recovery or a mirror would find missing or damaged.
type Problem struct {
	Object string `json:"object,omitempty"`
	What   string `json:"what"`
}

// ProblemOf describes an error, and names its object if it has one.
func ProblemOf(err error) Problem {
	if object, is := errors.AsType[*archive.ObjectError](err); is {
		return Problem{object.Name, object.Err.Error()}
	}
	return Problem{What: err.Error()}
}

// drill is one run of a Drill.
type drill struct {
	Drill
	Verdict
	deadline time.Time
}

// Run reads what a recovery of every shard would, with no help from any node: each
// round from the genesis, and then every leaf of the last. Last come the signed spends, which a mirror needs.
// An error means that it could not tell.
func (d Drill) Run(ctx context.Context) (Verdict, error) {
	run := &drill{Drill: d, Verdict: Verdict{Recoverable: true}}
	latest, err := run.readRounds(ctx)
	if err == nil {
		run.Round = latest.Header
		err = run.readLeaves(ctx, latest)
	}
	for _, span := range latest.Cut {
		if err == nil && run.Recoverable {
			err = run.checkEnd(ctx, span.Shard)
		}
		if err == nil {
			err = run.readSpends(ctx, span.Shard)
		}
	}
	if err == nil {
		err = run.readIndexes(ctx)
	}
	if archive.Unreachable(err) {
		err = fmt.Errorf("cannot tell whether the archive is sound, since some of it could not be read: %w", err)
	}
	return run.Verdict, err
}

// add records each of the errors that err joins.
func (d *drill) add(err error) {
	if joined, is := err.(interface{ Unwrap() []error }); is {
		for _, err := range joined.Unwrap() {
			d.add(err)
		}
		return
	}
	if problem := ProblemOf(err); !slices.Contains(d.Problems, problem) {
		d.Problems = append(d.Problems, problem)
	}
}

// fail is add, for what no recovery gets past.
func (d *drill) fail(err error) {
	d.Recoverable = false
	d.add(err)
}

// await gives the replicas a moment to write more. It reports false once the patience is over.
func (d *drill) await(ctx context.Context) bool {
	if d.deadline.IsZero() {
		d.deadline = time.Now().Add(d.Patience)
	}
	if time.Now().After(d.deadline) {
		return false
	}
	select {
	case <-time.After(min(d.Network.RoundLength, time.Second)):
		return true
	case <-ctx.Done():
		return false
	}
}

// readRounds verifies the rounds, and returns the last. It goes on past a bad object, to name them all.
func (d *drill) readRounds(ctx context.Context) (chain.Block, error) {
	latest, err := chain.ThinGenesis(d.Network)
	if err != nil {
		return latest, err
	}
	verifier := proof.NewVerifier(d.Network)
	rounds := d.Archive.RoundsAfter(latest, verifier)
	goal, witness := d.To, "--to asks for"
	for hasGoal := d.To > 0; !hasGoal || latest.Header.Round < goal; {
		round, err := rounds.Next(ctx)
		switch {
		case ctx.Err() != nil || archive.Unreachable(err):
			return latest, errors.Join(ctx.Err(), err)
		case err == nil:
			latest = round.Block
			d.Waiting(fmt.Sprint("reading rounds: ", latest.Header.Round))
			if d.Running != nil && d.Running.Round == latest.Header.Round && *d.Running != latest.Header {
				d.fail(fmt.Errorf("the archive and the network have different rounds %d", latest.Header.Round))
			}
		case !errors.Is(err, archive.ErrNotYet):
			d.fail(err)
			next, found, err := d.nextSoundRound(ctx, latest.Header.Round+1, verifier)
			if !found || hasGoal && next.Header.Round > goal {
				return latest, err
			}
			latest, rounds = next, d.Archive.RoundsAfter(next, verifier)
		case !hasGoal:
			goal, witness, err = d.newestKnown(ctx, latest.Cut)
			if err != nil {
				return latest, err
			}
			hasGoal = true
		case !d.await(ctx):
			d.fail(fmt.Errorf("the archive's rounds end at %d, but %s round %d", latest.Header.Round, witness, goal))
			d.fail(err)
			return latest, ctx.Err()
		}
	}
	return latest, nil
}

// nextSoundRound returns the first round of the first sound object after the one that holds a round.
func (d *drill) nextSoundRound(ctx context.Context, after uint64, verifier *proof.Verifier) (next chain.Block, found bool, err error) {
	for {
		after, err = d.Archive.NextRounds(ctx, after)
		if err != nil || after == archive.Newest {
			return next, false, err
		}
		round, err := d.Archive.Round(ctx, after, verifier)
		if err == nil || archive.Unreachable(err) {
			return round.Block, err == nil, err
		}
		d.fail(err)
	}
}

// newestKnown returns the newest round that something shows to exist, and what shows it.
// An archive that has lost its end looks whole from the inside, unless leaves or bases outlast the rounds.
func (d *drill) newestKnown(ctx context.Context, cut proof.Cut) (newest uint64, witness string, err error) {
	if d.Running != nil {
		newest, witness = d.Running.Round, "the network has certified"
	}
	bases, err := d.Archive.NewestBases(ctx, 0, proof.Subtrees-1)
	if err != nil {
		return 0, "", err
	}
	rounds := slices.Collect(maps.Values(bases))
	for _, shard := range cut {
		end, err := d.Archive.LeavesChain(shard.Shard).Find(ctx, archive.Newest)
		if archive.Unreachable(err) {
			return 0, "", err
		}
		if err != nil {
			d.add(err)
		}
		rounds = append(rounds, end.Last)
	}
	if own := slices.Max(rounds); own > newest {
		return own, "it has leaves of", nil
	}
	return newest, witness, nil
}

// readLeaves checks every subtree against a round. On a running network a round's leaves
// may be written a little after the round, so it waits before each try.
func (d *drill) readLeaves(ctx context.Context, round chain.Block) error {
	d.deadline = time.Time{}
	d.await(ctx)
	want := archive.Want{Round: round, Last: proof.Subtrees - 1, Shape: proof.Standard, Scratch: d.Scratch, Genesis: genesis.Of(d.Network)}
	for {
		d.Waiting("reading the leaves since the bases")
		source, err := d.Archive.Source(ctx, want)
		if err == nil {
			var begun atomic.Int32
			err = source.Check(func(uint8) func([]proof.Leaf) error {
				d.Waiting(fmt.Sprintf("checking %d of %d subtrees", min(begun.Add(1), proof.Subtrees), proof.Subtrees))
				return func([]proof.Leaf) error { return nil }
			})
		}
		unread := err
		if err == nil {
			unread = errors.Join(source.Damage()...)
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case archive.Unreachable(unread):
			return unread
		case err == nil:
			for _, damage := range source.Damage() {
				d.add(damage)
			}
			return nil
		case d.Running == nil || !errors.Is(err, archive.ErrNotYet) || !d.await(ctx):
			d.fail(err)
			return nil
		}
	}
}

// checkEnd names a shard's last runs if they are missing, though bases or signed spends have stood in for them.
func (d *drill) checkEnd(ctx context.Context, shard uint16) error {
	for d.deadline = (time.Time{}); ; {
		err := d.Archive.CheckEnd(ctx, d.Network, shard, d.Round.Round)
		if err == nil || archive.Unreachable(err) {
			return err
		}
		if !errors.Is(err, archive.ErrMissing) || !d.await(ctx) {
			d.add(err)
			return ctx.Err()
		}
	}
}

// readIndexes names the packs that were read only by getting past their indexes.
func (d *drill) readIndexes(ctx context.Context) error {
	from, err := d.firstSpends(ctx)
	if err != nil {
		return err
	}
	d.Waiting("reading the indexes of the packs")
	damage, err := d.Archive.DamagedIndexes(ctx, from)
	for _, fault := range damage {
		d.add(fault)
	}
	return err
}

// spendsReaders is how many objects of spends are read at once, and maxNamed how many bad ones of a shard are named.
const spendsReaders, maxNamed = 8, 20

func (d *drill) firstSpends(ctx context.Context) (uint64, error) {
	if d.SpendsFrom > 0 {
		return d.SpendsFrom, nil
	}
	from, err := d.Archive.SpendsFrom(ctx)
	if errors.Is(err, archive.ErrDamaged) {
		d.add(err)
		return from, nil
	}
	return from, err
}

// readSpends checks the signed spends of each round in which a shard added leaves.
func (d *drill) readSpends(ctx context.Context, shard uint16) error {
	from, err := d.firstSpends(ctx)
	if err == nil {
		from, err = d.Archive.StartOfRun(ctx, shard, from)
	}
	if err != nil {
		return err
	}
	bad := 0
	for from <= d.Round.Round {
		d.Waiting(fmt.Sprintf("reading the signed spends of shard %d: round %d of %d", shard, from, d.Round.Round))
		stretch, err := d.Archive.StretchFrom(ctx, shard, from)
		if err != nil {
			return err
		}
		vanished, err := d.Archive.Vanished(ctx, d.Network, stretch, d.Round.Round)
		if err != nil {
			return err
		}
		runs := slices.DeleteFunc(stretch.Runs, func(first uint64) bool { return first > d.Round.Round })
		faults := make([]error, len(runs))
		err = parallel.Run(len(runs), spendsReaders, func(i int) error {
			if _, faults[i] = d.Archive.CheckSpends(ctx, shard, runs[i]); archive.Unreachable(faults[i]) {
				return faults[i]
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		for _, fault := range slices.DeleteFunc(append(vanished, faults...), func(err error) bool { return err == nil }) {
			if bad++; bad <= maxNamed {
				d.add(fault)
			}
		}
		from = stretch.Next
	}
	if bad > maxNamed {
		d.add(fmt.Errorf("shard %d has %d more objects of spends that are missing or damaged; if you have deleted old ones, give --spends-from", shard, bad-maxNamed))
	}
	return nil
}
