package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Voucher carries its own history.
//
// Keelstone certifies only that a state is bound to one payload. Here each
// payload names the next owner, and is the source of that owner's state, so the
// proofs form a chain that anyone can follow from the issuer.
type Voucher struct {
	// Terms say what it is good for. A serial number in them keeps two vouchers apart.
	Terms     string     `json:"terms"`
	Transfers []Transfer `json:"transfers"` // the first is from the issuer
}

// Transfer is one change of owner.
type Transfer struct {
	To    proof.PublicKey `json:"to"`
	Proof proof.File      `json:"proof"`
}

// Holding is who may spend a voucher next, and the source that they spend.
type Holding struct {
	Owner  proof.PublicKey
	Source proof.Hash
}

// ID returns the holding's state ID.
func (h Holding) ID() proof.Hash { return proof.StateID(h.Owner, h.Source) }

// next returns the holding that spending h in favour of to creates. Its source is that spend's payload.
func (h Holding) next(to proof.PublicKey) Holding {
	id := h.ID()
	return Holding{to, sha256.Sum256(slices.Concat([]byte("voucher/transfer1"), id[:], to[:]))}
}

// Check follows the voucher from its issuer, offline, and returns its last holding.
func (v Voucher) Check(verifier *proof.Verifier, issuer proof.PublicKey) (Holding, error) {
	holding := Holding{issuer, sha256.Sum256([]byte("voucher/issue1" + v.Terms))}
	for i, t := range v.Transfers {
		found, err := verifier.VerifyFile(&t.Proof, proof.Freshness{})
		if err != nil {
			return Holding{}, fmt.Errorf("transfer %d: %w", i, err)
		}
		// A proof that verifies is true of some state. It must be this one, and bound to this owner.
		if found.Answer.ID != holding.ID() || !found.Answer.Spent {
			return Holding{}, fmt.Errorf("transfer %d does not spend its holder's state", i)
		}
		holding = holding.next(t.To)
		if found.Answer.Payload != holding.Source {
			return Holding{}, fmt.Errorf("transfer %d went to someone else", i)
		}
	}
	return holding, nil
}

// Wallet moves one issuer's vouchers.
type Wallet struct {
	Network *proof.Network
	Client  *client.Client
	Issuer  proof.PublicKey
}

// Refresh renews the proofs that too few of today's certifiers signed. It is
// the remedy when Check returns proof.ErrNeedsRefresh.
func (w Wallet) Refresh(ctx context.Context, v Voucher) (Voucher, error) {
	if _, err := w.Client.Latest(ctx); err != nil { // which learns who sits today
		return v, err
	}
	transfers := slices.Clone(v.Transfers)
	for i, t := range transfers {
		_, err := w.Client.Verifier().VerifyFile(&t.Proof, proof.Freshness{})
		if !errors.Is(err, proof.ErrNeedsRefresh) {
			continue
		}
		file, err := w.Client.Refresh(ctx, &t.Proof)
		if err != nil {
			return v, fmt.Errorf("transfer %d: %w", i, err)
		}
		transfers[i].Proof = *file
	}
	return Voucher{v.Terms, transfers}, nil
}

// Transfer hands a voucher on. Only a certified spend adds to its history. Calling it again is safe.
func (w Wallet) Transfer(ctx context.Context, v Voucher, key ed25519.PrivateKey, to proof.PublicKey) (Voucher, client.Result, error) {
	v, err := w.Refresh(ctx, v)
	if err != nil {
		return v, client.Result{}, err
	}
	holding, err := v.Check(w.Client.Verifier(), w.Issuer)
	if err != nil {
		return v, client.Result{}, err
	}
	if holding.Owner != publicKey(key) {
		return v, client.Result{}, errors.New("this key does not hold the voucher")
	}
	spend := proof.SignSpend(w.Network.ID, key, holding.Source, holding.next(to).Source)
	result, err := w.Client.Spend(ctx, spend)
	if result.Outcome == client.Certified {
		file := w.Client.Verifier().StateFile(*result.Checkpoint, result.StateID, result.Proof, &spend)
		v.Transfers = append(slices.Clip(v.Transfers), Transfer{to, *file})
	}
	return v, result, err
}

func publicKey(key ed25519.PrivateKey) proof.PublicKey {
	return proof.PublicKey(key.Public().(ed25519.PublicKey))
}
