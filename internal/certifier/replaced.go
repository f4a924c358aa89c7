package certifier

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// replacements is a seat's part in shutting out replicas that were replaced: see ballot/recent.go.
type replacements struct {
	committedAt time.Duration // its last commit vote in a replica's ballot
	ruledOut    bool          // it has forgotten none
	nextAsk     time.Duration
}

// knowsTheReplicas reports whether the seat can have had no part in a round that was certified without the replicas that it knows.
// Every node's answer does not show that: three restored seats can be all the honest ones that knew of their successors.
func (c *Certifier) knowsTheReplicas() bool {
	return c.replacements.ruledOut || c.knowsItsLock() || c.catchUp.intact.Quorum()
}

// heardEveryone reports whether all that is known to remember rounds has shown its newest.
func (c *Certifier) heardEveryone() bool {
	return c.heardEveryPeer() && (c.cfg.Standing == nil || len(c.cfg.Standing.Unheard()) == 0)
}

func (c *Certifier) heardEveryPeer() bool { return c.catchUp.answered.Len() == proof.CommitteeSize-1 }

// leftTheReplicas reports whether no candidate can still call a round recent that this seat has voted for.
func (c *Certifier) leftTheReplicas() bool {
	return c.env.Elapsed()-c.replacements.committedAt >= fence.Silence(c.env.Network.RoundLength)
}

func (c *Certifier) askRecent() {
	if now := c.env.Elapsed(); c.catchUp.done && now >= c.replacements.nextAsk && !c.knowsTheReplicas() {
		c.replacements.nextAsk = now + inquireEvery
		loop.Broadcast(c.env, c.env.Roster().Candidates(), &ballot.AskRecent{Nonce: c.catchUp.nonce})
	}
}

func (c *Certifier) onRecent(m *ballot.Recent) {
	if m.Nonce == c.catchUp.nonce && m.Roster <= c.env.Roster().Version {
		c.replacements.ruledOut = true
	}
}

// unheard names those who keep an unsure seat from counting, whatever the holders of the record say.
func (c *Certifier) unheard() (names []string) {
	if !c.catchUp.done || c.catchUp.intact.Quorum() {
		return nil
	}
	if c.heardEveryPeer() {
		names = append(names, c.cfg.Standing.Unheard()...)
	}
	for _, peer := range c.env.Roster().Certifiers() {
		if peer.Name != c.env.Name && !c.catchUp.intact.Has(peer.Index) && !c.knowsTheReplicas() {
			names = append(names, peer.Name)
		}
	}
	return names
}
