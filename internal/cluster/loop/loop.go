// Package loop is the execution model of certifiers and aggregators.
//
// A node's logic runs on one logical thread and reaches time, randomness, the
// network and slow work only through a Loop. The same logic therefore runs on
// a real machine (Runner) and in a simulation that replays from a seed.
package loop

import (
	"crypto"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Loop is one node's thread. Every callback runs on it, one at a time. Its
// methods are called from the loop, except where they say otherwise.
type Loop interface {
	// Now is the wall clock, which may jump. It only ever dates headers.
	Now() time.Time
	// Elapsed is a monotonic clock. A job may call it.
	Elapsed() time.Duration
	// After runs f once d has passed. A timer cannot be cancelled, so f checks
	// whether it is still wanted.
	After(d time.Duration, f func())
	// Go runs work off the loop, then done on it. Work touches nothing that the
	// loop may change meanwhile, and never waits for another job. done may be nil.
	Go(work, done func())
	// Send queues a registered message for the named node, which may be this
	// one. It never blocks, and the message may be lost. The sender must not
	// change the message afterwards. A job may call it, in a deterministic order.
	Send(to string, m any)
	// Rand is for timeouts and nonces, not for keys.
	Rand() *rand.Rand
	// Fail stops the node: no further callback runs.
	Fail(err error)
}

// Env is all that a node's logic knows of the world.
type Env struct {
	Loop
	Name     string
	Key      ed25519.PrivateKey // nil if there is an Agent, so a certifier uses Signer
	Agent    Signer             // set if a certifier's key is outside its process
	Operator crypto.Signer      // set in place of Key in the operator's commands, whose loops may wait for an agent
	FS       disk.FS            // rooted at the node's data folder
	Format   int                // the stored format to write: see package formats
	Network  *proof.Network
	Roster   func() *roster.Roster // the newest one; it changes while the node runs
	// View is the newest entry that the node has installed, with its proof. It changes together with Roster, between callbacks.
	View func() *roster.View
	// Install syncs a view, and then has the node obey it, unless it has a later one by then. done runs on the loop.
	Install func(v *roster.View, done func(error))
	Shape   proof.Shape
	Log     *slog.Logger
}

// Entry returns the newest entry that the node has installed. A certifier's may not count yet.
func (e Env) Entry() *roster.Entry { return e.View().Entry() }

// Handler takes a node's incoming messages, on its loop. The transport has
// authenticated from and checked that its role may send m, which is a pointer
// to a registered message.
type Handler interface {
	Handle(from roster.Node, m any)
}

// Broadcast sends m to each of nodes.
func Broadcast(l Loop, nodes []roster.Node, m any) {
	for i := range nodes {
		l.Send(nodes[i].Name, m)
	}
}
