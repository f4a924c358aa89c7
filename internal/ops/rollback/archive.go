package rollback

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

const (
	retryArchive = time.Second
	// slowArchive is when a read that has not ended is reported as failing. It is still waited for.
	slowArchive = 3 * time.Second
	// lookEvery is how often a running candidate compares the archive's last round with the network's.
	lookEvery = 10 * time.Second
)

var errSlow = errors.New("it does not answer")

// archived is what a replica has found in the archive at one place.
type archived struct {
	place  string
	newest wire.Latest // the latest round that it could verify, if any
	// early is a round soon after the replica's own, if the archive has one. A network that went
	// back and started without its archive may since have added its own rounds to the end.
	early chain.Round
	// reach is the last round of which the archive has a trace. A shard
	// may have archived the leaves of a round that is not there itself.
	reach uint64
	whole bool  // the end of every chain was read, so nothing later is there
	err   error // why not, once a read has failed or is slow
	begun bool  // see begunElsewhere
}

// archiveReader finds the archive's newest round for a replica that has to wait.
// It goes on trying if the replica starts without it.
type archiveReader struct {
	env   loop.Env
	open  archive.Opener
	known wire.Latest // the replica's own newest
	// found is called whenever there is news, be it only of a failure.
	found func(newest wire.Latest, early chain.Round)

	wanted, running bool
	began, nextTry  time.Duration
	last            archived
	forgotten       int // how often, so that a read from before does not count

	looking  bool
	nextLook time.Duration
}

// forget starts afresh, for a replica whose newest round is known.
func (r *archiveReader) forget(known wire.Latest) {
	r.known, r.last, r.wanted, r.running, r.nextTry = known, archived{}, false, false, 0
	r.forgotten++
}

// current returns what is known of the archive that the roster names now.
func (r *archiveReader) current() archived {
	if place := r.env.Roster().Archive; r.last.place != place {
		r.last, r.running, r.nextTry = archived{place: place}, false, 0
	}
	return r.last
}

func (r *archiveReader) tick(waiting, mayBeFirstStart bool) {
	r.wanted = r.wanted || waiting
	last, now := r.current(), r.env.Elapsed()
	if r.running && last.err == nil && now-r.began > slowArchive {
		r.last.err = errSlow
		r.found(last.newest, last.early)
	}
	if !r.wanted || r.running || last.whole || last.place == "" || now < r.nextTry {
		return
	}
	r.running, r.began = true, now
	shards, known, forgotten := r.env.Roster().Shards(), r.known, r.forgotten
	var volume []byte
	if mayBeFirstStart {
		volume = fmt.Appendf(nil, "%016x", r.env.Rand().Uint64())
	}
	result := last // a failure takes back nothing that an earlier try has seen
	r.env.Go(func() {
		result.err = r.read(&result, known, shards, volume)
		result.whole = result.err == nil
	}, func() {
		if r.current().place == result.place && r.forgotten == forgotten {
			r.last, r.running, r.nextTry = result, false, r.env.Elapsed()+retryArchive
			r.found(result.newest, result.early)
		}
	})
}

// lookAgain finds a network that has gone back with no node noticing. Nothing waits for it.
func (r *archiveReader) lookAgain(known wire.Latest) {
	found := archived{place: r.env.Roster().Archive}
	if r.looking || found.place == "" || r.env.Elapsed() < r.nextLook {
		return
	}
	r.looking = true
	r.env.Go(func() {
		ctx := context.Background()
		if _, a, err := r.open.At(ctx, found.place, r.env.Network.ID); err == nil {
			_ = r.readRounds(ctx, a, known, &found) // the archiver reports what ails the archive
		}
	}, func() {
		r.looking, r.nextLook = false, r.env.Elapsed()+lookEvery
		r.found(found.newest, found.early)
	})
}

// read runs in a job, which a share that hangs may never let end. A volume is for begunElsewhere.
func (r *archiveReader) read(found *archived, known wire.Latest, shards []uint16, volume []byte) error {
	ctx := context.Background()
	b, a, err := r.open.At(ctx, found.place, r.env.Network.ID)
	if err != nil {
		return err
	}
	failed := r.readRounds(ctx, a, known, found)
	for _, shard := range shards {
		if archive.Unreachable(failed) {
			break
		}
		end, err := a.LeavesChain(shard).Find(ctx, archive.Newest)
		if err == nil {
			found.reach = max(found.reach, end.Last)
		} else {
			failed = err
		}
	}
	if failed != nil {
		return failed
	}
	traced, err := a.NewestRound(ctx, shards) // signed spends and bases too, but all or nothing
	found.reach = max(found.reach, traced)
	if err == nil && volume != nil && found.reach == 0 {
		found.begun, err = begunElsewhere(ctx, r.env, b, volume)
	}
	return err
}

func (r *archiveReader) readRounds(ctx context.Context, a *archive.Archive, known wire.Latest, found *archived) error {
	verifier := proof.NewShapedVerifier(r.env.Network, r.env.Shape)
	if err := verifier.Learn(known.Handovers...); err != nil {
		return err
	}
	round, reach, err := newestRound(ctx, a, verifier, known.Round.Header.Round)
	found.reach = max(found.reach, reach)
	found.newest = later(found.newest, wire.Latest{Round: round, Handovers: verifier.Handovers()})
	// The rounds that were locked when the replica stopped are the same on any chain.
	if first := known.Round.Header.Round + ballot.MaxAncestors + 2; first < round.Header.Round {
		if early, err := a.Round(ctx, first, verifier); err == nil {
			found.early = early
		}
	}
	return err
}

// newestRound returns the archive's last round, and its number, which is known even if the round is
// damaged. Any that is later than known then still shows that the replica has gone back, so it tries
// a few, the furthest first. If not even the number can be read, it also returns an error.
func newestRound(ctx context.Context, a *archive.Archive, verifier *proof.Verifier, known uint64) (round chain.Round, last uint64, err error) {
	end, endErr := a.RoundsChain().Find(ctx, archive.Newest)
	if archive.Unreachable(endErr) || endErr == nil && end.Last == 0 {
		return chain.Round{}, 0, endErr
	}
	var numbers []uint64
	span := uint64(1) << 32 // over a century, if the end cannot be read
	if endErr == nil {
		numbers, last, span = []uint64{end.Last, end.First - 1}, end.Last, end.Last-min(known, end.Last)
	}
	for bit := bits.Len64(span) - 1; bit >= 0; bit-- {
		numbers = append(numbers, known+1<<bit)
	}
	for _, number := range numbers {
		round, err := a.RoundOfAnyEpoch(ctx, number, verifier)
		if err == nil {
			return round, last, endErr
		}
		if archive.Unreachable(err) || errors.Is(err, archive.ErrNoHandover) {
			return chain.Round{}, last, err
		}
	}
	return chain.Round{}, last, endErr
}
