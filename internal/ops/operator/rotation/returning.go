package rotation

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
)

// A key that another copy of the folder shut out may have been shut out by the operator, because its machine was
// sold or stolen. Nothing tells that from a thief's change. So it gets its name back only if its folder is on this
// machine, or on the operator's word. On many machines the folders here are copies, which may be as old as the operator's.

// mayReturn reports whether one of the operator's nodes gets back a name that a stranger has.
func mayReturn(o *operator.Operator, how Options, n roster.Node) bool {
	unheld := n.Address == nowhere // see leaveOut
	return unheld || slices.Contains(how.BringBack, n.Name) || !o.Spread() && hasFolder(o.LocalNodes(), n)
}

// checkDecided asks what is to become of such nodes on other machines.
func checkDecided(o *operator.Operator, how Options, displaced ...roster.Node) error {
	var names []string
	for _, n := range displaced {
		if o.Spread() && !how.Force && !mayReturn(o, how, n) {
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return operator.ChoiceError(fmt.Sprintf("another copy of this folder moved or removed these, and someone may run them with their old keys: %s. "+
		"Run this command again: with --keep NAME for each that you retired, and --bring-back NAME for each that a thief did and is still yours. "+
		"With --force, any other stays shut out", strings.Join(names, ", ")))
}

// displaced lists the operator's nodes whose names a stranger has. The seats decide who is a certifier.
func (f *findings) displaced() []roster.Node {
	return slices.DeleteFunc(f.own.Servers(), func(n roster.Node) bool { return !f.isUsurped(n.Name) || n.Role == roster.Certifier })
}

// leaveOut takes out of f.own the keys that do not return, and says what to do about each.
func (f *findings) leaveOut(returns func(roster.Node) bool) (advice []string) {
	own := f.own.Next()
	stays := func(n roster.Node) bool { return !f.isUsurped(n.Name) || returns(n) }
	for _, n := range slices.DeleteFunc(f.displaced(), returns) {
		switch {
		case n.Role == roster.Aggregator:
			replicas := f.own.Replicas(n.Shard)
			if gone := slices.DeleteFunc(slices.Clone(replicas), stays); 2*len(gone) >= len(replicas) {
				continue // the shard can do without a stranger only if a successor starts: see evict
			}
			own.Rekey(n.Name, unheldKey()).Address = nowhere // so that it counts as down, whatever listens at the old one
			advice = append(advice, fmt.Sprintf("%s is not brought back, so that key stays shut out: afterwards, `keelstone move` it", n.Name))
		case n.Role == roster.Gateway && len(own.ServingGateways()) == 1: // a network file must list one
			own.Rekey(n.Name, unheldKey())
			advice = append(advice, fmt.Sprintf("%s is not brought back, so that key stays shut out: afterwards, add a gateway and remove this one", n.Name))
		default:
			own.Remove(n.Name)
			advice = append(advice, fmt.Sprintf("%s is not brought back, so it stays removed: afterwards, add another if you need it", n.Name))
		}
	}
	f.own = own
	return advice
}

// returnPatience is ample for a node that was shut out to learn that it has its name back, or for someone to start it.
const returnPatience = 20 * time.Second

// awaitReturn gives nodes that have their names back a while to run. Their folders may be lost.
func awaitReturn(ctx context.Context, o *operator.Operator, nodes ...roster.Node) error {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	began := time.Now()
	return o.Await(ctx, strings.Join(names, ", ")+" to run in the old folder", func(s *operator.Survey) bool {
		return time.Since(began) > returnPatience || !slices.ContainsFunc(names, func(name string) bool { return !s.Current[name] })
	})
}

func hasFolder(folders []config.Folder, n roster.Node) bool {
	return slices.ContainsFunc(folders, func(f config.Folder) bool {
		return (f.Name == n.Name || n.Role == roster.Aggregator && f.Name == roster.LearnerName(n.Shard, n.Index)) && f.Instance == n.Instance && n.Key.Equal(ed25519.PublicKey(f.PublicKey[:]))
	})
}
