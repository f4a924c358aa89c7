package crew

import (
	"crypto/ed25519"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
)

// renewals is how often in a licence's life an agent is asked for the next.
const renewals = 4

// licensed is one key's latest licence.
type licensed struct {
	held  *wire.Licence
	epoch uint32
	next  loop.Awaited
}

// license returns a key's licence for some subtrees. While an agent signs that, it returns the
// last one if only its end differs, or else nil, and later calls wake.
func (c *Crew) license(l *licensed, brief check.Brief, terms wire.Licence, wake func()) *wire.Licence {
	rounds := check.Horizon(c.env.Network.RoundLength)
	terms.Seat, terms.Until = uint8(c.seat), brief.Certified+rounds
	if c.env.Agent != nil {
		terms.Until -= brief.Certified % (rounds / renewals)
	}
	if signatures := l.next.Get(c.env, "licences", wake, attest.LicenceStatement(c.env.Network.ID, brief.Epoch, &terms)); signatures != nil {
		terms.Signature = signatures[0]
		l.held, l.epoch = &terms, brief.Epoch
	}
	if l.held == nil || l.epoch != brief.Epoch || l.held.Subtrees != terms.Subtrees {
		return nil
	}
	return l.held
}

// LicenseVoter licenses a key in the voter's own process, for every shard.
func (c *Crew) LicenseVoter(key ed25519.PrivateKey, brief check.Brief, wake func()) *wire.Licence {
	terms := wire.Licence{Key: proof.PublicKey(key[ed25519.SeedSize:])}
	terms.Subtrees.Add(0, proof.Subtrees-1)
	return c.license(&c.voter, brief, terms, wake)
}
