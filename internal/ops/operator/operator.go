// Package operator makes the operator's changes to a network. The packages under it decide what a roster is to say.
//
// A change is first written whole into the operator's folder, with its signed roster and its new node folders, and
// one rename commits it. The seats are then asked to choose that roster. They choose at most one of each version, so
// nothing is done on a roster's account until its entry counts, and the folder's own roster is always one that has.
// Every step can be repeated, so a command that was killed at any of them finishes when it is run again.
//
// An Operator has three parts. [Home] is its files, [Caller] its calls to the nodes, and command what this run has done.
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
