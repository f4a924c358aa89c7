package sim

import (
	"crypto/ed25519"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// flaws are the ways in which a licence can fall short. With "none", the rogue has stolen
// three working checkers' keys and must succeed, which shows that no other check stops the rest.
var flaws = []string{
	"none", "expired", "extended", "other-range", "widened", "other-key", "other-epoch", "self-signed", "from-a-liar", "one-seat",
}

// forgeLicences returns a child of parent with made-up roots. Two liars attest it, and
// three keys of the rogue's own, under licences that all have one flaw.
func (g *rogue) forgeLicences(parent chain.Block) (child chain.Block, evidence []attest.Evidence, honest bool) {
	r, span, roots := g.run, parent.Cut[0], *parent.Roots
	roots[span.First] = proof.Hash{byte(g.forgeries), 1}
	end := int(span.Last) + 1
	fact := attest.Fact{
		Round: parent.Header.Round + 1, Shard: span.Shard, First: span.First, Last: span.Last, Added: 1,
		Before: attest.Digest(parent.Roots[span.First:end]), After: attest.Digest(roots[span.First:end]),
	}
	statement, flaw := fact.Statement(r.Network.ID, g.epoch.Number), oneOf(r.Rand(), flaws...)
	e := attest.Evidence{Added: fact.Added, Votes: g.liarsVotes(statement)}
	liar, key := e.Votes[0].Signer, r.newKey()
	for seat := uint8(0); len(e.Votes) < quorum; seat++ {
		if r.plan.suspects.Has(int(seat)) {
			continue
		}
		signer := either(flaw == "one-seat", liar, seat)
		e.Votes = append(e.Votes, proof.Vote{Signer: signer, Signature: proof.Signature(ed25519.Sign(key, statement))})
		e.Licences = append(e.Licences, g.flawed(flaw, fact, signer, liar, key))
	}
	if flaw == "one-seat" {
		e.Votes[0] = e.Votes[quorum-1]
	}
	slices.SortStableFunc(e.Votes, func(a, b proof.Vote) int { return int(a.Signer) - int(b.Signer) })
	r.saw("licences-forged-" + flaw)
	g.forgeries++
	return parent.Child(parent.Header.Time+g.forgeries, parent.Cut, &roots, parent.Header.Leaves+1, nil), []attest.Evidence{e}, flaw == "none"
}

// flawed returns a licence for key. Where a seat's own key signs here, it stands
// for a licence that the seat once gave in good faith, to a checker that was robbed later.
func (g *rogue) flawed(flaw string, fact attest.Fact, seat, liar uint8, key ed25519.PrivateKey) wire.Licence {
	r := g.run
	wanted := wire.Licence{Seat: seat, Key: publicOf(key), Until: fact.Round}
	wanted.Subtrees.Add(fact.First, fact.Last)
	terms, epoch, signer := wanted, g.epoch.Number, r.Keys[r.Roster.Certifiers()[seat].Name]
	switch flaw {
	case "expired", "extended":
		terms.Until--
	case "other-range", "widened":
		terms.Subtrees[fact.Last/8] &^= 1 << (fact.Last % 8)
	case "other-key":
		terms.Key = publicOf(r.newKey())
	case "other-epoch":
		epoch++
	case "self-signed":
		signer = key
	case "from-a-liar":
		signer = r.Keys[r.Roster.Certifiers()[liar].Name]
	}
	licence := *attest.License(r.Network.ID, epoch, terms, signer)
	if flaw == "extended" || flaw == "widened" || flaw == "other-key" {
		wanted.Signature = licence.Signature
		return wanted
	}
	return licence
}

// runAhead tells the voters that a far later round is prepared. They take that on
// trust, so it must not lengthen the licences that they give.
func (g *rogue) runAhead(b *rogueBallot, base ballot.Prepared) {
	base.Block.Header.Round += 1000
	g.send(&ballot.Prepare{Open: b.open, Proposal: ballot.Proposal{Base: base, Block: base.Block}})
}
