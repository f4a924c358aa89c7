// Package keyagenttest is an ssh-agent for tests and benchmarks, which can be slow, hang or lie.
package keyagenttest

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"keelstone.example/keelstone/internal/sys/sockets"
)

// Agent makes one signature at a time, as OpenSSH's does.
type Agent struct {
	agent.Agent
	Path string
	// Hangs holds every signature back until it is cleared.
	Hangs atomic.Bool
	// Spoil, if set, changes each signature.
	Spoil atomic.Pointer[func(*ssh.Signature)]
	// Signed counts the signatures.
	Signed atomic.Int64

	delay   time.Duration
	turn    chan struct{}
	life    context.Context //nolint:containedctx // it is the agent's lifetime
	end     context.CancelFunc
	serving sync.WaitGroup
}

// Start serves keys at a socket, and adds delay to each signature.
func Start(path string, delay time.Duration, keys ...ed25519.PrivateKey) (*Agent, error) {
	a := &Agent{Agent: agent.NewKeyring(), Path: path, delay: delay, turn: make(chan struct{}, 1)}
	for _, key := range keys {
		if err := a.Add(agent.AddedKey{PrivateKey: key}); err != nil {
			return nil, err
		}
	}
	listener, err := sockets.Listen(new(net.ListenConfig), context.Background(), "unix", path)
	if err != nil {
		return nil, err
	}
	a.life, a.end = context.WithCancel(context.Background())
	a.serving.Go(func() {
		<-a.life.Done()
		listener.Close()
	})
	a.serving.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			a.serving.Go(func() {
				defer conn.Close()
				defer context.AfterFunc(a.life, func() { conn.Close() })()
				_ = agent.ServeAgent(a, conn) // it ends with the connection
			})
		}
	})
	return a, nil
}

// Stop closes the socket, and waits for the requests that are under way.
func (a *Agent) Stop() {
	a.end()
	a.serving.Wait()
}

// Sign implements agent.Agent.
func (a *Agent) Sign(key ssh.PublicKey, message []byte) (*ssh.Signature, error) {
	a.turn <- struct{}{}
	defer func() { <-a.turn }()
	for a.Hangs.Load() && a.life.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(a.delay)
	a.Signed.Add(1)
	signature, err := a.Agent.Sign(key, message)
	if spoil := a.Spoil.Load(); err == nil && spoil != nil {
		(*spoil)(signature)
	}
	return signature, err
}
