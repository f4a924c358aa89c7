package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Voucher carries its own history.
//
// Keelstone certifies only that a state is bound to one payload. Here each payload names
// the next owners and their amounts, so the proofs form a chain from the issuer.
type Voucher struct {
	Serial    string     `json:"serial"`
	Amount    uint64     `json:"amount"`    // as it was issued
	Transfers []Transfer `json:"transfers"` // the first is from the issuer
	// Surrender ends the history of a voucher that is given up for a new one.
	Surrender *Surrender `json:"surrender,omitempty"`
}

// Transfer is one spend. It names all its outputs, so a payment and its change exist together or not at all.
type Transfer struct {
	Outputs []Output   `json:"outputs"`
	Taken   uint8      `json:"taken"` // the output that this history follows
	Proof   proof.File `json:"proof"`
}

// Output is one share of a transfer.
type Output struct {
	Owner  proof.Owner `json:"owner"`
	Amount uint64      `json:"amount"`
}

// check refuses an output that nobody could spend. The network sees only a hash of it, and would certify that.
func (o Output) check() error {
	ed25519Key, isEd25519 := o.Owner.Ed25519()
	p256Key, isP256 := o.Owner.P256()
	if usable := isEd25519 && ed25519Key.Usable() || isP256 && p256Key.Usable(); !usable || o.Amount == 0 {
		return errors.New("a payment needs a real key, and a positive amount")
	}
	return nil
}

// Surrender is a spend that no transfer can follow. It asks the issuer for a new voucher for To.
type Surrender struct {
	To    proof.Owner `json:"to"`
	Proof proof.File  `json:"proof"`
}

// Holding is who may spend a voucher next, what it is worth, and the source that they spend.
type Holding struct {
	Output
	Source proof.Hash
}

// ID returns the holding's state ID.
func (h Holding) ID() proof.Hash { return h.Owner.StateID(h.Source) }

func hash(tag string, parts ...[]byte) proof.Hash {
	return sha256.Sum256(append([]byte(tag), slices.Concat(parts...)...))
}

func bigEndian(amount uint64) []byte { return binary.BigEndian.AppendUint64(nil, amount) }

// origin returns the issuer's holding, which the first transfer spends.
func (v Voucher) origin(issuer proof.Owner) Holding {
	return Holding{Output{issuer, v.Amount}, hash("voucher/issue2", bigEndian(v.Amount), []byte(v.Serial))}
}

func (h Holding) transferPayload(outputs []Output) proof.Hash {
	id := h.ID()
	parts := [][]byte{id[:]}
	for _, o := range outputs {
		parts = append(parts, o.Owner[:], bigEndian(o.Amount))
	}
	return hash("voucher/split1", parts...)
}

func (h Holding) surrenderPayload(to proof.Owner) proof.Hash {
	id := h.ID()
	return hash("voucher/renew1", id[:], to[:])
}

// next returns the holding that one output of a transfer of h creates.
func (h Holding) next(outputs []Output, taken uint8) Holding {
	payload := h.transferPayload(outputs)
	return Holding{outputs[taken], hash("voucher/output1", payload[:], []byte{taken})}
}

// addsUp reports whether outputs share out exactly this amount. Keelstone sees no amounts, so nobody else checks.
func addsUp(outputs []Output, amount uint64) bool {
	for _, o := range outputs {
		if o.Amount == 0 || o.Amount > amount {
			return false
		}
		amount -= o.Amount
	}
	return amount == 0
}

// checkSpent requires a proof that h was spent to this payload. One that merely verifies is true of some state.
func (h Holding) checkSpent(verifier *proof.Verifier, file *proof.File, payload proof.Hash) error {
	found, err := verifier.VerifyFile(file, proof.Freshness{})
	switch {
	case err != nil:
		return err
	case found.Answer.ID != h.ID() || !found.Answer.Spent:
		return errors.New("it does not spend its holder's state")
	case found.Answer.Payload != payload:
		return errors.New("it went to someone else, or in other amounts")
	}
	return nil
}

// Check follows the voucher from its issuer, offline, and returns its last holding.
func (v Voucher) Check(verifier *proof.Verifier, issuer proof.Owner) (Holding, error) {
	if len(v.Transfers) == 0 {
		return Holding{}, errors.New("the voucher was never issued")
	}
	holding := v.origin(issuer)
	for i, t := range v.Transfers {
		if int(t.Taken) >= len(t.Outputs) || !addsUp(t.Outputs, holding.Amount) {
			return Holding{}, fmt.Errorf("transfer %d: its outputs do not add up", i)
		}
		if err := holding.checkSpent(verifier, &t.Proof, holding.transferPayload(t.Outputs)); err != nil {
			return Holding{}, fmt.Errorf("transfer %d: %w", i, err)
		}
		holding = holding.next(t.Outputs, t.Taken)
	}
	if s := v.Surrender; s != nil {
		if err := holding.checkSpent(verifier, &s.Proof, holding.surrenderPayload(s.To)); err != nil {
			return Holding{}, fmt.Errorf("the surrender: %w", err)
		}
	}
	return holding, nil
}
