package gate

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"keelstone.example/keelstone/proof"
)

// A reader asks a phone for one signature at a time, and the answer is its 64 bytes:
//
//	version(1) step(1) the gate's name(16) random(8)
//
// Step 0 is the ticket, and step n its nth receipt. A request has no room for a state or a payload. Whoever
// chose the payload could name themselves the ticket's next owner, and whoever chose the state could use up the key's others.
const (
	requestVersion = 1
	requestSize    = 2 + proof.HashSize - len(tag)
	lastStep       = math.MaxUint8 // each costs the phone about 512 hashes, so a reader cannot keep it busy
)

// Ticket is the phone's half of a scan: the one ticket that its holder has chosen to show.
type Ticket struct {
	Network proof.Hash
	Key     crypto.Signer
	Source  proof.Hash
}

// Answer signs what a reader asks for, if that is a gate's payload for this ticket or one of its receipts.
// So a reader cannot take the ticket. It can use it up, so answer only while the holder is showing it.
func (t Ticket) Answer(request []byte) ([]byte, error) {
	step, payload, err := parseRequest(request)
	if err != nil {
		return nil, err
	}
	owner, err := proof.NewOwner(t.Key.Public())
	if err != nil {
		return nil, err
	}
	source := t.Source
	for range step {
		source = nextReceipt(owner, source)
	}
	spend, err := proof.Sign(t.Network, t.Key, source, payload, 0)
	if err != nil {
		return nil, err
	}
	return spend.Signature[:], nil
}

// GateOf returns the name of the gate that a request claims to be from, for the phone to show or to check.
func GateOf(request []byte) (string, error) {
	_, payload, err := parseRequest(request)
	return nameIn(payload), err
}

// Phone is a ticket as a reader has it: its state, and a link to the phone that has its key.
type Phone struct {
	Owner  proof.Owner
	Source proof.Hash
	// Ask takes a request to the phone's Ticket.Answer, and brings back the answer. It needs a timeout of its own.
	Ask func(request []byte) ([]byte, error)
}

// sign has the phone sign one step of a scan, whose state has this source.
func (p Phone) sign(network proof.Hash, step int, source, payload proof.Hash) (proof.SignedSpend, error) {
	spend := proof.SignedSpend{Owner: p.Owner, Source: source, Payload: payload}
	if step > lastStep {
		return spend, fmt.Errorf("all %d of the ticket's receipts belong to scans that gave up", lastStep)
	}
	answer, err := p.Ask(newRequest(byte(step), payload))
	if err != nil {
		return spend, err
	}
	if len(answer) != len(spend.Signature) {
		return spend, fmt.Errorf("the phone's answer has %d bytes, and a signature has %d", len(answer), len(spend.Signature))
	}
	spend.Signature = proof.Signature(answer)
	// The phone is a stranger's. Without this, one that lacks the key could finish the holder's scan.
	return spend, spend.Verify(network)
}

func newRequest(step byte, payload proof.Hash) []byte {
	return bytes.Join([][]byte{{requestVersion, step}, payload[:nameSize], payload[nameSize+len(tag):]}, nil)
}

func parseRequest(request []byte) (step byte, payload proof.Hash, _ error) {
	if len(request) != requestSize || request[0] != requestVersion {
		return 0, payload, fmt.Errorf("a reader's request must be %d bytes, of version %d", requestSize, requestVersion)
	}
	name, random := request[2:2+nameSize], request[2+nameSize:]
	payload = proof.Hash(bytes.Join([][]byte{name, []byte(tag), random}, nil))
	if nameIn(payload) == "" {
		return 0, proof.Hash{}, errors.New("a reader's request must name a gate")
	}
	return request[1], payload, nil
}

// nextReceipt returns the source of the receipt that follows a ticket, or another receipt.
// Its state ID begins as that one's does, so a scan needs only one shard to be up.
func nextReceipt(owner proof.Owner, source proof.Hash) proof.Hash {
	for start := owner.StateID(source)[0]; ; {
		source = sha256.Sum256(append([]byte("keelstone/receipt1"), source[:]...))
		if owner.StateID(source)[0] == start {
			return source
		}
	}
}
