package wire

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func init() {
	Register[MachineQuery]()
	Register[MachineReport]()
	Register[MachineSupply]()
	Register[MachineStock]()
}

// MachineQuery asks a machine's service, which is Machine.Service in the roster, for a MachineReport.
type MachineQuery struct{}

// MachineReport is a machine's word on itself. Only its offers can be checked.
type MachineReport struct {
	// Version is that of its roster.
	Version uint64
	// Offers are for the roster after that one. There are none if it can take no node.
	Offers []roster.Offer `cbor:",omitempty"`
	// Running names the nodes whose processes run.
	Running []string `cbor:",omitempty"`
	// FreeBytes is the room on the disk that holds its nodes' folders.
	FreeBytes uint64
	// Problems says what keeps it from running any node that the roster gives it.
	Problems []string `cbor:",omitempty"`
}

// MachineSupply brings a machine's service what its gateways need, and is answered with a MachineStock.
// Another machine may send only Has, and so asks for other editions of the tokens.
type MachineSupply struct {
	Has    []proof.Signature `cbor:",omitempty"` // of the sender's editions
	Tokens *Tokens           `cbor:",omitempty"`
	// Certificate is for the machine's TLS key, and Authority the one that issued it. Both are PEM.
	Certificate, Authority string `cbor:",omitempty"`
	// Gateways are the URLs for its network file.
	Gateways []string `cbor:",omitempty"`
}

// MachineStock says what a machine has for its gateways, after a MachineSupply.
type MachineStock struct {
	Has TokensStamp
	// Tokens is the first of its editions that the asker lacks, if any.
	Tokens      *Tokens `cbor:",omitempty"`
	TLSKey      []byte
	Certificate string `cbor:",omitempty"`
	// Problem says why it could not store something.
	Problem string `cbor:",omitempty"`
}

// Tokens is one edition of the gateways' tokens file, under the operator's signature.
type Tokens struct {
	TokensStamp
	Zipped        []byte
	ZippedHistory []byte // which says what has been revoked
	Signature     proof.Signature
}

// TokensStamp names an edition. Each operator's key counts its own from one.
type TokensStamp struct {
	Operator proof.PublicKey `json:"operator_key"`
	Serial   uint64          `json:"serial"`
	Hash     proof.Hash      `json:"sha256"` // of the file
}
