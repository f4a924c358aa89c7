// Package operator changes a running network: it splits and grows shards, moves replicas,
// replaces certifiers and adds and removes gateways, each by publishing a newer roster.
//
// A change is first written whole into the operator's folder, with its signed
// roster and its new node folders, and one rename commits it. Every later step
// can be repeated, and the record stays until the network shows the result. So
// a command that was killed at any step finishes when it is run again, and no
// two rosters are ever signed for use under one version.
package operator

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

var errUnreachable = errors.New("no node answers: start the network, then run this command again")

// Operator holds the key that signs rosters. One is open at a time.
type Operator struct {
	*config.Folder
	// Say gets a line for each step taken, and Waiting what is being waited for.
	Say, Waiting func(string)

	root      string // the network's folder
	key       ed25519.PrivateKey
	lock      *pidfile.File
	transport *transport.Transport
	verifier  *proof.Verifier
}

// Open opens the operator's folder within root, the folder that init wrote.
func Open(root string) (*Operator, error) {
	dir := filepath.Join(root, roster.OperatorName)
	if !config.Exists(dir) {
		return nil, fmt.Errorf("%s does not exist: --dir must be the folder that `keelstone init` wrote", dir)
	}
	o := &Operator{root: root, Say: func(string) {}, Waiting: func(string) {}}
	var err error
	o.lock, err = pidfile.Acquire(filepath.Join(dir, config.PIDFile))
	if err != nil {
		return nil, fmt.Errorf("another change to this network: %w", err)
	}
	o.Folder, err = config.Load(dir)
	if err == nil {
		o.key, err = o.Key()
	}
	if err == nil {
		o.verifier = proof.NewVerifier(o.Network)
		o.transport, err = transport.New(transport.Config{
			Name: o.Name, Key: o.key, Network: o.Network.ID, Log: slog.New(slog.DiscardHandler),
			Roster: func() *roster.Roster { return o.Roster },
		})
	}
	if err != nil {
		return nil, errors.Join(err, o.lock.Release())
	}
	return o, nil
}

// Close releases the folder.
func (o *Operator) Close() error {
	o.transport.Close()
	return o.lock.Release()
}

// Survey is what the nodes said when they were last shown the roster.
type Survey struct {
	// Current holds the nodes that use the operator's roster, and Ready those that are also ready.
	Current, Ready map[string]bool
	// Consenting counts the certifiers that have approved that roster's committee.
	Consenting int
	// Latest is the newest certified round that any of them knows, verified.
	Latest chain.Block
}

// Survey shows the roster to every node, which publishes it. If a node has a
// newer one, as when this folder was restored from a backup, that is adopted.
func (o *Operator) Survey(ctx context.Context) (*Survey, error) {
	nodes := o.Roster.Servers()
	replies := make([]*gossip.Reply, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { replies[i], _ = gossip.Call(ctx, o.transport, n, o.SignedRoster) }) // nil if it is down
	}
	calls.Wait()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s := &Survey{Current: map[string]bool{}, Ready: map[string]bool{}, Latest: o.Genesis}
	for i, reply := range replies {
		if reply == nil {
			continue
		}
		if bytes.Equal(reply.Roster, o.SignedRoster) {
			s.Current[nodes[i].Name], s.Ready[nodes[i].Name] = true, reply.Ready
			if reply.Consents {
				s.Consenting++
			}
		} else if theirs, err := o.OpenRoster(reply.Roster); err == nil && theirs.Version >= o.Roster.Version {
			if err := o.catchUp(nodes[i].Name, theirs, reply.Roster); err != nil {
				return nil, err
			}
			return o.Survey(ctx)
		}
		l := reply.Latest
		if l == nil || l.Round.Header.Round <= s.Latest.Header.Round {
			continue
		}
		err := o.verifier.Learn(l.Handovers...)
		if err == nil && l.Round.Verify(o.verifier) == nil {
			s.Latest = l.Round.Block
		}
	}
	if len(s.Current) == 0 {
		return nil, errUnreachable
	}
	return s, nil
}

func (o *Operator) catchUp(from string, theirs *roster.Roster, signed []byte) error {
	if err := o.Roster.CheckSuccessor(theirs); err != nil {
		return fmt.Errorf("%s holds a roster that was signed from another copy of %s: use only that copy (%w)", from, o.Dir, err)
	}
	o.Say(fmt.Sprintf("took roster version %d from %s", theirs.Version, from))
	return o.adopt(theirs, signed)
}

func (o *Operator) adopt(r *roster.Roster, signed []byte) error {
	if err := config.WriteFile(o.Path(config.RosterFile), signed, 0o644); err != nil {
		return err
	}
	o.Roster, o.SignedRoster = r, signed
	return nil
}

// countReady counts the ready nodes in a group, leaving one out.
func (s *Survey) countReady(group []roster.Node, without string) (ready int) {
	for _, n := range group {
		if n.Name != without && s.Ready[n.Name] {
			ready++
		}
	}
	return ready
}
