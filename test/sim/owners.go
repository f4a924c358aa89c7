package sim

import (
	"crypto"
	"crypto/ed25519"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// owner signs the clients' spends.
type owner struct {
	key    crypto.Signer
	public proof.Owner
}

func newOwner(key crypto.Signer) owner {
	public, err := proof.NewOwner(key.Public())
	if err != nil {
		panic(err)
	}
	return owner{key, public}
}

// secondVersion reports whether the run has P-256 owners and last rounds.
func (r *run) secondVersion() bool { return r.result.Seed/themeSeeds*themeSeeds == LastRounds }

func newOwners(r *run) []owner {
	owners := []owner{newOwner(ed25519.NewKeyFromSeed(r.Network.ID[:]))}
	if r.secondVersion() {
		owners = append(owners, newOwner(chaintest.P256Key(r.Network.ID)))
	}
	return owners
}

// fresh signs a spend of a new state in one of the wanted subtrees.
func (g *gateway) fresh(wanted func(subtree uint8) bool) *spend {
	by := g.owners[0]
	if g.run.secondVersion() {
		by = oneOf(g.run.Rand(), g.owners...)
	}
	for {
		if source := g.randomHash(); wanted(by.public.StateID(source)[0]) {
			return g.sign(by, source, g.randomHash())
		}
	}
}

// signAgain signs another spend of an earlier one's state. Mostly that is a rival,
// but with last rounds an owner may also give the same payload another chance.
func (g *gateway) signAgain(earlier *spend) *spend {
	by, payload := g.owners[0], g.randomHash()
	if earlier.Owner != by.public {
		by = g.owners[1]
	}
	if g.run.secondVersion() && g.run.Chance(0.6) {
		payload = earlier.Payload
	}
	return g.sign(by, earlier.Source, payload)
}

// sign picks last rounds that have passed, are inside the deadline, or are just beyond it.
func (g *gateway) sign(by owner, source, payload proof.Hash) *spend {
	var lastRound uint64
	if g.run.secondVersion() {
		now := g.run.rounds.number()
		lastRound = oneOf(g.run.Rand(), 0, 0, now, now+2, now+deadlineRounds-1, now+deadlineRounds, now+deadlineRounds+1, now+30)
	}
	return g.run.spends.add(chaintest.Sign(g.run.Network.ID, by.key, source, payload, lastRound), false)
}

// forge flips one bit of an earlier spend, after its owner. It returns nil if
// that leaves it malformed, as no gateway passes those on.
func (g *gateway) forge(earlier *spend) *spend {
	rng, raw := g.run.Rand(), earlier.Append(nil)
	raw[len(raw)-1-rng.IntN(len(raw)-proof.SpendSourceOffset)] ^= 1 << rng.IntN(8)
	forged, err := proof.ParseSignedSpend(raw)
	if err != nil {
		return nil
	}
	return g.run.spends.add(forged, true)
}

// diesBy reports whether an absence proof from a round is the spend's final answer.
func (s *spend) diesBy(round uint64) bool { return !s.allows(round + 1) }

// allows reports whether the owner's signature lets a round bind the spend.
func (s *spend) allows(round uint64) bool { return s.LastRound == 0 || round <= s.LastRound }
