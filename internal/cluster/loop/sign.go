package loop

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

// Vote is the asker whose signatures go before all others.
const Vote = ""

// Signer is a certifier's key, wherever that is kept. Its methods are called on the loop, and never wait.
type Signer interface {
	PublicKey() proof.PublicKey
	// Sign gives done a signature for each statement, or nil if it could not. Askers other than Vote take turns.
	//
	// With a key in memory, done runs before Sign returns. Otherwise it runs afterwards, perhaps
	// by seconds, so it must check again that the signatures may leave.
	Sign(asker string, done func([]proof.Signature), statements ...[]byte)
	// Delegate returns a key in memory, which a licence may name. It is nil if the seat's own key is in memory.
	Delegate() ed25519.PrivateKey
	// Deputy returns a key in memory that signs for the seat in a generation, with a warrant
	// unless that is the seat's own. The key is nil until the warrant has been signed.
	Deputy(generation uint64) (ed25519.PrivateKey, *wire.Warrant)
	// Secret is the key's signing.Secret.
	Secret() proof.Hash
	// Health says how the signing goes.
	Health() SignerHealth
}

// SignerHealth is zero for a key in memory.
type SignerHealth struct {
	// Trouble says what is wrong with one of the key's agents. Stuck is set if none works.
	Trouble string
	Stuck   bool
	// Spacing is the time that each signature of a long queue would take.
	Spacing time.Duration
}

// Signer returns the node's key.
func (e Env) Signer() Signer {
	if e.Agent != nil {
		return e.Agent
	}
	return inMemory(e.Key)
}

// BlockingKey returns the key of a replica or of the operator, who both run sequencers.
func (e Env) BlockingKey() crypto.Signer {
	if e.Operator != nil {
		return e.Operator
	}
	return e.Key
}

// PublicKey is that of the Signer.
func (e Env) PublicKey() proof.PublicKey { return e.Signer().PublicKey() }

// Sign is that of the Signer.
func (e Env) Sign(asker string, done func([]proof.Signature), statements ...[]byte) {
	e.Signer().Sign(asker, done, statements...)
}

// Deputy is that of the Signer.
func (e Env) Deputy(generation uint64) (ed25519.PrivateKey, *wire.Warrant) {
	return e.Signer().Deputy(generation)
}

type inMemory ed25519.PrivateKey

func (k inMemory) PublicKey() proof.PublicKey { return proof.PublicKey(k[ed25519.SeedSize:]) }

func (k inMemory) Sign(_ string, done func([]proof.Signature), statements ...[]byte) {
	signatures := make([]proof.Signature, len(statements))
	for i, statement := range statements {
		signatures[i] = signing.Sign(ed25519.PrivateKey(k), statement)
	}
	done(signatures)
}

func (inMemory) Delegate() ed25519.PrivateKey { return nil }

func (k inMemory) Deputy(uint64) (ed25519.PrivateKey, *wire.Warrant) {
	return ed25519.PrivateKey(k), nil
}

func (k inMemory) Secret() proof.Hash {
	secret, _ := signing.Secret(ed25519.PrivateKey(k)) // only a key elsewhere can fail
	return secret
}

func (inMemory) Health() SignerHealth { return SignerHealth{} }

// Awaited holds signatures for logic that works out afresh, at each step, what it may sign. Such logic gets
// none for a statement that it no longer asks about, so it needs no other check of one that comes late.
// It may be reset to its zero value at any time.
type Awaited struct{ last *awaited }

type awaited struct {
	statements [][]byte
	signatures []proof.Signature
}

// Get returns the statements' signatures if it has them, as it always does with a key in memory. Otherwise
// it returns nil, has them made, and calls wake once they are. After a failure the next call asks again.
func (a *Awaited) Get(env Env, asker string, wake func(), statements ...[]byte) []proof.Signature {
	if a.last != nil && slices.EqualFunc(a.last.statements, statements, bytes.Equal) {
		return a.last.signatures
	}
	request, late := &awaited{statements: statements}, false
	a.last = request
	env.Sign(asker, func(signatures []proof.Signature) {
		switch request.signatures = signatures; {
		case a.last != request:
		case signatures == nil:
			a.last = nil
		case late && wake != nil:
			wake()
		}
	}, statements...)
	late = true
	return request.signatures
}
