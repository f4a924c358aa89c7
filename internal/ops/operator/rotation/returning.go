package rotation

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
)

// A key that another copy of the folder shut out may have been shut out by the operator, because its
// machine was sold or stolen. So a rotation lets it back in only if its node shows that it is still the operator's.

// leaveOutUnseen takes out of f.own the keys whose nodes have not shown that, and says what to do about each.
// present has the folders that will run on this machine.
func (f *findings) leaveOutUnseen(present []config.Folder) (advice []string) {
	own := f.own.Next()
	seen := func(n roster.Node) bool { return f.answered[n.Name] || hasFolder(present, n) }
	for _, n := range f.own.Servers() {
		if !f.isUsurped(n.Name) || seen(n) || n.Role == roster.Certifier { // the committee decides on a seat's key
			continue
		}
		switch {
		case n.Role == roster.Aggregator:
			replicas := f.own.Replicas(n.Shard)
			if unseen := slices.DeleteFunc(slices.Clone(replicas), seen); 2*len(unseen) >= len(replicas) {
				continue // the shard can do without a stranger only if this one, or a successor, starts: see mayReturn
			}
			own.Rekey(n.Name, unheldKey()).Address = nowhere // so that it counts as down, whatever listens at the old one
			advice = append(advice, fmt.Sprintf("%s did not start in its old folder, so that key stays shut out: afterwards, `keelstone move` it", n.Name))
		case n.Role == roster.Gateway && len(own.ServingGateways()) == 1: // a network file must list one
			own.Rekey(n.Name, unheldKey())
			advice = append(advice, fmt.Sprintf("%s did not start in its old folder, so that key stays shut out: afterwards, add a gateway and remove this one", n.Name))
		default:
			own.Remove(n.Name)
			advice = append(advice, fmt.Sprintf("%s did not start in its old folder, so it stays removed: afterwards, add another if you need it", n.Name))
		}
	}
	f.own = own
	return advice
}

// mayReturn reports whether a replica whose name a stranger gives up has shown by now that it is the operator's.
func mayReturn(ctx context.Context, o *operator.Operator, n roster.Node) bool {
	if needsNoAnswer(o, n) {
		return true
	}
	replies, _ := o.Show(context.WithoutCancel(ctx), []roster.Node{n}) // a call that is cut short would cost it its name
	return replies[0] != nil
}

// returning lists the nodes that have answered with a key which another copy of the folder shut out.
func (f *findings) returning() []roster.Node {
	return slices.DeleteFunc(f.own.Servers(), func(n roster.Node) bool {
		return !f.isUsurped(n.Name) || !f.answered[n.Name] || n.Role == roster.Certifier
	})
}

// checkWanted asks before retired keys are let back in. Nothing tells a thief's change from one that
// the operator made after this folder was copied, and an answer shows only that someone runs the node, as the new key is no secret.
func checkWanted(o *operator.Operator, how Options, returning ...roster.Node) error {
	var names []string
	for _, n := range returning {
		if !needsNoAnswer(o, n) && !slices.Contains(how.BringBack, n.Name) {
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return operator.ChoiceError(fmt.Sprintf("another copy of this folder moved or removed these, and someone runs them with their old keys: %s. "+
		"Run this command again: with --keep NAME for each that you retired, and --bring-back NAME for each that a thief did and you have started", strings.Join(names, ", ")))
}

// needsNoAnswer reports whether n's folder is here, or leaveOutUnseen has given it a key that nobody holds.
func needsNoAnswer(o *operator.Operator, n roster.Node) bool {
	return n.Address == nowhere || !o.Spread() && hasFolder(o.LocalNodes(), n)
}

func hasFolder(folders []config.Folder, n roster.Node) bool {
	return slices.ContainsFunc(folders, func(f config.Folder) bool {
		return f.Name == n.Name && f.Instance == n.Instance && n.Key.Equal(ed25519.PublicKey(f.PublicKey[:]))
	})
}
