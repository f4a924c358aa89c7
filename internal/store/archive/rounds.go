package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/votes"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The body of a run of rounds has a record of package disk for each of each round's chain.Parts.
//
// An idle round leaves out its roots, which are its parent's, unless its number
// is a multiple of rootsEvery. So does a round that was thin when it was archived.
const rootsEvery = 16

// PutRounds stores consecutive rounds, which follow parent. If the chain already
// has a run from there, the error matches fs.ErrExist.
func (a *Archive) PutRounds(ctx context.Context, parent proof.Header, rounds []chain.Round) (size int, err error) {
	object := newObject(0)
	for _, r := range rounds {
		if r.Header.Root == parent.Root && r.Header.Round%rootsEvery != 0 {
			r.Roots = nil
		}
		for _, field := range r.Parts() {
			object = disk.AppendRecord(object, field)
		}
		parent = r.Header
	}
	first := rounds[0].Header.Round
	return len(object), a.put(ctx, roundsSeries.name(first), header{Kind: kindRounds, First: first, Last: parent.Round}, object)
}

func parseRounds(o object) (rounds []chain.Round, err error) {
	for rest := o.body; len(rest) > 0; {
		var fields chain.Parts
		for i := 0; i < len(fields) && err == nil; i++ {
			fields[i], rest, err = disk.ReadRecord(rest)
		}
		var r chain.Round
		if err == nil {
			r, err = fields.Parse()
		}
		if err != nil {
			return nil, o.blame(fmt.Errorf("%w: %w", ErrDamaged, err))
		}
		if r.Header.Round != o.First+uint64(len(rounds)) {
			return nil, o.blame(fmt.Errorf("%w: round %d is out of place", ErrDamaged, r.Header.Round))
		}
		rounds = append(rounds, r)
	}
	if uint64(len(rounds)) != o.Last-o.First+1 {
		return nil, o.blame(fmt.Errorf("%w: it has %d of the rounds %d to %d", ErrDamaged, len(rounds), o.First, o.Last))
	}
	return rounds, nil
}

// Rounds yields verified rounds in order. It is not safe for concurrent use.
type Rounds struct {
	walker   *walker
	verifier *proof.Verifier
	parent   chain.Block
	run      object // of the round that was last looked at
	waiting  []waitingRound
	failure  error // of reading the run after those
}

type waitingRound struct {
	chain.Round
	run           string
	tried, signed bool // its signatures have been checked with others', and are valid
}

// RoundsAfter returns the rounds that follow one which the caller trusts. The
// verifier must know that round's committee, and learns the later ones.
func (a *Archive) RoundsAfter(parent chain.Block, verifier *proof.Verifier) *Rounds {
	return &Rounds{walker: a.RoundsChain().walk(parent.Header.Round + 1), verifier: verifier, parent: parent}
}

// Next returns a round that is certified and follows the one before. It is thin
// only if it was when it was archived. At the end the error matches ErrNotYet.
func (r *Rounds) Next(ctx context.Context) (round chain.Round, err error) {
	if err := r.fill(ctx); err != nil {
		return round, err
	}
	round, r.run = r.waiting[0].Round, object{name: r.waiting[0].run}
	if round.Thin() && round.Header.Root == r.parent.Header.Root {
		round.Roots = r.parent.Roots
	}
	if r.waiting[0].signed && round.Next == nil {
		err = cmp.Or(round.CheckThin(), r.verifier.VerifyVotesWith(round.Checkpoint(), func(proof.PublicKey, []byte, proof.Signature) bool { return true }))
	} else {
		err = round.VerifyThin(r.verifier)
	}
	if err == nil {
		err = round.Follows(r.parent)
	}
	if err != nil {
		return chain.Round{}, r.run.blame(err)
	}
	r.parent, r.waiting = round.Block, r.waiting[1:]
	return round, nil
}

// fill makes sure that a round is waiting. It checks the signatures of as many as have been read ahead together, which is many times quicker.
func (r *Rounds) fill(ctx context.Context) (err error) {
	if len(r.waiting) > 0 && r.waiting[0].tried {
		return nil
	}
	for r.failure == nil && (len(r.waiting) == 0 || len(r.waiting) < votes.Batch && len(r.walker.ahead) > 0) {
		r.failure = r.readRun(ctx)
	}
	if len(r.waiting) == 0 {
		err, r.failure = r.failure, nil
		return err
	}
	batch := make([]chain.Round, min(len(r.waiting), votes.Batch))
	for i := range batch {
		batch[i] = r.waiting[i].Round
	}
	for i, err := range votes.Verify(r.verifier, batch) {
		r.waiting[i].tried, r.waiting[i].signed = true, err == nil
	}
	return nil
}

func (r *Rounds) readRun(ctx context.Context) error {
	run, err := r.walker.read(ctx)
	if err != nil {
		return err
	}
	rounds, err := parseRounds(run)
	for _, round := range rounds {
		if round.Header.Round > r.parent.Header.Round {
			r.waiting = append(r.waiting, waitingRound{Round: round, run: run.name})
		}
	}
	return err
}

// Round returns one round, without reading all those before it. The verifier
// must know its committee, and only its own votes vouch for it.
func (a *Archive) Round(ctx context.Context, number uint64, verifier *proof.Verifier) (chain.Round, error) {
	round, run, err := a.storedRound(ctx, number)
	if err != nil {
		return chain.Round{}, err
	}
	return round, run.blame(round.VerifyThin(verifier))
}

// ErrNoHandover means that a round's committee cannot be learned from the archive.
var ErrNoHandover = errors.New("the archive has rounds of a later committee, and the handover to it cannot be read")

// RoundOfAnyEpoch is Round, and teaches the verifier the handovers that it lacks for it.
// A binary search for the first round of an unknown epoch reads the round before, which is one.
func (a *Archive) RoundOfAnyEpoch(ctx context.Context, number uint64, verifier *proof.Verifier) (chain.Round, error) {
	for {
		epoch := verifier.Epoch()
		round, err := a.Round(ctx, number, verifier)
		if !errors.Is(err, proof.ErrUnknownEpoch) {
			return round, err
		}
		sort.Search(int(number), func(i int) bool {
			_, err := a.Round(ctx, uint64(i)+1, verifier)
			return errors.Is(err, proof.ErrUnknownEpoch)
		})
		if verifier.Epoch() == epoch {
			return round, fmt.Errorf("%w: %w", ErrNoHandover, err)
		}
	}
}

// storedRound returns one round, unverified, and the object that holds it.
func (a *Archive) storedRound(ctx context.Context, number uint64) (round chain.Round, run object, err error) {
	if number == 0 {
		return round, run, errors.New("round 0 is in the network's own files, and not in its archive")
	}
	// An idle round's roots are in an earlier one. If that is damaged, the round may still be whole.
	round, run, err = a.readUpTo(ctx, max(1, number-number%rootsEvery), number)
	if err != nil && !Unreachable(err) && !errors.Is(err, ErrNotYet) {
		return a.readUpTo(ctx, number, number)
	}
	return round, run, err
}

func (a *Archive) readUpTo(ctx context.Context, from, number uint64) (round chain.Round, run object, err error) {
	walker := a.RoundsChain().walk(from)
	walker.limit = number
	for round.Header.Round < number {
		run, err = walker.read(ctx)
		if err != nil {
			return chain.Round{}, run, err
		}
		rounds, err := parseRounds(run)
		if err != nil {
			return chain.Round{}, run, err
		}
		for _, next := range rounds[:min(run.Last, number)-run.First+1] {
			if next.Thin() && next.Header.Root == round.Header.Root {
				next.Roots = round.Roots
			}
			round = next
		}
	}
	return round, run, nil
}

// storedBlocks returns those of some rounds that the archive has, unverified.
func (a *Archive) storedBlocks(ctx context.Context, first, last uint64) (map[uint64]chain.Block, error) {
	blocks, next := map[uint64]chain.Block{}, max(1, first-first%rootsEvery)
	for walker := a.RoundsChain().walk(next); next <= last; {
		run, err := walker.read(ctx)
		var rounds []chain.Round
		if err == nil {
			rounds, err = parseRounds(run)
		}
		if err != nil && !Unreachable(err) {
			next, err = a.NextRounds(ctx, next)
			walker = a.RoundsChain().walk(next)
		}
		if err != nil {
			return nil, err
		}
		for _, round := range rounds {
			number := round.Header.Round
			if parent := blocks[number-1]; round.Thin() && round.Header.Root == parent.Header.Root {
				round.Roots = parent.Roots
			}
			blocks[number], next = round.Block, number+1
		}
	}
	return blocks, nil
}

// NextRounds returns the first round of the first object that starts after a round, or Newest if none does.
func (a *Archive) NextRounds(ctx context.Context, after uint64) (uint64, error) {
	return a.above(ctx, roundsSeries, after)
}
