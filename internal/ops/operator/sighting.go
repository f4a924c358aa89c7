package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// ErrNoRound ends a plan that needs RoundIsKnown.
var ErrNoRound = fmt.Errorf("five certifiers must run to say which round is the newest: %w", ErrTooFewReady)

// Sighting is how far the nodes have shown the network to be.
type Sighting struct {
	// Latest is the newest certified round that any of them knows, and that is believed. What it shows
	// has happened. That something has not happened follows only if RoundIsKnown.
	Latest chain.Block
	// These name the certifiers that gave a round, and none later than Latest.
	// One that is held may have gone back in time.
	Running, Held []string
}

// RoundIsKnown reports whether only rounds in flight can be later than Latest. Any five
// certifiers include an honest one that voted for the newest.
func (s Sighting) RoundIsKnown() bool { return len(s.Running) >= proof.Quorum }

// Unborn reports whether the split that makes a shard is known not to have ended.
func (s Sighting) Unborn(shard uint16) bool {
	_, born := s.Latest.Cut.Of(shard)
	return !born && s.RoundIsKnown()
}

// Canvass is Show, and also says what round the nodes have reached.
func (c *Caller) Canvass(ctx context.Context, nodes []roster.Node) (replies []*gossip.Reply, errs []error, seen Sighting) {
	seen.Latest = c.folder.Genesis
	for again := false; ; again = true {
		// These calls begin after the judge's question arose, so their replies answer it.
		question := cmp.Or(c.Judge.Ask(), new(wire.LatestRequest))
		replies, errs = c.Show(ctx, nodes)
		var claims []chain.Round
		for i, reply := range replies {
			if reply != nil && reply.Latest != nil {
				c.Judge.Hear(nodes[i], question.ID, reply.Latest.Handovers)
				claims = append(claims, reply.Latest.Round)
			}
		}
		unconfirmed := false
		for _, round := range claims {
			if round.Header.Round <= seen.Latest.Header.Round || round.Thin() {
				continue
			}
			err := c.Judge.Round(round)
			if err == nil {
				seen.Latest, c.working = round.Block, max(c.working, round.Header.Epoch)
			}
			unconfirmed = unconfirmed || errors.Is(err, trust.ErrUnconfirmed)
		}
		if again || !unconfirmed {
			seen.countCertifiers(nodes, replies)
			return replies, errs, seen
		}
	}
}

func (s *Sighting) countCertifiers(nodes []roster.Node, replies []*gossip.Reply) {
	for i, reply := range replies {
		switch {
		case nodes[i].Role != roster.Certifier || reply == nil || reply.Latest == nil:
		case reply.Latest.Round.Header.Round > s.Latest.Header.Round: // it was not believed
		case reply.Held:
			s.Held = append(s.Held, nodes[i].Name)
		default:
			s.Running = append(s.Running, nodes[i].Name)
		}
	}
}

// Committee returns the committee in force, as far as surveys have shown.
func (c *Caller) Committee() proof.Committee {
	committee, _ := c.Verifier.Committee(c.Verifier.Epoch())
	return committee
}

// Epoch returns that committee's epoch.
func (c *Caller) Epoch() uint32 { return c.Verifier.Epoch() }

// EverSat reports whether a key has held a seat, as far as surveys have shown.
func (c *Caller) EverSat(seat int, key proof.PublicKey) bool {
	for epoch := range c.Verifier.Epoch() + 1 {
		if committee, _ := c.Verifier.Committee(epoch); committee[seat] == key {
			return true
		}
	}
	return false
}
