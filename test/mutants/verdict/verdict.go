// Package verdict is the form of a case that the Go and TypeScript verifiers must judge alike.
package verdict

import (
	"crypto/x509"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

// The kinds of input.
const (
	Announcement = "announcement"
	Confirmation = "confirmation"
	ProofFile    = "proof file"
	NetworkFile  = "network file"
)

// Now is when announcements are verified.
var Now = time.UnixMilli(1_800_000_000_000)

// Case is one input. It is bytes, as not all are valid JSON or UTF-8.
type Case struct {
	Name  string `json:"name"`
	Valid bool   `json:"valid"`
	Kind  string `json:"kind"`
	Input []byte `json:"input"`
	// For an announcement.
	CA   string `json:"ca,omitzero"`
	Host string `json:"host,omitzero"`
}

// Verify gives the Go verifier's verdict.
func (c Case) Verify(network *proof.Network) (err error) {
	switch c.Kind {
	case Announcement:
		trust := datagram.Trust{Network: network.ID, Roots: x509.NewCertPool()}
		trust.Roots.AppendCertsFromPEM([]byte(c.CA))
		_, err = trust.Verify(c.Input, c.Host, Now)
	case Confirmation:
		err = verifyConfirmed(proof.NewVerifier(network), c.Input)
	case NetworkFile:
		_, err = proof.ParseNetwork(c.Input)
	default:
		var file *proof.File
		if file, err = proof.ParseFile(c.Input); err == nil {
			_, err = proof.NewVerifier(network).VerifyFile(file, proof.Freshness{MaxAge: proof.AnyAge})
		}
	}
	return err
}
