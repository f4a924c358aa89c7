package rotation

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/proof"
)

// A thief may have filled the roster. These bounds leave room.
const (
	maxKeptKeys      = roster.MaxFormerKeys * 3 / 4
	maxKeptCancelled = roster.MaxCancelled * 3 / 4
)

// nowhere is the address of a replica that cannot be dialled.
const nowhere = "invalid:0"

// reclaim returns the new key's first roster. It is the operator's own, with what
// stored data may depend on from the old key's last: its splits, the restarts that have happened,
// its keys as former ones, and for now its replicas, which may hold spends that no others do.
func (f *findings) reclaim(trust config.Trust) *roster.Roster {
	m := merger{next: f.own.Next(), used: map[string]bool{}}
	m.next.Version, m.next.Splits = f.held.Version+1, f.splits()
	m.forgetPlans()
	self := roster.NewNode(roster.Operator, 0, 0)
	self.Key = trust.Key[:]
	for _, key := range trust.FormerKeys[:min(len(trust.FormerKeys), roster.MaxFormerKeys)] {
		self.FormerKeys = append(self.FormerKeys, key[:])
	}
	self.ForgottenKeys = uint64(len(trust.FormerKeys) - len(self.FormerKeys))
	m.next.Put(self)
	for _, n := range m.next.Nodes {
		for _, key := range n.Keys() {
			m.used[string(key)] = true
		}
	}
	for _, n := range f.held.Aggregators() {
		m.addReplica(n, f.isStranger(n))
	}
	m.addGateways(f.held)
	m.fillShards()
	m.fillGaps(m.next.Gateways())
	for seat := range roster.Seats {
		m.fillGaps(m.next.Checkers(seat))
	}
	m.addRestarts(f.held, f.seen.Latest.Cut)
	m.addCancelled(f.held)
	m.next.Cancelled = slices.DeleteFunc(m.next.Cancelled, func(shard uint16) bool {
		_, born := f.seen.Latest.Cut.Of(shard)
		return born
	})
	// Whoever signed it, the nodes run that release if their own operators have staged it. But one
	// that this program cannot work with is a thief's, and would have every later command refused.
	if release := f.held.Release; !release.IsZero() && upgrade.CheckCommand(release, false) == nil {
		m.next.Release = release
	}
	m.addFormerKeys(f.held)
	m.addOperatorKeys(f.held)
	return m.next
}

// forgetPlans calls off moves and growth, whose learners examine has left out, since a thief may have changed their places.
// It also voids every offer that a machine has made.
func (m *merger) forgetPlans() {
	r := m.next
	r.Desired.Growth, r.Desired.Departures = nil, nil
	for i := range r.Machines {
		r.Machines[i].Serial = r.Version
	}
}

// splits returns one for each shard that a split has made, whatever the roster says of it,
// and those that may still happen, since their entries may be in a log already.
func (f *findings) splits() []roster.Split {
	var kept []roster.Split
	asked, cut := slices.Concat(f.held.Splits, f.own.Splits), f.seen.Latest.Cut
	for _, span := range cut {
		if _, original := f.genesis.Of(span.Shard); !original {
			kept = append(kept, originOf(span, asked, cut))
		}
	}
	// The operator drops a split only once no round can name it.
	asked = slices.DeleteFunc(asked, func(s roster.Split) bool { return f.own.Drops(s.Shard) })
	awaited := roster.AwaitedSplits(asked, cut)
	kept = append(kept, awaited[:min(len(awaited), roster.MaxShards-len(cut))]...)
	// The operator's own replicas need their split, even if a thief's has overtaken it.
	for _, shard := range f.own.Shards() {
		_, original := f.genesis.Of(shard)
		ofShard := func(s roster.Split) bool { return s.Shard == shard }
		if at := slices.IndexFunc(asked, ofShard); at >= 0 && !original && !slices.ContainsFunc(kept, ofShard) {
			kept = append(kept, roster.Split{Shard: shard, Parent: bornOrZero(asked[at].Parent, cut), First: asked[at].First})
		}
	}
	return roster.InOrder(kept)
}

// originOf returns the split that made a shard. If none was asked for, the shard
// below it is the likeliest to hold the leaves that it inherited.
func originOf(span proof.ShardCut, asked []roster.Split, cut proof.Cut) roster.Split {
	origin := roster.Split{Shard: span.Shard, First: span.First}
	if below := cut.Owner(span.First - 1).Shard; below < span.Shard {
		origin.Parent = below
	}
	if at := slices.IndexFunc(asked, func(s roster.Split) bool { return s.Shard == span.Shard && s.First == span.First }); at >= 0 {
		origin.Parent = bornOrZero(asked[at].Parent, cut)
	}
	return origin
}

func bornOrZero(shard uint16, cut proof.Cut) uint16 {
	span, _ := cut.Of(shard)
	return span.Shard
}

// merger builds a roster that is well formed, whatever the rosters that go into it say.
type merger struct {
	next *roster.Roster
	used map[string]bool // keys
}

// take reports whether key is still free, and makes it used.
func (m *merger) take(key ed25519.PublicKey) bool {
	free := !m.used[string(key)]
	m.used[string(key)] = true
	return free
}

func (m *merger) hasShard(shard uint16) bool {
	_, split := m.next.Origin(shard)
	return split || len(m.next.Replicas(shard)) > 0
}

// fillShards gives a replica that nobody runs to each shard that no roster listed, so that it can be replaced.
func (m *merger) fillShards() {
	for _, s := range m.next.Splits {
		if len(m.next.Replicas(s.Shard)) == 0 {
			n := roster.NewNode(roster.Aggregator, s.Shard, 0)
			n.Key, n.Address = unheldKey(), nowhere
			m.next.Put(n)
		}
	}
}

// addReplica lists n if its name is new, or if it has usurped the name.
func (m *merger) addReplica(n roster.Node, usurped bool) {
	_, listed := m.next.Node(n.Name)
	if !m.hasShard(n.Shard) || listed && !usurped {
		return
	}
	if !m.take(n.Key) {
		if listed {
			return
		}
		n.Key = unheldKey()
	}
	n.FormerKeys, n.ForgottenKeys = nil, 0
	if machine, ours := m.next.Machine(n.On); !ours || !strings.EqualFold(machine.Host, n.Machine()) {
		n.On = ""
	}
	if setup.CheckHostName(setup.HostOf(n)) != nil {
		n.Address = nowhere // a host also names a folder
	}
	m.next.Reinstate(n)
}

// addGateways lists a stranger's gateways as removed, since replicas know gateways by number.
func (m *merger) addGateways(held *roster.Roster) {
	for _, n := range held.Gateways() {
		if _, listed := m.next.Node(n.Name); !listed && n.Index < setup.MaxGateways {
			m.listAsRemoved(roster.NewNode(roster.Gateway, 0, n.Index))
		}
	}
}

// fillGaps lists as removed the numbers that others have used below the last of a group.
func (m *merger) fillGaps(group []roster.Node) {
	for _, later := range group {
		for index := range later.Index {
			n := roster.NewNode(later.Role, later.Shard, index)
			if _, listed := m.next.Node(n.Name); !listed {
				m.listAsRemoved(n)
			}
		}
	}
}

func (m *merger) listAsRemoved(n roster.Node) {
	n.FormerKeys = []ed25519.PublicKey{unheldKey()}
	m.next.Put(n)
}

// addRestarts keeps the restarts that a certified cut has passed. A stranger's other ones never happen.
func (m *merger) addRestarts(held *roster.Roster, cut proof.Cut) {
	for _, s := range held.Restarts {
		known, _ := m.next.RestartOf(s.Shard)
		if m.hasShard(s.Shard) && !s.Awaits(cut) && s.At.Term > known.At.Term {
			m.next.SetRestart(s)
		}
	}
}

// addCancelled keeps every calling off, a thief's too, since a log may hold the split's entry and its replicas
// may be gone. A split that is still listed is then half called off, and `split --cancel` settles it.
func (m *merger) addCancelled(held *roster.Roster) {
	for _, shard := range held.Cancelled {
		_, listed := m.next.Origin(shard)
		if (listed || len(m.next.Cancelled) < maxKeptCancelled && !m.hasShard(shard)) && !m.next.CallsOff(shard) {
			m.next.Cancelled = append(m.next.Cancelled, shard)
		}
	}
}

// addFormerKeys keeps the keys that may have signed what certifiers and replicas have stored, or notes that some are missing.
func (m *merger) addFormerKeys(held *roster.Roster) {
	for _, theirs := range slices.Concat(held.Certifiers(), held.Aggregators()) {
		n, listed := m.next.Node(theirs.Name)
		if !listed {
			continue
		}
		newestFirst := append(slices.Clone(theirs.FormerKeys), theirs.Key)
		slices.Reverse(newestFirst)
		for _, key := range newestFirst {
			if len(n.FormerKeys) < maxKeptKeys && m.take(key) {
				n.FormerKeys = append(n.FormerKeys, key)
			}
			if !n.Had(key) || theirs.ForgottenKeys > 0 { // their count may be a thief's, and is not taken over
				n.ForgottenKeys = max(n.ForgottenKeys, 1)
			}
		}
		m.next.Put(n)
	}
}

// addOperatorKeys keeps those of rotations that this folder has missed, so that a node can tell that its file of one is out of date.
func (m *merger) addOperatorKeys(held *roster.Roster) {
	self, _ := m.next.Node(roster.OperatorName)
	theirs, _ := held.Node(roster.OperatorName)
	for _, key := range theirs.FormerKeys {
		if len(self.FormerKeys) < maxKeptKeys && m.take(key) {
			self.FormerKeys = append(self.FormerKeys, key)
		}
	}
	m.next.Put(self)
}

func unheldKey() ed25519.PublicKey { return config.NewKey().Public().(ed25519.PublicKey) }

// undone describes what another copy of the keys did, for the operator to read.
func (f *findings) undone() []string {
	var lines []string
	for _, n := range f.held.Nodes {
		switch {
		case !f.isStranger(n):
		case n.Removed():
			lines = append(lines, fmt.Sprintf("someone else removed %s", n.Name))
		default:
			lines = append(lines, fmt.Sprintf("someone else put %s at %q", n.Name, n.Address))
		}
	}
	for _, m := range f.held.Machines {
		if !f.ownsMachine(m) {
			lines = append(lines, fmt.Sprintf("someone else added the machine %s at %q: if that was you, `keelstone machine add` it again", m.Name, m.Host))
		}
	}
	if f.held.Archive != f.own.Archive {
		lines = append(lines, fmt.Sprintf("someone else set the archive to %q, and it is %q again", f.held.Archive, f.own.Archive))
	}
	return lines
}
