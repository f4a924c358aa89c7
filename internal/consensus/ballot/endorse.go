package ballot

import (
	"crypto"
	"errors"
	"fmt"
	"math"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

// Endorsement is a sequencer's signed word that a prepare certificate may be locked with exactly
// these ancestors. It also says where the sequencer keeps its record of it.
//
// The five votes cover the header alone, and every certifier sees them. So a liar could
// otherwise pass on a lock whose ancestors are missing, which no later sequencer can build on.
type Endorsement struct {
	By      string  `cbor:",omitempty"`
	Holders Holders `cbor:",omitempty"`
	// Replica stands in for both in a lock that the fifth release or an earlier one stored. It is a
	// replica of shard 0, whose log has the record, or else 255 for the operator.
	Replica uint8 `cbor:",omitempty"`
	// CancelEdition is set only in a lock that the seventh release or an earlier one stored. The signature covers it.
	CancelEdition roster.Edition `cbor:",omitzero"`
	Signature     proof.Signature
}

func (n *Endorsement) signer() string {
	switch {
	case n.By != "":
		return n.By
	case n.Replica == math.MaxUint8:
		return roster.OperatorName
	}
	return roster.AggregatorName(0, int(n.Replica))
}

// endorsement is the statement. The header's hash fixes what the ancestors
// are, so it is enough to sign how many there are.
func (e Epoch) endorsement(p *Prepared) []byte {
	hash := p.Block.Header.Hash()
	m := append(e.statement(endorseDomain, p.Ballot), hash[:]...)
	m = append(m, byte(len(p.Ancestors)))
	for _, set := range p.Holders() {
		m = fmt.Appendf(m, "%q", set)
	}
	if edition := p.Endorsement.CancelEdition; edition != (roster.Edition{}) {
		m = fmt.Appendf(m, " %x %d", edition.Operator[:], edition.Version)
	}
	return m
}

// SignCommit returns the Commit of p in open's ballot. key is the ballot's owner's. If that fails, the seats refuse the Commit.
func SignCommit(e Epoch, open Open, p Prepared, key crypto.Signer, holders ...HolderSet) *Commit {
	p.Endorsement = &Endorsement{By: open.Owner, Holders: holders}
	p.Endorsement.Signature, _ = signing.By(key, e.endorsement(&p))
	return &Commit{Open: open, Prepared: p}
}

// CheckEndorsement checks that a sequencer endorsed p with the key that
// it has now. A moved replica's former key could endorse anything, long after.
func (e Epoch) CheckEndorsement(p *Prepared, r *roster.Roster) error {
	if p == nil || p.Endorsement == nil {
		return errors.New("the prepare certificate is not endorsed")
	}
	signer, ok := sequencerNamed(r, p.Endorsement.signer())
	if !ok || !signer.SignedNow(e.endorsement(p), p.Endorsement.Signature[:]) {
		return errors.New("no sequencer endorsed the prepare certificate with these ancestors")
	}
	return nil
}
