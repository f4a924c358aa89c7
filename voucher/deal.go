package voucher

import (
	"slices"

	"keelstone.example/keelstone/proof"
)

// deal shares some vouchers out between two parties, all or nothing. Every voucher is spent to the deal's hash.
// Nobody coordinates it: all shards share one root, and each leaf carries its round, so the leaves decide.
type deal struct {
	nonce        nonce
	last         uint64 // the last round in which a leg counts
	payee, payer proof.Owner
	legs         []leg
}

// leg gives the payee a share of one voucher, and the payer the rest. So no deal can name outputs that do not add up.
type leg struct {
	id    proof.Hash
	share uint64
}

// side names one output of a leg.
type side uint8

const (
	toPayee side = iota // if the deal commits
	toPayer             // if the deal commits
	refund              // if it aborts, and the leg is bound to it
)

func (d *deal) payload() proof.Hash { return hash("keelstone/voucher/deal1", d.append(nil)) }

func (d *deal) ids() (ids []proof.Hash) {
	for _, l := range d.legs {
		ids = append(ids, l.id)
	}
	return ids
}

// repeats reports a state that is listed twice. One spend would bind both legs, and count twice towards a price.
func (d *deal) repeats() bool {
	ids := d.ids()
	slices.SortFunc(ids, proof.Hash.Compare)
	return len(slices.Compact(ids)) < len(d.legs)
}

// output returns what one side gets of an input. Its amount is zero if that is nothing.
func (d *deal) output(in state, id proof.Hash, to side) state {
	i := slices.IndexFunc(d.legs, func(l leg) bool { return l.id == id })
	if i < 0 || d.legs[i].share > in.Amount {
		return state{}
	}
	out, payload := in, d.payload()
	out.origin = hash("keelstone/voucher/output1", payload[:], id[:], []byte{byte(to)})
	switch to {
	case toPayee:
		out.owner, out.nonce, out.Amount = d.payee, d.nonce, d.legs[i].share
	case toPayer:
		out.owner, out.nonce, out.Amount = d.payer, d.nonce, in.Amount-d.legs[i].share
	}
	return out
}

// facts are verified answers about states, from any rounds.
type facts map[proof.Hash]proof.Answer

// add keeps the answer that says more: "spent" is true for ever, and a later "unspent" implies an earlier one.
func (f facts) add(answers ...proof.Answer) {
	for _, a := range answers {
		if old := f[a.ID]; a.Spent || !old.Spent && a.AsOf >= old.AsOf {
			f[a.ID] = a
		}
	}
}

func (f facts) bound(id, payload proof.Hash) bool { return f[id].Spent && f[id].Payload == payload }

// unspent lists those of some states that are not known to be spent.
func (f facts) unspent(ids []proof.Hash) []proof.Hash {
	return slices.DeleteFunc(slices.Clone(ids), func(id proof.Hash) bool { return f[id].Spent })
}

// isOpen reports whether a signature with this last round could still bind a state, for all that is known.
func (f facts) isOpen(id proof.Hash, last uint64) bool { return !f[id].Spent && f[id].AsOf < last }

type decision uint8

const (
	undecided decision = iota
	committed
	aborted
)

// decide is the rule for deals. One commits if every leg is bound to it by its last round. It aborts if any leg is
// bound to something else, bound later, or unspent as of that round or a later one.
//
// A leaf is written once, and its round is the first whose root holds it. So a leg that is unspent as of the last
// round can only be bound late, no two sets of facts disagree, and from the last round on the network can prove one.
func (d *deal) decide(f facts) decision {
	payload, result := d.payload(), committed
	for _, l := range d.legs {
		switch a := f[l.id]; {
		case a.Spent && a.Payload == payload && a.Round <= d.last:
		case a.Spent || a.AsOf >= d.last:
			return aborted
		default:
			result = undecided
		}
	}
	return result
}

// yields reports whether the facts show that one output of a leg exists.
func (d *deal) yields(f facts, id proof.Hash, to side) bool {
	if to == refund { // a leg that is bound elsewhere has gone there, and one that is unspent is still its owner's
		return d.decide(f) == aborted && f.bound(id, d.payload())
	}
	return d.decide(f) == committed
}
