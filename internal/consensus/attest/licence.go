package attest

import (
	"crypto/ed25519"
	"encoding/binary"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A seat may leave its checking to other machines. Its key then signs a licence for
// each of their keys, and an attestation under a licence is the seat's own. So a
// seat with one bad checker is one liar, however many checkers it has. A licence is
// never revoked: it runs out.

const licenceDomain = "keelstone/licence1"

// LicenceStatement is what a seat signs. Its key says which seat that is.
func LicenceStatement(network proof.Hash, epoch uint32, l *wire.Licence) []byte {
	statement := append([]byte(licenceDomain), network[:]...)
	statement = binary.BigEndian.AppendUint32(statement, epoch)
	statement = append(statement, l.Key[:]...)
	statement = append(statement, l.Subtrees[:]...)
	return binary.BigEndian.AppendUint64(statement, l.Until)
}

// License returns terms, signed with a seat's key.
func License(network proof.Hash, epoch uint32, terms wire.Licence, seatKey ed25519.PrivateKey) *wire.Licence {
	terms.Signature = proof.Signature(ed25519.Sign(seatKey, LicenceStatement(network, epoch, &terms)))
	return &terms
}
