package certifier

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A key in an agent signs later than it is asked to. Meanwhile the seat may lose its lease, or its place in the
// chain or the committee. So a signature leaves only if the seat has the same right as when it decided to sign.

// right is what a seat's votes and confirmations rest on, besides its stored state.
type right struct {
	held        bool
	epoch       uint32
	generation  uint64
	incarnation roster.Incarnation
}

func (c *Certifier) right() right {
	return right{c.mayVote() && !c.store.closed, c.voter.Epoch.Number, c.env.Entry().Generation(), c.seat.held.Incarnation}
}

// signUnder gives done the statements' signatures, or nil if they cannot be made or the seat's right has changed.
func (c *Certifier) signUnder(decided right, asker string, done func([]proof.Signature), statements ...[]byte) {
	c.env.Sign(asker, func(signatures []proof.Signature) {
		if c.right() != decided {
			signatures = nil
		}
		done(signatures)
	}, statements...)
}

// leased is an agent whose signatures are dropped if they come while the seat has no lease.
type leased struct {
	loop.Signer
	c *Certifier
}

func (l leased) Sign(asker string, done func([]proof.Signature), statements ...[]byte) {
	l.Signer.Sign(asker, func(signatures []proof.Signature) {
		if !l.c.tenure.Held() {
			signatures = nil
		}
		done(signatures)
	}, statements...)
}

// registryEnv is for the registry, which knows nothing of the lease.
func (c *Certifier) registryEnv() loop.Env {
	env := c.env
	if env.Agent != nil {
		env.Agent = leased{env.Agent, c}
	}
	return env
}

// stuck reports whether the key is in agents of which none signs. The seat is then silent, so that others stand in for it.
func (c *Certifier) stuck() bool { return c.env.Agent != nil && c.env.Agent.Health().Stuck }

// reviewSigner follows an agent's health, and has the seat's licence and warrant signed before they are needed.
func (c *Certifier) reviewSigner() {
	if c.env.Agent == nil {
		return
	}
	if stuck := c.stuck(); stuck != c.wasStuck {
		c.wasStuck = stuck
		c.briefChecker()
		c.sendStatus()
	}
	c.briefOwnChecker()
	if c.seat.member() {
		c.env.Deputy(c.env.Entry().Generation())
	}
}

// briefOwnChecker adds a licence to the brief if the checker has only the signer's Delegate to attest with.
func (c *Certifier) briefOwnChecker() {
	brief := c.brief
	if key := c.env.Signer().Delegate(); key != nil && brief.Attesting {
		brief.Licence = c.crew.LicenseVoter(key, brief, c.briefOwnChecker)
		brief.Attesting = brief.Licence != nil
	}
	c.checker.Brief(brief)
}

// signerTrouble is for a status. With a second agent that works, the seat needs attention but still counts.
func (c *Certifier) signerTrouble() (held, doing string) {
	switch health := c.env.Signer().Health(); {
	case health.Stuck:
		return "it cannot sign, so its seat is silent: " + health.Trouble, ""
	case health.Trouble != "":
		return "", "signing through fewer agents: " + health.Trouble
	}
	return "", ""
}
