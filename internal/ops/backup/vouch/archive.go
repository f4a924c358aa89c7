package vouch

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sort"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

const retryArchive = time.Second

var errNoHandover = errors.New("the archive has rounds of a later committee, and the handover to it cannot be read")

// archiveReader finds the archive's newest round, once, for a replica that had to wait at its
// start. It goes on trying if the replica starts without it.
type archiveReader struct {
	env   loop.Env
	open  func(place string) (bucket.Bucket, error)
	known wire.Latest // the replica's own newest
	// found also gets a round soon after known, if the archive has one. A network that went
	// back and started without its archive may since have added its own rounds to the end.
	found func(newest wire.Latest, early chain.Round)

	wanted, running, done bool
	nextTry               time.Duration
	err                   error       // of the last try
	newest                wire.Latest // the genesis if the archive has no round
}

func (r *archiveReader) tick(waiting bool) {
	r.wanted = r.wanted || waiting
	place := r.env.Roster().Archive
	if !r.wanted || r.running || r.done || place == "" || r.env.Elapsed() < r.nextTry {
		return
	}
	r.running = true
	var newest wire.Latest
	var early chain.Round
	var err error
	r.env.Go(func() { newest, early, err = r.read(place) }, func() {
		r.running, r.err, r.nextTry = false, err, r.env.Elapsed()+retryArchive
		if err == nil {
			r.done, r.newest = true, newest
			r.found(newest, early)
		}
	})
}

// trouble ends a sentence with why the archive has not been read.
func (r *archiveReader) trouble() string {
	if r.err == nil {
		return ""
	}
	return fmt.Sprintf(" (%v)", r.err)
}

// read runs in a job.
func (r *archiveReader) read(place string) (newest wire.Latest, early chain.Round, err error) {
	ctx := context.Background() // the bucket bounds each call
	open := r.open
	if open == nil {
		open = bucket.Open
	}
	b, err := open(place)
	if err != nil {
		return newest, early, err
	}
	a, err := archive.Open(ctx, b, r.env.Network.ID)
	if err != nil {
		return newest, early, err
	}
	verifier := proof.NewShapedVerifier(r.env.Network, r.env.Shape)
	if err := verifier.Learn(r.known.Handovers...); err != nil {
		return newest, early, err
	}
	round, err := newestRound(ctx, a, verifier, r.known.Round.Header.Round)
	if err == nil && round.Thin() && round.Header.Round > r.known.Round.Header.Round {
		err = fmt.Errorf("the archive has round %d, but not its subtree roots", round.Header.Round)
	}
	// The rounds that were locked when the replica stopped are the same on any chain.
	if first := r.known.Round.Header.Round + ballot.MaxAncestors + 2; err == nil && first < round.Header.Round {
		if found, err := a.Round(ctx, first, verifier); err == nil {
			early = found
		}
	}
	return wire.Latest{Round: round, Handovers: verifier.Handovers()}, early, err
}

// newestRound returns the archive's last round. If that is damaged, any that is later than
// known still shows that the replica has gone back, so it tries a few, the furthest first.
func newestRound(ctx context.Context, a *archive.Archive, verifier *proof.Verifier, known uint64) (chain.Round, error) {
	end, err := a.RoundsChain().Find(ctx, archive.Newest)
	if archive.Unreachable(err) || err == nil && end.Last == 0 {
		return chain.Round{}, err
	}
	var numbers []uint64
	span := uint64(1) << 32 // over a century, if the end cannot be read
	if err == nil {
		numbers, span = []uint64{end.Last, end.First - 1}, end.Last-min(known, end.Last)
	}
	for bit := bits.Len64(span) - 1; bit >= 0; bit-- {
		numbers = append(numbers, known+1<<bit)
	}
	for _, number := range numbers {
		round, err := roundOfAnyEpoch(ctx, a, verifier, number)
		if err == nil || archive.Unreachable(err) || errors.Is(err, errNoHandover) {
			return round, err
		}
	}
	return chain.Round{}, nil
}

// roundOfAnyEpoch reads a round, and teaches the verifier the handovers that it lacks for it.
// A binary search for the first round of an unknown epoch reads the round before, which is one.
func roundOfAnyEpoch(ctx context.Context, a *archive.Archive, verifier *proof.Verifier, number uint64) (chain.Round, error) {
	for {
		round, err := a.Round(ctx, number, verifier)
		if !errors.Is(err, proof.ErrUnknownEpoch) {
			return round, err
		}
		epoch := verifier.Epoch()
		sort.Search(int(number), func(i int) bool {
			_, err := a.Round(ctx, uint64(i)+1, verifier)
			return errors.Is(err, proof.ErrUnknownEpoch)
		})
		if verifier.Epoch() == epoch {
			return round, fmt.Errorf("%w: %w", errNoHandover, err)
		}
	}
}
