package ballot

import (
	"crypto/ed25519"
	"errors"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// Endorsement is a sequencer's signed word that a prepare certificate may be
// locked: it is marked in shard 0's log, with exactly these ancestors.
//
// The five votes do not say so. They cover the header alone, and every
// certifier sees them before the mark. A lock that the log does not hold, and
// whose ancestors are missing, is one that no later sequencer can build on.
type Endorsement struct {
	Replica   uint8 // of shard 0, or fence.ByOperator
	Signature proof.Signature
}

// endorsement is the statement. The header's hash fixes what the ancestors
// are, so it is enough to sign how many there are.
func (e Epoch) endorsement(p *Prepared) []byte {
	hash := p.Block.Header.Hash()
	m := append(e.statement(endorseDomain, p.Ballot), hash[:]...)
	return append(m, byte(len(p.Ancestors)))
}

// SignCommit returns the Commit of p in open's ballot. key is the ballot's owner's.
func SignCommit(e Epoch, open Open, p Prepared, key ed25519.PrivateKey) *Commit {
	p.Endorsement = &Endorsement{open.Claim.Replica, proof.Signature(ed25519.Sign(key, e.endorsement(&p)))}
	return &Commit{Open: open, Prepared: p}
}

// CheckEndorsement checks that a replica of shard 0 endorsed p with the key that
// it has now. A moved replica's former key could endorse anything, long after.
func (e Epoch) CheckEndorsement(p *Prepared, r *roster.Roster) error {
	if p == nil || p.Endorsement == nil {
		return errors.New("the prepare certificate is not endorsed")
	}
	signer, ok := r.Node(fence.Signer(0, p.Endorsement.Replica))
	if !ok || !signer.SignedNow(e.endorsement(p), p.Endorsement.Signature[:]) {
		return errors.New("no sequencer endorsed the prepare certificate with these ancestors")
	}
	return nil
}
