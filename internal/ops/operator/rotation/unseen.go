package rotation

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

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
		if _, usurped := f.usurper(n.Name); !usurped || seen(n) || n.Role == roster.Certifier { // the committee decides on a seat's key
			continue
		}
		switch {
		case len(n.FormerKeys) >= maxKeptKeys: // one more could make the roster malformed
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
// One that leaveOutUnseen has put nowhere has a key that nobody holds.
func mayReturn(ctx context.Context, o *operator.Operator, n roster.Node) bool {
	if n.Address == nowhere || !o.Spread() && hasFolder(o.LocalNodes(), n) {
		return true
	}
	replies, _ := o.Show(context.WithoutCancel(ctx), []roster.Node{n}) // a call that is cut short would cost it its name
	return replies[0] != nil
}

func hasFolder(folders []config.Folder, n roster.Node) bool {
	return slices.ContainsFunc(folders, func(f config.Folder) bool {
		return f.Name == n.Name && f.Instance == n.Instance && n.Key.Equal(ed25519.PublicKey(f.PublicKey[:]))
	})
}
