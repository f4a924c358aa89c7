package certifier

import (
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// Replicas that were replaced may run on behind a cut, with two liars and two seats that missed the new roster. A seat that
// has lost that roster would be their fifth, and all that they could show it is also true of a network with two dead seats.
// So it heeds no replica until five intact peers have answered it, or its operator has spoken. Two waits, each of
// fence.Silence, also keep the old replicas' last round and their successors' first apart:
//
//  1. A seat heeds the operator's ballots only once it has cast no commit vote in a replica's for that long.
//  2. A replica that has taken another's name, or may have joined its shard, keeps no record and no log until six seats know
//     of it, or five have for that long. A split waits in the same way for most of its new replicas.

// knowsTheReplicas reports whether the seat can have had no part in a round that was certified without the replicas that it knows.
// Every node's answer does not show that: three restored seats can be all the honest ones that knew of their successors.
func (c *Certifier) knowsTheReplicas() bool { return c.knowsItsLock() || c.catchUp.intact.Quorum() }

// heardEveryone reports whether all that is known to remember rounds has shown its newest.
func (c *Certifier) heardEveryone() bool {
	return c.heardEveryPeer() && (c.cfg.Standing == nil || len(c.cfg.Standing.Unheard()) == 0)
}

func (c *Certifier) heardEveryPeer() bool { return c.catchUp.answered.Len() == proof.CommitteeSize-1 }

// leftTheReplicas reports whether the first wait is over.
func (c *Certifier) leftTheReplicas() bool {
	return c.env.Elapsed()-c.committedAt >= fence.Silence(c.env.Network.RoundLength)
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
		if peer.Name != c.env.Name && !c.catchUp.intact.Has(peer.Index) && !c.excused() {
			names = append(names, peer.Name)
		}
	}
	return names
}
