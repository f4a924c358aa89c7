package simloop

import (
	"crypto/ed25519"
	"encoding/json"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// View returns the newest entry that any node has installed. A world begins with entry 1.
// If a test has set the world's Roster, that is made the next entry by Decree.
func (w *World) View() *roster.View {
	if !w.chained && (w.view == nil || w.view.Roster != w.Roster) {
		w.view = w.Decree(w.view, w.Roster)
	}
	return w.view
}

// Chain ends all decrees, and begins again from a view: only the seats make entries. The world's Roster is then
// only what the test would like, and a Node's is left for the test's own use. Each node sees its View's.
func (w *World) Chain(first *roster.View) { w.view, w.chained = first, true }

// Decree returns the entry that follows v with another roster, or entry 1 if v is nil.
// It counts: the cast signs for the seats, which are not asked. Nothing is checked.
func (c *Cast) Decree(v *roster.View, r *roster.Roster) *roster.View {
	if v == nil {
		v = roster.Unchained(r, nil)
		*v.Entry() = roster.First(c.Network.Committee)
	}
	next, operator := v.Successor(), c.Keys[roster.OperatorName]
	signed, err := r.Sign(c.Network.ID, operator)
	if err != nil { // a test may want a roster that no operator could sign
		signed, _ = json.Marshal(r)
	}
	next.Roster, next.Signed = r, signed
	next.Entry().Operator = proof.PublicKey(operator.Public().(ed25519.PublicKey))
	next.Entry().SetRoster(r, signed)
	return c.Choose(v, next)
}

// Choose gives next, which is a Successor or Next of v, the votes by which it counts.
func (c *Cast) Choose(v, next *roster.View) *roster.View {
	before, e := v.Entry(), next.Entry()
	for seat := range uint8(roster.Seats) {
		key := c.Keys[roster.CertifierName(int(seat))]
		vote := func(statement []byte) roster.Vote {
			return roster.Vote{Seat: seat, Signature: proof.Signature(ed25519.Sign(key, statement))}
		}
		public := proof.PublicKey(key.Public().(ed25519.PublicKey))
		if public == before.Seats[seat].Key {
			next.Newest.Commits = append(next.Newest.Commits, vote(roster.CommitStatement(c.Network.ID, e.Height, e.Hash())))
		}
		if public == e.Seats[seat].Key && !e.Seats[seat].Vacant() {
			next.Installed = append(next.Installed, vote(roster.InstalledStatement(c.Network.ID, e.Height, e.Hash())))
		}
	}
	return next
}

// Publish makes a view the world's, if it is beyond that. Nodes with a View of their own do not see it.
func (w *World) Publish(v *roster.View) {
	if v.Beyond(&w.View().Chain) {
		w.view = v
		if !w.chained {
			w.Roster = v.Roster
		}
	}
}

// Offer shows a chain to a node with a View of its own, as gossip would. A certifier takes an entry that is
// chosen, and any other node only one that counts. It reports whether the node took it.
func (n *Node) Offer(c *roster.Chain) bool {
	if self, _ := roster.ParseName(n.Name); n.View == nil || !c.Counts() && self.Role != roster.Certifier {
		return false
	}
	v, err := n.View.Follow(n.world.Network.ID, n.View.Entry().Committee(), c)
	if err == nil {
		n.View = v
	}
	return err == nil
}

func (n *Node) view() *roster.View {
	if n.View != nil {
		return n.View
	}
	return n.world.View()
}

func (n *Node) deliver(from roster.Node, m any) {
	if counted, ok := m.(*wire.Counted); ok { // the process takes it, and not its logic
		n.Offer(&counted.Chain)
	} else {
		n.Handler.Handle(from, m)
	}
}

func (l *life) install(v *roster.View, done func(error)) {
	l.Go(func() {}, func() {
		if n := l.node; n.View != nil && v.Beyond(&n.View.Chain) {
			n.View = v
		}
		l.node.world.Publish(v)
		done(nil)
	})
}
