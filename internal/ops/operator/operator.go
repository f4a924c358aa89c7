// Package operator makes the operator's changes to a network. The packages under it decide what a roster is to say.
//
// A command surveys the network, plans one roster on what it finds, and asks the seats for it. That roster holds the whole
// change, if need be as a desired state that the seats then work towards by themselves. The command only watches the rest.
// So one that is killed has either changed nothing or asked for everything, and no command finishes another's work,
// but for moving folders to where the roster has them (tidy.go).
//
// An Operator has three parts. [Caller] is its calls to the nodes, and command what this run has done. [Home] is its
// files, among which the receipts (receipts.go) and the certifiers that wait for approval (seats.go) each have an owner.
package operator

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

var (
	// ErrUnreachable means that no node answered a survey.
	ErrUnreachable = errors.New("no node answers to this operator's key: start the network, then run this command again")
	// ErrUntaken means that the seats have not granted a request, and still may.
	ErrUntaken = errors.New("five certifiers have yet to agree to the change")
	// ErrOvertaken means that the seats chose another roster in place of a change's.
	ErrOvertaken = errors.New("the certifiers took another change first, as from another copy of the operator's folder, so this one is called off")
)

// Passing reports whether an error says that nodes are away or behind, so that the same command can succeed later.
func Passing(err error) bool {
	return slices.ContainsFunc([]error{ErrUnreachable, ErrUntaken, ErrOvertaken, ErrTooFewReady, ErrUnarchived, newlog.ErrSuperseded}, func(passing error) bool { return errors.Is(err, passing) })
}

// Operator is one command's hold on a network. One is open at a time.
type Operator struct {
	*Home
	*Caller
	command
}

// Open opens the operator's folder within root, the folder that init wrote.
func Open(root string) (*Operator, error) {
	dir := filepath.Join(root, roster.OperatorName)
	if !config.Exists(dir) {
		return nil, fmt.Errorf("%s does not exist: --dir must be the folder that `keelstone init` wrote", dir)
	}
	lock, err := pidfile.Acquire(filepath.Join(dir, config.PIDFile))
	if err != nil {
		return nil, fmt.Errorf("another change to this network: %w", err)
	}
	o := &Operator{Home: &Home{Root: root, Say: func(string) {}, Waiting: func(string) {}, lock: lock}}
	o.readBack = map[uint16]uint64{}
	if err := o.load(); err != nil {
		return nil, errors.Join(err, lock.Release())
	}
	return o, nil
}

// Glance reads the folder's roster beside a command that has it open, and writes nothing. The Caller is for
// the machines' services only, since a node keeps one queue of replies for the operator.
func Glance(root string) (*roster.Roster, *Caller, error) {
	f, err := config.Load(filepath.Join(root, roster.OperatorName))
	if err != nil {
		return nil, nil, err
	}
	key, err := f.Signer()
	if err != nil {
		return nil, nil, err
	}
	caller, err := newCaller(f, key)
	return f.Roster, caller, err
}

func (o *Operator) load() (err error) {
	if err = o.read(); err == nil {
		o.Caller, err = newCaller(o.Folder, o.Signer)
	}
	return err
}

// Reload reads the folder again, after its keys have been replaced.
func (o *Operator) Reload() error {
	o.transport.Close()
	return o.load()
}

// Close lists any handover that the command has learned of, erases the key that it retired, and releases the folder.
func (o *Operator) Close() error {
	o.transport.Close()
	o.eraseRetiredKeys()
	return errors.Join(o.listHandovers(o.Verifier.Handovers()), o.lock.Release())
}
