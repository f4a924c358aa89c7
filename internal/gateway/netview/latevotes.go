package netview

import (
	"cmp"
	"context"
	"time"

	"keelstone.example/keelstone/proof"
)

// A round is announced with the votes that came promptly, and spenders get their proofs with
// just those. Any others follow. Lookups and bundles carry them too, because a
// stored proof verifies only while five of its signers still sit.

// lateVotesWait is how long after a round's arrival a bundle may wait for its late votes.
const lateVotesWait = 500 * time.Millisecond

// Fullest returns the same round with the most votes that have come for it.
func (r *Round) Fullest() *Round {
	if fuller := r.fuller.Load(); fuller != nil {
		return fuller
	}
	return r
}

// Lean returns the same round with only five votes.
func (r *Round) Lean() *Round { return cmp.Or(r.lean, r) }

func (r *Round) votes() int { return len(r.Fullest().Checkpoint().Votes) }

// takeLateVotes keeps c if it has more votes for a round that is already believed.
func (ch *Chain) takeLateVotes(c proof.Checkpoint) error {
	r := ch.Kept(c.Round)
	if r == nil || r.Header() != c.Header || len(c.Votes) <= r.votes() {
		return nil
	}
	certified, err := ch.judge.Votes(c)
	if err != nil {
		return err
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if len(c.Votes) > r.votes() {
		r.fuller.Store(&Round{Certified: certified, Encoded: c.Append(nil), shorterBy: ch.shorterBy})
		ch.replace(*ch.Tip()) // which wakes AwaitVotes
	}
	return nil
}

// AwaitVotes returns c with the most votes that its round has. If the round has
// only just come, it first waits for as many votes as the round before it got.
// So a slow certifier is waited for, and one that is down is not.
func (ch *Chain) AwaitVotes(ctx context.Context, c proof.Checkpoint) proof.Checkpoint {
	r, before := ch.Kept(c.Round), ch.Kept(c.Round-1)
	if r == nil || r.Header() != c.Header {
		return c
	}
	ctx, cancel := context.WithTimeout(ctx, ch.Tip().since+lateVotesWait-ch.clock.Elapsed())
	defer cancel()
	for t := ch.Tip(); t.Newest == r && before != nil && r.votes() < before.votes() && ctx.Err() == nil; t = ch.Tip() {
		select {
		case <-t.Replaced:
		case <-ctx.Done():
		}
	}
	return r.Fullest().Checkpoint()
}
