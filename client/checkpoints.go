package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// maxCheckpoints bounds the verified checkpoints that a client remembers.
const maxCheckpoints = 64

// round is a checkpoint whose votes are valid. Its epoch may end at any time, so
// each use of it checks that it is current, or gets its history path.
type round struct {
	*proof.Certified
	checkpoint proof.Checkpoint
	hash       proof.Hash
	// linked is set once it is known to be on the held chain, and fork once it is known not to be. held.mu guards fork.
	linked atomic.Bool
	fork   *ForkError
}

// checkpoints is what a client has verified. It checks each checkpoint once, however many connections deliver it.
type checkpoints struct {
	verifier *proof.Verifier
	newest   atomic.Uint64 // of the rounds verified; no "unspent" may be older

	held          held
	heldNumber    atomic.Uint64 // of held.tip, or zero
	saver         saver
	reports       reports
	confirmations confirmations

	mu          sync.RWMutex
	known       map[string]*round // by binary form
	newestEpoch uint32            // of round newest
}

func newCheckpoints(network *proof.Network) *checkpoints {
	return &checkpoints{
		verifier: proof.NewVerifier(network), known: map[string]*round{},
		reports: reports{latest: map[reportKind]sentReport{}},
	}
}

func (c *checkpoints) verify(encoded []byte) (*round, error) {
	c.mu.RLock()
	r := c.known[string(encoded)]
	c.mu.RUnlock()
	if r != nil {
		return r, nil
	}
	// The lock is held while verifying, as every stream gets a new round at once.
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.known[string(encoded)]; r != nil {
		return r, nil
	}
	checkpoint, err := proof.ParseCheckpoint(encoded)
	if err != nil {
		return nil, err
	}
	certified, err := c.verifier.VerifyVotes(checkpoint)
	if err != nil {
		return nil, err
	}
	if len(c.known) >= maxCheckpoints {
		clear(c.known)
	}
	r = &round{Certified: certified, checkpoint: checkpoint, hash: checkpoint.Hash()}
	c.known[string(encoded)] = r
	// A later epoch outranks any round number, which retired keys may have made up.
	if checkpoint.Epoch > c.newestEpoch || checkpoint.Epoch == c.newestEpoch && checkpoint.Round > c.newest.Load() {
		c.newestEpoch = checkpoint.Epoch
		c.newest.Store(checkpoint.Round)
	}
	return r, nil
}

// lowered returns what is left of a floor, the newest round that was verified when a call began.
// That round falls only when a later epoch or a fork shows that it was another chain's.
func (c *checkpoints) lowered(floor uint64) uint64 { return min(floor, c.newest.Load()) }

// checkCurrent returns proof.ErrStale for a round of a finished epoch. That is
// no lie: an honest answer may be on its way when the committee changes.
func (c *checkpoints) checkCurrent(r *round) error {
	return c.verifier.CheckCurrent(&r.checkpoint.Header)
}

// verifyRound verifies the votes of a checkpoint that came from g.
func (s *shared) verifyRound(ctx context.Context, g *gateway, encoded []byte) (r *round, err error) {
	err = s.withHandovers(ctx, g, func() (err error) {
		r, err = s.rounds.verify(encoded)
		return err
	})
	return r, err
}

// withHandovers runs verify, fetching from g any committee that it lacks.
func (s *shared) withHandovers(ctx context.Context, g *gateway, verify func() error) error {
	for {
		epoch := s.rounds.verifier.Epoch()
		err := verify()
		if err == nil {
			return nil
		}
		if !errors.Is(err, proof.ErrUnknownEpoch) {
			return s.badAnswer(g, err)
		}
		if err := s.learn(ctx, g, epoch); err != nil {
			return err
		}
		if s.rounds.verifier.Epoch() == epoch {
			return s.badAnswer(g, err)
		}
	}
}

func (s *shared) learn(ctx context.Context, g *gateway, epoch uint32) error {
	ctx, cancel := context.WithTimeout(ctx, s.tryTimeout())
	defer cancel()
	response, err := followUp(ctx, func() (*pb.GetHandoversResponse, error) {
		return g.rpc.GetHandovers(ctx, &pb.GetHandoversRequest{FromEpoch: epoch})
	})
	if err != nil {
		return fmt.Errorf("fetch the new committee: %w", err)
	}
	var handovers []proof.Handover
	for _, encoded := range response.Handovers {
		handover, err := proof.ParseHandover(encoded)
		if err != nil {
			return s.badAnswer(g, err)
		}
		handovers = append(handovers, handover)
	}
	if err := s.rounds.verifier.Learn(handovers...); err != nil { // as one list, so that repeats cost nothing
		return s.badAnswer(g, err)
	}
	return nil
}

// badAnswer counts an answer that no honest gateway gives.
func (s *shared) badAnswer(g *gateway, err error) error {
	s.wrong.Add(1)
	return fmt.Errorf("%w: %s: %w", ErrBadAnswer, g.url, err)
}
