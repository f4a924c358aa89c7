package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/proof"
)

// maxConfirmations bounds the confirmations that a client remembers. A gateway makes up to 50 a second.
const maxConfirmations = 256

var errUnconfirmed = fmt.Errorf("%w: no certifiers confirm that it is current; to read a mirror, give a maximum age", proof.ErrStale)

// confirmation is a gateway's poll of the certifiers, which many lookups share.
type confirmation struct {
	root      proof.Hash
	once      sync.Once
	confirmed *proof.Confirmed
	err       error
}

// confirmations verifies each confirmation once, however many connections deliver it.
type confirmations struct {
	mu    sync.Mutex
	known map[string]*confirmation // by binary form
}

func (c *confirmations) verify(v *proof.Verifier, encoded []byte) (*confirmation, error) {
	parsed, err := proof.ParseConfirmation(encoded)
	if err != nil {
		return nil, err
	}
	if parsed.Epoch > v.Epoch() { // that verdict will change, so it is not kept
		_, err := v.VerifyConfirmation(parsed)
		if errors.Is(err, proof.ErrUnknownEpoch) {
			return nil, err
		}
	}
	c.mu.Lock()
	one := c.known[string(encoded)]
	if one == nil {
		if c.known == nil || len(c.known) >= maxConfirmations {
			c.known = map[string]*confirmation{}
		}
		one = &confirmation{root: parsed.Root}
		c.known[string(encoded)] = one
	}
	c.mu.Unlock()
	one.once.Do(func() { one.confirmed, one.err = v.VerifyConfirmation(parsed) })
	if errors.Is(one.err, proof.ErrStale) { // no lie: it may have been on its way when the committee changed
		return one, nil
	}
	return one, one.err
}

// verifyConfirmation verifies one that came from g.
func (s *shared) verifyConfirmation(ctx context.Context, g *gateway, encoded []byte) (c *confirmation, err error) {
	err = s.withHandovers(ctx, g, func() (err error) {
		c, err = s.rounds.confirmations.verify(s.rounds.verifier, encoded)
		return err
	})
	return c, err
}

// evidence is what has been verified of an answer, apart from its proof.
type evidence struct {
	*round // nil if it names none
	// confirmations may apply to it. They are oldest first, and some may be nil.
	confirmations []*confirmation
	nonce         proof.Nonce // that the try was sent with
}

// readEvidence verifies the parts of a single call's answer that may take further calls to g.
func (s *shared) readEvidence(ctx context.Context, g *gateway, at contact, checkpoint, confirmed []byte, nonce proof.Nonce) (e evidence, err error) {
	e.nonce = nonce
	if len(confirmed) > 0 {
		c, err := s.verifyConfirmation(ctx, g, confirmed)
		if err != nil {
			return e, err
		}
		e.confirmations = []*confirmation{c}
	}
	if len(checkpoint) > 0 {
		e.round, err = s.takeRound(ctx, g, at, checkpoint)
	}
	return e, err
}

// checkUnspent returns nil if what is unspent in the evidence's round was still so when its nonce was drawn.
// Only with a maxAge does it take the round's date in place of that.
func (e evidence) checkUnspent(noncePath []byte, maxAge time.Duration) error {
	if len(noncePath) == 0 {
		if maxAge == 0 {
			return errUnconfirmed
		}
		return e.CheckFresh(proof.Freshness{MaxAge: maxAge})
	}
	root, err := e.nonce.Root(noncePath)
	if err != nil {
		return err
	}
	for _, c := range slices.Backward(e.confirmations) {
		switch {
		case c == nil || c.root != root:
		case c.err != nil:
			return c.err
		default:
			return c.confirmed.Covers(e.Certified, e.nonce, noncePath)
		}
	}
	return errors.New("no confirmation answers this lookup's nonce")
}

// maxAge returns the age that may stand in for a confirmation, or zero. None does for an expiry, as mirrors take no spends.
func (s *shared) maxAge(r *request) time.Duration {
	if r.Confirming() {
		return 0
	}
	return s.options.MaxAge
}

// needsNonce reports whether a request's next try asks for a confirmation. A gateway
// refuses that while three certifiers are down, when a caller with a MaxAge can do without.
func (s *shared) needsNonce(r *request) bool {
	return r.looksUp() && (s.maxAge(r) == 0 || r.refusal == 0)
}
