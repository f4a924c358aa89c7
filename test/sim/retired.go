package sim

import (
	"crypto/ed25519"
	"reflect"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// retiredKey is the key of a moved replica or a replaced certifier. The
// replayers get it at once, while some nodes have yet to hear of the change.
type retiredKey struct {
	id  roster.Node
	key ed25519.PrivateKey
}

// forge signs with a retired key whatever its holder once could.
func (p *replayer) forge() {
	if len(p.loot.retired) == 0 {
		return
	}
	old := oneOf(p.rng, p.loot.retired...)
	p.m.run.saw("forged-as-" + old.id.Role.String())
	if old.id.Role == roster.Certifier {
		p.forgeAsCertifier(old)
	} else {
		p.forgeAsReplica(old)
	}
}

// forgeAsReplica makes a claim, a mark and an open of one term: one that the
// shard has had, or one beyond. It also endorses the newest prepare certificate.
func (p *replayer) forgeAsReplica(old retiredKey) {
	r := p.m.run
	last := r.logOf(old.id.Shard).last
	ceiling := uint64(p.m.life.Now().UnixMilli())
	term := oneOf(p.rng, last.Term, 1+p.rng.Uint64N(last.Term+1), ceiling, farFrom(p.rng, last.Term), farFrom(p.rng, last.Term))
	claim := fence.SignClaim(r.Network.ID, old.key, old.id.Shard, term, uint8(old.id.Index), p.rng.Uint64())
	mark := fence.SignMark(r.Network.ID, old.key, claim, farFrom(p.rng, last.Index), proof.Hash{1})
	p.loot.forged.note(p.rng, reflect.ValueOf(fence.Export{{Claim: claim, Mark: mark}}))
	term = oneOf(p.rng, term, r.offers.newest.Ballot.Term, farFrom(p.rng, r.offers.newest.Ballot.Term))
	epoch := ballot.CurrentEpoch(r.Network, r.rounds.verifier.Handovers()).In(p.m.Env.Entry().Generation())
	open := ballot.SignOpen(epoch, proof.Ballot{Term: term, Attempt: farFrom(p.rng, r.offers.newest.Ballot.Attempt)}, old.id.Name, old.key)
	prepared := p.loot.seen.recall(reflect.ValueOf(ballot.Prepared{}), newest).Interface().(ballot.Prepared)
	p.loot.forged.note(p.rng, reflect.ValueOf(ballot.SignCommit(epoch, open, prepared, old.key, []string{old.id.Name})))
}

// forgeAsCertifier grants the newest claim, true or forged.
func (p *replayer) forgeAsCertifier(old retiredKey) {
	claims := oneOf(p.rng, p.loot.seen, p.loot.forged)
	claim := claims.recall(reflect.ValueOf(fence.Claim{}), newest).Interface().(fence.Claim)
	if granted := p.m.run.assentToFence(old.id.Name, old.key, p.m.Env.View(), &fence.Ask{Claim: claim}); granted != nil {
		p.loot.forged.note(p.rng, reflect.ValueOf(granted))
	}
}
