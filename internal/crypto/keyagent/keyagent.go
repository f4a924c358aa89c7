// Package keyagent signs with an Ed25519 key that an ssh-agent holds. OpenSSH's agent is the
// bridge to a hardware module's PKCS #11 library, so this program needs no cgo.
//
// An agent is reached only at a socket that the caller names, never by SSH_AUTH_SOCK.
// Every signature is verified before it is returned, as a faulty Ed25519 signature can give the key away.
package keyagent

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/proof"
)

const (
	// Patience is how long an agent has to answer.
	Patience = 10 * time.Second
	// turnPatience is less than a peer gives a handshake. A longer queue would sign only for those that have gone.
	turnPatience = 2 * time.Second
)

// Key is a crypto.Signer for a key in one or more agents. It is safe for concurrent use.
type Key struct {
	// CheckPeer, if set, may refuse a connection before anything is sent.
	CheckPeer func(net.Conn) error

	public proof.PublicKey
	paths  []string
	// turn is held during a signature, and holds the index of the agent that made the last.
	// One at a time, so that a flood of handshakes puts only one request in front of a vote.
	turn chan int
}

// New returns the key that the agents at these sockets hold. It calls none of them yet.
func New(public proof.PublicKey, paths ...string) *Key {
	k := &Key{public: public, paths: paths, turn: make(chan int, 1)}
	k.turn <- len(paths) - 1 // the first is for votes
	return k
}

// Public implements crypto.Signer.
func (k *Key) Public() crypto.PublicKey { return ed25519.PublicKey(k.public[:]) }

// Sockets returns the agents' paths.
func (k *Key) Sockets() []string { return k.paths }

// Sign implements crypto.Signer. It tries each agent once.
func (k *Key) Sign(_ io.Reader, message []byte, opts crypto.SignerOpts) (_ []byte, err error) {
	if opts.HashFunc() != 0 {
		return nil, errors.New("an agent signs only whole messages")
	}
	var at int
	select {
	case at = <-k.turn:
		defer func() { k.turn <- at }()
	case <-time.After(turnPatience):
		return nil, fmt.Errorf("the agent at %s is busy, or hangs", k.paths[0])
	}
	for range k.paths {
		signature, failure := k.SignAt(k.paths[at], message)
		if failure == nil {
			return signature[:], nil
		}
		at, err = (at+1)%len(k.paths), errors.Join(err, failure)
	}
	return nil, err
}

// SignAt has the agent at one socket sign a message, and waits for no other signature.
func (k *Key) SignAt(path string, message []byte) (signature proof.Signature, err error) {
	public := k.public
	key, err := ssh.NewPublicKey(ed25519.PublicKey(public[:]))
	if err != nil {
		return signature, err
	}
	err = call(path, k.CheckPeer, func(a agent.Agent) error {
		made, err := a.Sign(key, message)
		if err != nil {
			return fmt.Errorf("it did not sign %d bytes with the key %s: check that `ssh-add -L` lists it, and that its module works (%w)", len(message), public, err)
		}
		if made.Format != ssh.KeyAlgoED25519 || len(made.Blob) != len(signature) || !public.Verify(message, proof.Signature(made.Blob)) {
			return fmt.Errorf("it gave a wrong signature for the key %s", public)
		}
		signature = proof.Signature(made.Blob)
		return nil
	})
	return signature, err
}

// List returns the Ed25519 keys of the agent at a socket.
func List(path string) (keys []proof.PublicKey, err error) {
	err = call(path, nil, func(a agent.Agent) error {
		listed, err := a.List()
		for _, entry := range listed {
			if parsed, err := ssh.ParsePublicKey(entry.Blob); err == nil && parsed.Type() == ssh.KeyAlgoED25519 {
				keys = append(keys, proof.PublicKey(parsed.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey)))
			}
		}
		return err
	})
	return keys, err
}

// call uses a new connection each time, which costs far less than a signature. So no
// late answer is taken for the next request's, and an agent's restart needs no care.
func call(path string, checkPeer func(net.Conn) error, ask func(agent.Agent) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	conn, err := sockets.Dial(new(net.Dialer), ctx, "unix", path)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
	}
	if err == nil && checkPeer != nil {
		err = checkPeer(conn)
	}
	if err == nil {
		err = ask(agent.NewClient(struct{ io.ReadWriter }{conn})) // with no Close in sight, it starts no goroutine
	}
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("the agent at %s gave no answer in %v", path, Patience)
	}
	return fmt.Errorf("the agent at %s: %w", path, err)
}
