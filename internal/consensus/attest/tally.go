package attest

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// Tally collects the attestations of one fact: one for each seat, whichever of its checkers made it.
type Tally struct {
	panel Panel
	fact  Fact
	seats [proof.CommitteeSize]*wire.Attestation
	count int
}

// NewTally returns a tally with no attestations.
func NewTally(panel Panel, fact Fact) *Tally { return &Tally{panel: panel, fact: fact} }

// Add verifies and counts a seat's attestation.
func (t *Tally) Add(seat int, m *wire.Attestation) error {
	if t.Has(seat) {
		return nil
	}
	b := batch{Panel: t.panel}
	if err := b.add(t.fact, proof.Vote{Signer: uint8(seat), Signature: m.Signature}, m.Licence); err != nil {
		return err
	}
	if err := b.verify(); err != nil {
		return err
	}
	t.seats[seat] = m
	t.count++
	return nil
}

// Has reports whether a seat has attested.
func (t *Tally) Has(seat int) bool { return t.seats[seat] != nil }

// Count returns how many seats have attested.
func (t *Tally) Count() int { return t.count }

// Evidence returns the attestations so far.
func (t *Tally) Evidence() Evidence {
	e := Evidence{Added: t.fact.Added, Spends: t.fact.Spends}
	for seat, m := range t.seats {
		if m == nil {
			continue
		}
		e.Votes = append(e.Votes, proof.Vote{Signer: uint8(seat), Signature: m.Signature})
		if m.Licence != nil {
			e.Licences = append(e.Licences, *m.Licence)
		}
	}
	return e
}
