package simloop

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/signer"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

// Agent holds a certifier's key outside its process. Like OpenSSH's, it makes one signature at a time.
// Its fields may be changed at any time.
type Agent struct {
	// Time is how long a signature takes.
	Time Span
	// Refuses has every request fail. Hangs holds them all back until it is cleared.
	Refuses, Hangs bool
	// Signed counts its signatures.
	Signed int

	freeAt time.Duration
}

// serve takes the key out of a process's environment.
func (a *Agent) serve(env *loop.Env, w *World) {
	key, l := env.Key, env.Loop
	var line signer.Line
	line = func(statement []byte, done func(proof.Signature, error)) {
		if a.Hangs {
			l.After(50*time.Millisecond, func() { line(statement, done) })
			return
		}
		a.freeAt = max(a.freeAt, w.now) + w.Draw(a.Time)
		l.After(a.freeAt-w.now, func() {
			if a.Refuses {
				done(proof.Signature{}, errors.New("the agent refuses"))
				return
			}
			a.Signed++
			done(signing.Sign(key, statement), nil)
		})
	}
	seed := binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), l.Rand().Uint64())
	cfg := signer.Config{PublicKey: env.PublicKey(), Secret: env.Signer().Secret(), Delegate: ed25519.NewKeyFromSeed(seed), Lines: []signer.Line{line, line}}
	env.Key = nil
	env.Agent = signer.Start(*env, cfg)
}
