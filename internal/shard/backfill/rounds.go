package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// peersFirst is how long peers have to supply missing rounds before the archive and the certifiers are asked.
const peersFirst = time.Second

// sparing is how many times as long as a peer's rounds take on a full link passes between two askings of all the certifiers.
const sparing = 2 * proof.CommitteeSize

// feed is the reading of rounds that no peer supplies.
type feed struct {
	reading bool
	nextTry time.Duration
	// Peers have until due to supply the rounds up to goal. Just any progress would
	// not do, as a liar could then give one round a second.
	goal uint64
	due  time.Duration
	// asked is the seats that may answer, each once, so that a liar cannot fill the keeper's queue.
	asked   ballot.Seats
	askedAt time.Duration

	// reader is set while the archive has more. It has given the rounds up to given.
	reader *archive.Rounds
	given  uint64
}

// Advance reads on, if the history lacks rounds that no peer supplies. Call it
// at each tick, and whenever rounds have been stored.
func (r *Reader) Advance() {
	r.mend()
	known, f, now := r.cfg.Rounds, &r.feed, r.env.Elapsed()
	if f.reading || known.Number() >= known.HeardOf() {
		return
	}
	if f.reader != nil && known.Number() >= f.given {
		if known.Number() > f.given {
			f.reader = nil // it has been overtaken
		}
		r.readRounds()
		return
	}
	if known.Number() >= f.goal {
		f.goal, f.due = min(known.HeardOf(), known.Number()+wire.MaxRounds), now+peersFirst
	}
	if known.Age() < peersFirst && now < f.due || now < f.nextTry {
		return
	}
	f.reader, f.nextTry = nil, now+peersFirst
	if now-f.askedAt >= sparing*known.Delay() {
		f.askedAt = now
		r.askCertifiers(known.Number()+1, min(known.Batch(), wire.MaxRecent))
	}
	r.readRounds()
}

func (r *Reader) askCertifiers(from uint64, count int) {
	for _, certifier := range r.env.Roster().Certifiers() {
		r.feed.asked.Add(certifier.Index)
	}
	loop.Broadcast(r.env, r.env.Roster().Certifiers(), &wire.RoundsRequest{From: from, Count: count})
}

// TakeRecent takes a certifier's answer. It has the few rounds that the archive may lack.
func (r *Reader) TakeRecent(from roster.Node, m *wire.Recent) {
	if r.feed.asked.Has(from.Index) && len(m.Rounds) <= wire.MaxRecent {
		r.feed.asked &^= 1 << from.Index
		rounds := m.Rounds
		// An honest certifier keeps the roots. A restarted shard
		// builds on these rounds, so a liar must not get in first without them.
		if r.env.Roster().NeedsArchive(r.cfg.Shard, r.cfg.Rounds.Latest().Cut) {
			rounds = slices.DeleteFunc(slices.Clone(rounds), chain.Round.Thin)
		}
		r.cfg.Rounds.Handle(from, &wire.Rounds{Rounds: rounds, Tie: m.Tie})
	}
}

// readRounds gives the keeper the archive's next rounds.
func (r *Reader) readRounds() {
	known, f, place := r.cfg.Rounds, &r.feed, r.env.Roster().Archive
	if place == "" {
		return
	}
	reader, parent, handovers := f.reader, known.Latest(), known.Handovers()
	var batch []chain.Round
	var tie *proof.Consistency
	var err error
	f.reading = true
	r.env.Go(func() {
		ctx := context.Background() // the bucket bounds each call
		if reader == nil {
			reader, err = r.roundsAfter(ctx, place, parent, handovers)
		}
		if err == nil {
			batch, err = readBatch(ctx, reader, wire.MaxRounds)
		}
		if len(batch) > 0 {
			tie = r.tie(ctx, place, batch[len(batch)-1])
		}
	}, func() {
		f.reading, f.reader, f.given = false, reader, parent.Header.Round+uint64(len(batch))
		if err != nil {
			f.reader = nil
		}
		if err != nil && !errors.Is(err, archive.ErrNotYet) {
			r.env.Log.Warn("cannot read rounds from the archive; trying again", "error", err)
		}
		known.Handle(roster.Node{}, &wire.Rounds{Rounds: batch, Tie: tie})
	})
}

// tie runs in a job. If a round would not be believed alone, it leads from that to the end of its epoch.
func (r *Reader) tie(ctx context.Context, place string, from chain.Round) *proof.Consistency {
	if !r.cfg.Rounds.Judge().NeedsTie(from.Checkpoint()) {
		return nil
	}
	a, err := r.open(ctx, place)
	if err != nil {
		return nil
	}
	end, err := r.endOfEpoch(ctx, a, from.Header.Epoch)
	if err != nil {
		return nil
	}
	tie, err := a.Tie(ctx, from.Block, end)
	if err != nil {
		return nil
	}
	return &tie
}

// endOfEpoch runs in a job. It returns an epoch's handover, or the newest archived round if none is
// known. The seats could confirm each batch instead, but the judge asks them only about the newest
// round that it doubts, so a liar could keep it busy with later ones.
func (r *Reader) endOfEpoch(ctx context.Context, a *archive.Archive, epoch uint32) (proof.Checkpoint, error) {
	handovers := r.cfg.Rounds.Judge().Handovers()
	if int(epoch) < len(handovers) {
		return handovers[epoch].Checkpoint, nil
	}
	tip, err := a.RoundsChain().Tip(ctx)
	if err != nil {
		return proof.Checkpoint{}, err
	}
	verifier, err := r.verifier(handovers)
	if err != nil {
		return proof.Checkpoint{}, err
	}
	newest, err := a.Round(ctx, tip.Last, verifier)
	return newest.Checkpoint(), err
}

// readBatch runs in a job. It returns the rounds that came before any error.
func readBatch(ctx context.Context, reader *archive.Rounds, count int) (batch []chain.Round, err error) {
	for len(batch) < count {
		round, err := reader.Next(ctx)
		if err != nil {
			return batch, err
		}
		batch = append(batch, round)
	}
	return batch, nil
}

// roundsAfter runs in a job.
func (r *Reader) roundsAfter(ctx context.Context, place string, parent chain.Round, handovers []proof.Handover) (*archive.Rounds, error) {
	a, err := r.open(ctx, place)
	if err != nil {
		return nil, err
	}
	verifier, err := r.verifier(handovers)
	return a.RoundsAfter(parent.Block, verifier), err
}

// verifier returns one for reading the archive. It is not the judge's, which the archive must not teach.
func (r *Reader) verifier(handovers []proof.Handover) (*proof.Verifier, error) {
	verifier := proof.NewShapedVerifier(r.env.Network, r.env.Shape)
	return verifier, verifier.Learn(handovers...)
}
