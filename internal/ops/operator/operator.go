// Package operator holds the operator's folder: it surveys the nodes, and signs and publishes rosters.
// The packages under it decide what a roster is to say.
//
// A change is first written whole into the operator's folder, with its signed
// roster and its new node folders, and one rename commits it. Every later step
// can be repeated, and the record stays until the network shows the result. So
// a command that was killed at any step finishes when it is run again, and no
// two rosters are ever signed for use under one version.
package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

var (
	// ErrUnreachable means that no node answered a survey.
	ErrUnreachable = errors.New("no node answers to this operator's key: start the network, then run this command again")
	// ErrUntaken means that nodes answered, and none has the roster.
	ErrUntaken = errors.New("no node has taken the roster: each needs five certifiers to answer, and room to store it")
)

// Passing reports whether an error says that nodes are away or behind, so that the same command can succeed later.
func Passing(err error) bool {
	return slices.ContainsFunc([]error{ErrUnreachable, ErrUntaken, ErrOvertaken, ErrTooFewReady, ErrUnarchived, newlog.ErrSuperseded}, func(passing error) bool { return errors.Is(err, passing) })
}

// RotationDir holds a rotation until it is finished: the files that it replaces in the operator's folder, and the old roster key.
const RotationDir = "rotation"

// Operator holds the key that signs rosters. One is open at a time.
type Operator struct {
	*config.Folder
	// Say gets a line for each step taken, and Waiting what is being waited for.
	Say, Waiting func(string)

	Root   string // the network's folder
	Signer ed25519.PrivateKey
	// Judge decides which rounds are believed, and Verifier has the committees that it has learned.
	Judge    *trust.Judge
	Verifier *proof.Verifier
	// Request is this command's, as in Change, so that Await and Progress know its change. To Progress, a rotation owns any.
	Request  string
	Rotating bool
	// AllowFragile accepts a change after which the loss of one site stops something.
	AllowFragile bool

	noKey     error // why Signer is only a placeholder
	lock      *pidfile.File
	transport *transport.Transport
	turns     sync.Map // of a *semaphore.Weighted by node name, since a node takes one call at a time
	// readBack has the round up to which this command has read each shard that is down from the archive.
	readBack map[uint16]uint64
	// working is the newest epoch in which the nodes have shown a certified round.
	working uint32
	// planned is the draft of the pending change, if that is from this run and can still be taken back.
	planned *Draft

	// The rest is for Progress.
	lastSurvey *Survey
	// repeated is the change that an earlier run of this command began, if any.
	repeated *Change
	// These say whether the command has signed a roster, and has carried a pending change on.
	signed, resumed bool
}

// Open opens the operator's folder within root, the folder that init wrote.
func Open(root string) (*Operator, error) {
	dir := filepath.Join(root, roster.OperatorName)
	if !config.Exists(dir) {
		return nil, fmt.Errorf("%s does not exist: --dir must be the folder that `keelstone init` wrote", dir)
	}
	o := &Operator{Root: root, readBack: map[uint16]uint64{}, Say: func(string) {}, Waiting: func(string) {}}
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

// load reads the folder. It opens without its key, which a rotation can replace.
func (o *Operator) load() error {
	folder, err := config.Load(filepath.Join(o.Root, roster.OperatorName))
	if err != nil {
		return err
	}
	o.Folder, o.Verifier = folder, proof.NewVerifier(folder.Network)
	o.Judge = trust.New(o.Verifier, func() *roster.Roster { return o.Roster })
	o.Signer, o.noKey = o.Key()
	if o.noKey != nil {
		o.Signer = config.NewKey()
	}
	o.transport, err = o.NewTransport(o.Signer)
	return err
}

// Reload reads the folder again, after its keys have been replaced.
func (o *Operator) Reload() error {
	o.transport.Close()
	return o.load()
}

// NewTransport returns one that calls the nodes as the operator, under a key.
func (o *Operator) NewTransport(key ed25519.PrivateKey) (*transport.Transport, error) {
	transport.LookUpHosts(o.Roster.Servers())
	return transport.New(transport.Config{
		Name: o.Name, Key: key, Network: o.Network.ID, Log: slog.New(slog.DiscardHandler),
		Roster: func() *roster.Roster { return o.Roster },
	})
}

// Transport returns the one that calls the nodes under the operator's key.
func (o *Operator) Transport() *transport.Transport { return o.transport }

// checkKey reports why the folder cannot publish a roster.
func (o *Operator) checkKey() error {
	if o.Superseded || o.noKey != nil && config.Exists(o.Path(RotationDir)) {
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

// Adopt stores a roster as the folder's, and shows it to nobody.
func (o *Operator) Adopt(r *roster.Roster, signed []byte) error {
	if err := config.WriteFile(o.Path(config.RosterFile), signed, 0o644); err != nil {
		return err
	}
	o.Roster, o.SignedRoster, o.Superseded = r, signed, false
	return nil
}

// Consult is gossip.Consult, after any other call to that node has ended.
func (o *Operator) Consult(ctx context.Context, to roster.Node, m any) ([]any, error) {
	stored, _ := o.turns.LoadOrStore(to.Name, semaphore.NewWeighted(1))
	turn := stored.(*semaphore.Weighted)
	if err := turn.Acquire(ctx, 1); err != nil { // a slow node may have many calls waiting
		return nil, err
	}
	defer turn.Release(1)
	return gossip.Consult(ctx, o.transport, to, m)
}
