package node

import (
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// retirement is the error with which a node ends that the roster has shut out. A certifier first sees to its key.
func (n *node) retirement() error {
	if n.folder.Self().Role != roster.Certifier {
		return config.ErrRetired
	}
	if now, err := config.Load(n.folder.Dir); err == nil && !now.ListedIn(now.Roster) && now.Roster.Lists(n.folder.Name, n.folder.PublicKey[:]) {
		return fmt.Errorf("%w; its key now serves at %s, so destroy this copy once that one runs", config.ErrRetired, now.Self().Address)
	}
	return fmt.Errorf("%w; %s", config.ErrRetired, n.eraseRetiredKey())
}

// eraseRetiredKey deletes the key of a certifier that has been shut out, if the others prove that
// its successor's committee has certified a round. It says what has become of the key.
//
// A certifier is shut out before the handover, so at first it must keep the key. It asks
// again each time that it is started, which a service manager does by itself.
func (n *node) eraseRetiredKey() string {
	f := n.folder
	if !config.Exists(f.Path(config.KeyFile)) {
		return "its key is gone"
	}
	erased := false
	committees, working, err := n.askWhoSits()
	if err == nil {
		erased, err = config.EraseRetiredKey(f.Dir, committees, working)
	}
	switch {
	case err != nil:
		return fmt.Sprintf("once its successor sits, destroy %s yourself (%v)", f.Path(config.KeyFile), err)
	case erased:
		return "its key is erased: destroy any copy of it, and any backup that has it"
	}
	return "it keeps its key in case that is called off, and erases it if it is started once its successor sits"
}

// askWhoSits returns the committees that the other certifiers prove, and the newest epoch in which they show a round.
func (n *node) askWhoSits() (committees *proof.Verifier, working uint32, err error) {
	f := n.folder
	key, err := f.Key()
	if err != nil {
		return nil, 0, err
	}
	// It starts from its own handovers, so that keys which retired earlier can forge none.
	stored, err := certifier.StoredHandovers(disk.OS(f.Path(config.DataDir)), f.Network)
	committees = proof.NewVerifier(f.Network)
	if err := errors.Join(err, committees.Learn(stored...)); err != nil {
		return nil, 0, err
	}
	t, err := transport.New(transport.Config{Name: f.Name, Key: key, Instance: f.Instance, Network: f.Network.ID, Roster: func() *roster.Roster { return f.Roster }, Log: n.log})
	if err != nil {
		return nil, 0, err
	}
	defer t.Close()
	for _, shown := range askDismissals(context.Background(), t, roster.Except(f.Roster.Certifiers(), f.Name)) {
		if shown.Newest == nil || committees.Learn(shown.Handovers...) != nil {
			continue
		}
		if _, err := committees.VerifyVotes(*shown.Newest); err == nil {
			working = max(working, shown.Newest.Epoch)
		}
	}
	return committees, working, nil
}
