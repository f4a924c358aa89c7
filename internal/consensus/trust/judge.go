// Package trust decides which rounds and handovers a node believes. Replicas,
// certifiers, gateways and the operator's commands each have one Judge.
//
// Valid votes are not enough. A key that has left the committee may be in anyone's
// hands. With two liars, one such key completes the certificate of a round that was
// abandoned, and three sign anything. And a node cannot assume that it knows of
// every key that has left: its network file is as old as its folder.
//
// So a round needs valid votes, and one of these:
//
//   - Five of its signers still sit: they are in the newest known committee, and the
//     roster has given none of their seats to a newcomer.
//   - It is a known handover, or an ancestor of a believed round, as a chain of
//     parents or a history path shows.
//   - It is of the newest known epoch, and five seats, asked after its certificate had
//     been seen, know of no end to that epoch. Then its signers still sat when they
//     signed. This is for the last rounds that a departing certifier voted for.
//
// A handover is believed as such a round, if it leads to the roster's committee or
// five seats confirm it. Otherwise three seats must have it, so that one is honest.
//
// The roster says which keys have left, and who speaks for each seat. So a node that
// has missed a handover is safe from retired keys only if its roster is true and up to
// date. One that knows every handover needs no roster: a false one can only delay a round.
package trust

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

var (
	// ErrUntied is for a round of a finished epoch that has valid votes, and nothing else to show.
	ErrUntied = errors.New("some of its signers have retired, and nothing ties it to the handover that ended their epoch")
	// ErrUnconfirmed is for a round that may be believed once the seats have answered. See Judge.Ask.
	ErrUnconfirmed = errors.New("the certifiers have not confirmed that its signers are still in office")
)

// keptSettled is how many rounds that cannot stand alone stay believed.
const keptSettled = 8

// Judge holds the known handovers, and judges rounds by them. It is safe for concurrent use.
type Judge struct {
	verifier *proof.Verifier
	roster   func() *roster.Roster

	mu      sync.Mutex
	reports [roster.Seats]report
	doubt   *doubt         // nil if no round waits for the seats
	lagging bool           // there has been word of an unknown epoch since the last Ask
	settled []proof.Header // the last that were confirmed or adopted
}

// New returns a judge that knows the verifier's handovers, and teaches it those
// that it learns. nodes returns the newest roster. Where there is none, it returns an empty one.
func New(verifier *proof.Verifier, nodes func() *roster.Roster) *Judge {
	return &Judge{verifier: verifier, roster: nodes}
}

// ForNode returns a judge that knows the handovers of a node's network file.
func ForNode(env loop.Env) *Judge {
	return New(proof.NewShapedVerifier(env.Network, env.Shape), env.Roster)
}

// Offline returns a judge that has no roster and no seats to ask. It knows no more
// than a client with this network file does.
func Offline(network *proof.Network) *Judge {
	return New(proof.NewVerifier(network), func() *roster.Roster { return new(roster.Roster) })
}

// Handovers returns the last round of each finished epoch, oldest first.
func (j *Judge) Handovers() []proof.Handover { return j.verifier.Handovers() }

// Epoch returns the newest known epoch.
func (j *Judge) Epoch() uint32 { return j.verifier.Epoch() }

// Committee returns the newest known committee.
func (j *Judge) Committee() proof.Committee {
	committee, _ := j.verifier.Committee(j.Epoch())
	return committee
}

// Adopt takes handovers and rounds that were judged before: those that this node
// has stored, or that another part of its process has believed. Votes are still checked.
func (j *Judge) Adopt(handovers []proof.Handover, rounds ...proof.Header) error {
	for _, h := range rounds {
		j.Believe(h)
	}
	return j.verifier.Learn(handovers...)
}

// Believe is Adopt for one round.
func (j *Judge) Believe(h proof.Header) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.settle(h)
}

func (j *Judge) settle(h proof.Header) {
	if !slices.Contains(j.settled, h) {
		j.settled = append(j.settled[max(0, len(j.settled)+1-keptSettled):], h)
	}
}

// Round reports why a round that comes alone, and may be thin, is not believed.
// If it is believed and ends an epoch, the judge learns the next committee.
func (j *Judge) Round(r chain.Round) error {
	if err := r.CheckThin(); err != nil {
		return err
	}
	if handover, ok := r.Handover(); ok && handover.Epoch == j.Epoch() {
		return j.learnAlone(handover)
	}
	_, err := j.Checkpoint(r.Checkpoint())
	return err
}

// Checkpoint is Round for a bare checkpoint.
func (j *Judge) Checkpoint(c proof.Checkpoint) (*proof.Certified, error) {
	certified, err := j.Votes(c)
	if err == nil {
		err = j.standsAlone(c, nil)
	}
	if err != nil {
		return nil, err
	}
	return certified, nil
}

// Votes checks a checkpoint's votes and no more. It is for a round that is believed
// on other grounds.
func (j *Judge) Votes(c proof.Checkpoint) (*proof.Certified, error) {
	certified, err := j.verifier.VerifyVotes(c)
	j.noteUnknownEpoch(err)
	return certified, err
}

func (j *Judge) noteUnknownEpoch(err error) {
	if errors.Is(err, proof.ErrUnknownEpoch) {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.lagging = true
	}
}

// Sitting reports why checkpoints that anyone may have brought are not signed by five of the committee
// in office. That makes them evidence against the chain that this node knows. Nothing is learned from them.
func (j *Judge) Sitting(checkpoints ...proof.Checkpoint) error {
	for _, c := range checkpoints {
		if c.Epoch != j.Epoch() {
			return fmt.Errorf("round %d is of epoch %d, and the committee in office is that of epoch %d", c.Round, c.Epoch, j.Epoch())
		}
		if _, err := j.verifier.VerifyVotes(c); err != nil {
			return err
		}
		if j.staying(c.Votes, j.roster().Committee()) < proof.Quorum {
			return fmt.Errorf("round %d: %w", c.Round, ErrUnconfirmed)
		}
	}
	return nil
}

// Tied is Checkpoint for one that may come with a tie: a consistency proof from it to a later round.
func (j *Judge) Tied(c proof.Checkpoint, tie *proof.Consistency) (*proof.Certified, error) {
	if tie == nil {
		return j.Checkpoint(c)
	}
	if err := j.checkTie(c.Header, *tie); err != nil {
		return nil, err
	}
	return j.Votes(c)
}

func (j *Judge) checkTie(h proof.Header, tie proof.Consistency) error {
	later, err := j.Checkpoint(tie.To)
	if err != nil {
		return err
	}
	return later.Descends(h, tie.Path)
}

// learnAlone takes the handover that ends the newest known epoch, from anyone.
func (j *Judge) learnAlone(h proof.Handover) error {
	if h.NextCommittee != h.Next.Hash() {
		return fmt.Errorf("round %d does not name this committee", h.Round)
	}
	if _, err := j.Votes(h.Checkpoint); err != nil {
		return err
	}
	if err := j.standsAlone(h.Checkpoint, &h.Next); err != nil {
		return err
	}
	return j.verifier.Learn(h)
}

// NeedsTie reports whether a checkpoint would not be believed by its votes alone.
func (j *Judge) NeedsTie(c proof.Checkpoint) bool {
	if handover, finished := j.verifier.Handover(c.Epoch); c.Round == 0 || finished && c.Header == handover.Header {
		return false
	}
	listed := j.roster().Committee()
	expected := c.NextCommittee.IsZero() || c.NextCommittee == listed.Hash()
	return !expected || j.verifier.CheckTrusted(c, nil) != nil || j.staying(c.Votes, listed) < proof.Quorum
}

// standsAlone judges a checkpoint whose votes are valid. next is the committee that it names, if that is at hand.
func (j *Judge) standsAlone(c proof.Checkpoint, next *proof.Committee) error {
	if !j.NeedsTie(c) {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case slices.Contains(j.settled, c.Header):
		return nil
	case c.Epoch < j.Epoch():
		return fmt.Errorf("round %d: %w", c.Round, ErrUntied)
	}
	j.noteDoubt(c, next)
	return fmt.Errorf("round %d: %w", c.Round, ErrUnconfirmed)
}

// staying counts the votes of seats for which the roster lists no newcomer. A key
// from an earlier committee is none: it only shows that the roster is out of date.
func (j *Judge) staying(votes []proof.Vote, listed proof.Committee) (count int) {
	for _, vote := range votes {
		key := listed[vote.Signer]
		known := key == proof.PublicKey{}
		for epoch := int(j.Epoch()); epoch >= 0 && !known; epoch-- {
			committee, _ := j.verifier.Committee(uint32(epoch))
			known = committee[vote.Signer] == key
		}
		if known {
			count++
		}
	}
	return count
}
