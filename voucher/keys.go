package voucher

import (
	"crypto"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Seed is a wallet's one secret. Its keys, its account in the store and the key of its records all follow from it.
type Seed [32]byte

// NewSeed draws a seed. Have its owner save it before the wallet is paid.
func NewSeed() (s Seed) {
	rand.Read(s[:])
	return s
}

// SeedFile reads a seed of 64 hex digits. If the file is not there, it first writes a new seed to it.
func SeedFile(path string) (Seed, error) {
	err := disk.CreatePath(path, 0o600, func(w io.Writer) error {
		_, err := fmt.Fprintf(w, "%x\n", NewSeed())
		return err
	})
	if errors.Is(err, fs.ErrExist) { // whoever made it may not have synced its name
		if err = disk.SyncName(path); disk.CannotSync(err) {
			err = nil
		}
	}
	if err != nil {
		return Seed{}, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return Seed{}, err
	}
	seed, err := proof.ParseHash(strings.Join(strings.Fields(strings.TrimPrefix(string(text), "\ufeff")), ""))
	if err != nil { // which may quote the secret
		return Seed{}, fmt.Errorf("%s: a seed is 64 hex digits, in plain text or UTF-8", path)
	}
	return Seed(seed), nil
}

func newNonce() (n nonce) {
	rand.Read(n[:])
	return n
}

// keys are one wallet's, on one network.
type keys struct {
	seed    Seed
	network proof.Hash
	chip    *key
}

type key struct {
	crypto.Signer
	owner proof.Owner
}

func (k keys) derive(purpose string, data []byte) []byte {
	mac := hmac.New(sha256.New, k.seed[:])
	mac.Write(slices.Concat([]byte("keelstone/voucher/"+purpose+"1"), k.network[:], data))
	return mac.Sum(nil)
}

func (k keys) fromSeed(purpose string, data []byte) key {
	private := ed25519.NewKeyFromSeed(k.derive(purpose, data))
	return key{private, proof.PublicKey(private.Public().(ed25519.PublicKey)).Owner()}
}

// receiver returns the owner of what this wallet gets from the deal with this nonce.
func (k keys) receiver(n nonce) proof.Owner {
	if k.chip != nil {
		return k.chip.owner
	}
	return k.fromSeed("owner", n[:]).owner
}

// find returns an owner's key, if this wallet has it.
func (k keys) find(owner proof.Owner, n nonce) (key, bool) {
	if k.chip != nil && k.chip.owner == owner {
		return *k.chip, true
	}
	derived := k.fromSeed("owner", n[:])
	return derived, derived.owner == owner
}

func (k keys) owns(owner proof.Owner, n nonce) bool {
	_, found := k.find(owner, n)
	return found
}

// signLegs spends vouchers of this wallet's to a deal. The signatures die with its last round.
func (k keys) signLegs(d *deal, vouchers []*history) (spends []proof.SignedSpend, err error) {
	payload := d.payload()
	for _, h := range vouchers {
		signer, _ := k.find(h.owner, h.nonce) // a wallet holds only what it owns
		spend, err := proof.Sign(k.network, signer.Signer, h.source(), payload, d.last)
		if err != nil {
			return nil, err
		}
		spends = append(spends, spend)
	}
	return spends, nil
}

// signPayment works out the deal of a payment that has its bill and its vouchers, and signs the payer's legs.
func (k keys) signPayment(p *payment) error {
	p.payer = k.receiver(p.nonce)
	if err := p.plan(); err != nil {
		return err
	}
	spends, err := k.signLegs(p.deal, p.paid)
	for _, spend := range spends {
		p.signatures = append(p.signatures, spend.Signature)
	}
	if err != nil || p.guard == nil {
		return err
	}
	spend, err := proof.Sign(k.network, k.guardKey(&p.bill).Signer, p.guardSource(), p.deal.payload(), p.last)
	p.guard.signature = spend.Signature
	return err
}
