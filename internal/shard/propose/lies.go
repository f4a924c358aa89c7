package propose

import (
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// The lies that tests can make a leader tell the committee. Without the faults
// build tag the conditions are constant, and the compiler drops them.

// tamperSpends puts a payload that its owner never signed in the first spend.
func tamperSpends(spends []byte) []byte {
	if fault.Active("slice.unsigned") {
		spends = slices.Clone(spends)
		spends[proof.SpendSignatureOffset-1] ^= 1
	}
	return spends
}

// tamperPart rewrites a hash of the old tree.
func tamperPart(part *wire.SlicePart) {
	if len(part.Refs) > 0 && fault.Active("slice.rewrite") {
		part.Data = slices.Clone(part.Data)
		part.Data[len(part.Data)-1] ^= 1
	}
}

// tamperCut gives new leaves the furthest cut that the voters allow, or leaves them out of their own.
func tamperCut(env loop.Env, offer *wire.Offer) {
	if len(offer.Roots) > 0 && fault.Active("slice.far-cut") {
		dated := env.Now().Add(-time.Second) // surely before the header is
		offer.Cut = proof.Position{Term: uint64(dated.UnixMilli()), Index: offer.Parent.Index + wire.MaxSliceEntries}
	}
	if len(offer.Roots) > 0 && fault.Active("slice.skip") {
		offer.Added, offer.Spends, offer.Roots = 0, proof.Hash{}, nil
	}
}

// tamperOffer deletes every leaf of the shard's first subtree.
func tamperOffer(offer *wire.Offer) {
	if len(offer.Roots) > 0 && fault.Active("slice.delete") {
		offer.Roots = slices.Clone(offer.Roots)
		offer.Roots[0] = proof.BucketHash(nil, proof.Hash{})
	}
}

// withholdsOffers keeps attested steps out of the rounds, so that their accepted spends expire if the shard dies.
func withholdsOffers() bool { return fault.Active("slice.withhold") }

// OfferFalsely has any replica, leader or not, answer an agenda with a cut that no log reaches.
func OfferFalsely(env loop.Env, sequencer string, a *wire.Agenda, l Ledger) {
	if !l.Loaded() || !fault.Active("replica.false-cut") {
		return
	}
	span, parent := l.Span(), a.Cuts[len(a.Cuts)-1]
	offer := &wire.Offer{
		Ballot: a.Ballot, Round: a.Round(), First: span.First, Last: span.Last, Parent: parent, Before: attest.Digest(l.TopRoots()),
		Cut: proof.Position{Term: parent.Term, Index: parent.Index + wire.MaxSliceEntries}, Final: true,
	}
	self, _ := env.Roster().Node(env.Name)
	offer.Move = attest.OfferedMove(self.Shard, offer).Sign(env.Network.ID, self.Index, env.Key)
	env.Send(sequencer, offer)
}

// logFalsely logs a spend that nobody signed, with a deadline that never comes.
func (p *Proposer) logFalsely() {
	if fault.Active("log.unsigned") {
		var spend proof.Spend
		e := ledger.NewSpends(math.MaxUint64, 1)
		e.Add(spend.StateID(), spend[:], false)
		p.ledger.Propose(e, nil)
	}
}
