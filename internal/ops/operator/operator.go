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
	"slices"
	"strings"
	"sync"
	"syscall"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/ops/restart"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

var (
	errUnreachable = errors.New("no node answers to this operator's key: start the network, then run this command again")
	errUntaken     = errors.New("no node has taken the roster: each needs five certifiers to answer, and room to store it")
)

// Passing reports whether an error says that nodes are away or behind, so that the same command can succeed later.
func Passing(err error) bool {
	return slices.ContainsFunc([]error{errUnreachable, errUntaken, errTooFewReady, errUnarchived, restart.ErrSuperseded}, func(passing error) bool { return errors.Is(err, passing) })
}

// Operator holds the key that signs rosters. One is open at a time.
type Operator struct {
	*config.Folder
	// Say gets a line for each step taken, and Waiting what is being waited for.
	Say, Waiting func(string)

	root      string // the network's folder
	key       ed25519.PrivateKey
	noKey     error // why key is only a placeholder
	lock      *pidfile.File
	transport *transport.Transport
	verifier  *proof.Verifier // the judge's
	judge     *trust.Judge
	turns     sync.Map // of a *semaphore.Weighted by node name, since a node takes one call at a time
	// readBack has the round up to which this command has read each shard that is down from the archive.
	readBack map[uint16]uint64
	// othersPending says that the pending change is another command's, as this one had nothing to change.
	othersPending bool
	// working is the newest epoch in which the nodes have shown a certified round.
	working uint32

	// The rest is for Progress. request is this command's, as in Change.
	request    string
	lastSurvey *Survey
	// These say whether the command is a rotation, has signed a roster, and has carried a pending change on.
	rotating, signed, resumed bool
}

// Open opens the operator's folder within root, the folder that init wrote.
func Open(root string) (*Operator, error) {
	dir := filepath.Join(root, roster.OperatorName)
	if !config.Exists(dir) {
		return nil, fmt.Errorf("%s does not exist: --dir must be the folder that `keelstone init` wrote", dir)
	}
	o := &Operator{root: root, readBack: map[uint16]uint64{}, Say: func(string) {}, Waiting: func(string) {}}
	var err error
	o.lock, err = pidfile.Acquire(filepath.Join(dir, config.PIDFile))
	if err != nil {
		return nil, fmt.Errorf("another change to this network: %w", err)
	}
	if err := o.load(); err != nil {
		return nil, errors.Join(err, o.lock.Release())
	}
	return o, nil
}

// load reads the folder. It opens without its key, which Rotate can replace.
func (o *Operator) load() error {
	folder, err := config.Load(filepath.Join(o.root, roster.OperatorName))
	if err != nil {
		return err
	}
	o.Folder, o.verifier = folder, proof.NewVerifier(folder.Network)
	o.judge = trust.New(o.verifier, func() *roster.Roster { return o.Roster })
	o.key, o.noKey = o.Key()
	if o.noKey != nil {
		o.key = config.NewKey()
	}
	o.transport, err = o.newTransport(o.key)
	return err
}

func (o *Operator) newTransport(key ed25519.PrivateKey) (*transport.Transport, error) {
	transport.LookUpHosts(o.Roster.Servers())
	return transport.New(transport.Config{
		Name: o.Name, Key: key, Network: o.Network.ID, Log: slog.New(slog.DiscardHandler),
		Roster: func() *roster.Roster { return o.Roster },
	})
}

// checkKey reports why the folder cannot publish a roster.
func (o *Operator) checkKey() error {
	if o.Superseded || o.noKey != nil && config.Exists(o.Path(rotationDir)) {
		return errors.New("the operator's keys are half replaced: run `keelstone operator rotate` again")
	}
	return o.noKey
}

// Close lists any handover that the command has learned of, erases the key that it retired, and releases the folder.
func (o *Operator) Close() error {
	o.transport.Close()
	o.eraseRetiredKeys()
	return errors.Join(o.listHandovers(), o.lock.Release())
}

// Survey is what the nodes said when they were last shown the roster.
type Survey struct {
	// Current holds the nodes that use the operator's roster, and Ready those that are also ready.
	Current, Ready map[string]bool
	// Consenting counts the certifiers that have approved that roster's committee.
	Consenting int
	// sitting counts the certifiers in office that answered. Nodes take a roster only if five do.
	sitting int
	version uint64 // of the roster that was shown
	sighting
	down map[string]bool
	logs map[string]gossip.LogReach // of the replicas that are current
}

// Survey shows the roster to every node, which publishes it. If a node has a
// newer one, as when this folder was restored from a backup, that is adopted.
func (o *Operator) Survey(ctx context.Context) (*Survey, error) {
	if err := o.checkKey(); err != nil {
		return nil, err
	}
	nodes := o.Roster.Servers()
	replies, errs, seen := o.canvass(ctx, nodes)
	if ctx.Err() != nil {
		return nil, stoppedWaitingFor(nodes, errs)
	}
	s := &Survey{version: o.Roster.Version, Current: map[string]bool{}, Ready: map[string]bool{}, sighting: seen, down: map[string]bool{}, logs: map[string]gossip.LogReach{}}
	answered := false
	for i, reply := range replies {
		if reply == nil {
			s.down[nodes[i].Name] = isDown(errs[i])
			continue
		}
		answered = true
		if n := nodes[i]; n.Role == roster.Certifier && o.committee()[n.Index] == proof.PublicKey(n.Key) {
			s.sitting++
		}
		if bytes.Equal(reply.Roster, o.SignedRoster) {
			s.Current[nodes[i].Name], s.Ready[nodes[i].Name] = true, reply.Ready
			s.logs[nodes[i].Name] = reply.Log
			if reply.Consents {
				s.Consenting++
			}
		} else if theirs, err := o.OpenRoster(reply.Roster); err == nil && theirs.Version >= o.Roster.Version {
			if err := o.catchUp(nodes[i].Name, theirs, reply.Roster, seen); err != nil {
				return nil, err
			}
			return o.Survey(ctx)
		}
	}
	if !answered {
		return nil, errUnreachable
	}
	o.lastSurvey = s
	return s, nil
}

// stoppedWaitingFor names the nodes whose calls were cut short, if they are few.
func stoppedWaitingFor(nodes []roster.Node, errs []error) error {
	var silent []string
	for i, err := range errs {
		if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			silent = append(silent, nodes[i].Name)
		}
	}
	if len(silent) == 0 || 2*len(silent) > len(nodes) {
		silent = []string{"the nodes"}
	}
	return fmt.Errorf("stopped waiting for %s to answer", strings.Join(silent, ", "))
}

// show shows the roster to nodes, all at once. Each has a reply or an error.
func (o *Operator) show(ctx context.Context, nodes []roster.Node) ([]*gossip.Reply, []error) {
	replies, errs := make([]*gossip.Reply, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { replies[i], errs[i] = gossip.Call(ctx, o.transport, n, o.SignedRoster) })
	}
	calls.Wait()
	return replies, errs
}

func (o *Operator) catchUp(from string, theirs *roster.Roster, signed []byte, seen sighting) error {
	if err := o.Roster.CheckSuccessor(theirs); err != nil {
		return fmt.Errorf("%s holds a roster that was signed from another copy of %s: use only that copy, or if it is not yours, run `keelstone operator rotate` (%w)", from, o.Dir, err)
	}
	o.Say(fmt.Sprintf("took roster version %d from %s; if you did not make it, run `keelstone operator rotate`", theirs.Version, from))
	if err := errors.Join(setup.StartOwn(o.Folder), o.noteLeftByAnotherCopy(theirs.Archive, seen)); err != nil {
		return err
	}
	return o.adopt(theirs, signed)
}

func (o *Operator) adopt(r *roster.Roster, signed []byte) error {
	if err := config.WriteFile(o.Path(config.RosterFile), signed, 0o644); err != nil {
		return err
	}
	o.Roster, o.SignedRoster, o.Superseded = r, signed, false
	return nil
}

// Missing names the nodes of r that did not take it.
func (s *Survey) Missing(r *roster.Roster) []string {
	missing := []string{}
	for _, n := range r.Servers() {
		if !s.Current[n.Name] {
			missing = append(missing, n.Name)
		}
	}
	return missing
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
