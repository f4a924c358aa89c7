package rotation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

const (
	// startPatience is how long the operator has to start the nodes that a thief retired.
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
	// answered has those of own's nodes that did, by name.
	answered map[string]bool
}

// examine compares the old key's last roster with the operator's own, and waits for the nodes that it has shut out.
func examine(ctx context.Context, o *operator.Operator, held *roster.Roster, how Options) (*findings, error) {
	own, err := o.Own()
	if err != nil {
		return nil, err
	}
	f := &findings{held: held, own: own, genesis: o.Genesis.Cut}
	f.keepKnown(o, how.Keep)
	for began := time.Now(); ; time.Sleep(operator.PollEvery) {
		nodes := own.Servers()
		replies, _, seen := o.Canvass(ctx, nodes)
		f.seen, f.answered = seen, map[string]bool{}
		for i, n := range nodes {
			f.answered[n.Name] = replies[i] != nil
		}
		awaited := f.awaited(time.Since(began), how.Force)
		switch {
		case ctx.Err() != nil:
			return nil, fmt.Errorf("stopped waiting for %s", cmp.Or(awaited, "the nodes to answer"))
		case awaited == "":
			return f, nil
		}
		o.Waiting("waiting for " + awaited)
	}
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

// awaited says what the new key's first roster must wait for, if anything. The nodes that a stranger has
// shut out are awaited only for a while. Their folders may be lost, and no stranger goes that is needed.
func (f *findings) awaited(waited time.Duration, force bool) string {
	if len(f.seen.Running)+len(f.seen.Held) < proof.Quorum { // one that waits at its start counts, as a thief's roster may hold it there
		return "five certifiers to give their newest round"
	}
	for _, s := range f.held.Restarts { // one may be certified in a round that no node has shown
		mine, _ := f.own.RestartOf(s.Shard)
		if !f.seen.RoundIsKnown() && s.Awaits(f.seen.Latest.Cut) && s.At.Term > mine.At.Term && !(force && waited > laggardPatience) {
			return fmt.Sprintf("five certifiers to start, and so say whether another copy of the keys recovered shard %d "+
				"(--keep its replicas if that was you, or else --force takes it that it did not)", s.Shard)
		}
	}
	var ousted []string
	for _, n := range f.own.Servers() {
		if !f.answered[n.Name] && !f.held.ListsInstance(n.Name, n.Key, n.Instance) {
			ousted = append(ousted, n.Name)
		}
	}
	if len(ousted) == 0 || waited > startPatience {
		return ""
	}
	return fmt.Sprintf("%s, which another copy of the keys moved or removed, to run in the old folder with %s (or --keep, if that was you)",
		strings.Join(ousted, ", "), config.TrustFile)
}
