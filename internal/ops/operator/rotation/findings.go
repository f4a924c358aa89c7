package rotation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

const (
	// startPatience is how long `keelstone up` may take to start the certifiers.
	startPatience = 20 * time.Second
	// laggardPatience is how long the last two certifiers, which may be liars, can hold a rotation up.
	laggardPatience = 5 * time.Second
)

// findings are what the old key has made of the network.
type findings struct {
	// held is the old key's last roster, and own has the nodes that are the operator's, whatever that says.
	held, own *roster.Roster
	seen      operator.Sighting
	// genesis has the shards that no split made.
	genesis proof.Cut
}

// examine compares the old key's last roster with the operator's own, and learns how far the rounds have come.
func examine(ctx context.Context, o *operator.Operator, held *roster.Roster, how Options) (*findings, error) {
	own, err := o.Own()
	if err != nil {
		return nil, err
	}
	own.Nodes = slices.DeleteFunc(own.Nodes, func(n roster.Node) bool { return n.Role == roster.Learner }) // see forgetPlans
	f := &findings{held: held, own: own, genesis: o.Genesis.Cut}
	f.keepMachines(ctx, o, how.Keep)
	f.keepKnown(o, how.Keep)
	for began := time.Now(); ; time.Sleep(operator.PollEvery) {
		_, _, f.seen = o.Canvass(ctx, own.Servers())
		awaited := f.awaited(how.Force && time.Since(began) > laggardPatience)
		switch {
		case ctx.Err() != nil:
			return nil, errors.New("stopped waiting for " + cmp.Or(awaited, "the nodes to answer"))
		case awaited == "":
			return f, nil
		}
		o.Waiting("waiting for " + awaited)
	}
}

// awaited says what must be known before the new key's first roster is made, if anything. The newest round says which splits and restarts have happened.
func (f *findings) awaited(force bool) string {
	if len(f.seen.Running)+len(f.seen.Held) < proof.Quorum { // one that is held counts, as a thief's roster may hold it
		return "five certifiers to give their newest round"
	}
	for _, s := range f.held.Restarts { // one may be certified in a round that no node has shown
		mine, _ := f.own.RestartOf(s.Shard)
		if !f.seen.RoundIsKnown() && s.Awaits(f.seen.Latest.Cut) && s.At.Term > mine.At.Term && !force {
			return fmt.Sprintf("five certifiers to start, and so say whether another copy of the keys recovered shard %d "+
				"(--keep its replicas if that was you, or else --force takes it that it did not)", s.Shard)
		}
	}
	return ""
}

// keepMachines adds to f.own the machines that are named, or that run a node which is. It also adds the replicas
// that the operator's machines say that they run, and so have the keys of: the seats may have put them there.
func (f *findings) keepMachines(ctx context.Context, o *operator.Operator, keep []string) {
	reports, _ := o.AskMachines(ctx) // the replicas of one that is silent are taken for a stranger's
	for i, m := range o.Roster.Machines {
		nodes := f.held.NodesOn(m.Name)
		if slices.ContainsFunc(append(nodes, m.Service()), func(n roster.Node) bool { return slices.Contains(keep, n.Name) }) {
			f.own.RemoveMachine(m.Name)
			f.own.AddMachine(m)
		}
		if !f.ownsMachine(m) || reports[i] == nil || reports[i].Version != f.held.Version {
			continue
		}
		for _, n := range nodes {
			if n.Role == roster.Aggregator && f.isStranger(n) && slices.Contains(reports[i].Running, n.Name) {
				claim(f.own, n, f.held)
			}
		}
	}
}

func (f *findings) ownsMachine(m roster.Machine) bool {
	mine, _ := f.own.Machine(m.Name)
	return mine.Key == m.Key && mine.Host == m.Host && mine.Ports == m.Ports
}

// keepKnown adds to f.own the changes that are known to be the operator's, though this copy of the folder did not make them.
func (f *findings) keepKnown(o *operator.Operator, keep []string) {
	if slices.Contains(keep, KeepArchive) {
		f.own.Archive, f.own.ArchiveSince = f.held.Archive, f.held.ArchiveSince
	}
	local := o.LocalNodes()
	for _, n := range f.held.Servers() {
		mine, _ := f.own.Node(n.Name)
		// No seat changes hands or address in the chain without five certifiers' consent. Before it, only a handover showed that.
		approved := n.Role == roster.Certifier && (o.View.Height() > 0 || !mine.Key.Equal(n.Key) && o.Committee()[n.Index] == proof.PublicKey(n.Key))
		moved := !f.own.ListsInstance(n.Name, n.Key, n.Instance) || n.Address != mine.Address
		if approved && moved || f.isStranger(n) && !mine.HasForgotten(n) && (slices.Contains(keep, n.Name) || hasFolder(local, n)) {
			claim(f.own, n, f.held)
		}
	}
	for _, n := range f.held.Nodes {
		if mine, _ := f.own.Node(n.Name); n.Removed() && f.isStranger(n) && (slices.Contains(keep, n.Name) || config.Exists(o.RetiredFolderOf(mine))) {
			claim(f.own, n, f.held)
		}
	}
}

// isStranger reports whether an entry has a key or an instance, or lacks a key, that the operator knows nothing of.
func (f *findings) isStranger(n roster.Node) bool {
	mine, listed := f.own.Node(n.Name)
	if n.Role == roster.Learner { // none outlasts the rotation
		return false
	}
	if n.Removed() {
		return listed && !mine.Removed()
	}
	return n.Role != roster.Operator && !mine.Had(n.Key) || mine.Key.Equal(n.Key) && n.Instance > mine.Instance
}

// isUsurped reports whether a stranger has a name.
func (f *findings) isUsurped(name string) bool {
	n, listed := f.held.Node(name)
	return listed && f.isStranger(n)
}
