package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/proof"
)

// A fault changes the network by setting the run's Roster, which is what the operator wants. The publisher asks the
// seats for each version in turn. Each node has its own entry, which it gets from the seats or by gossip, and a
// new one starts only once an entry that lists it counts. A node whose own Roster is set takes no later version.

const petitionEvery = 200 * time.Millisecond

// publisher is the network's operator, and the checks of the chain.
type publisher struct {
	run  *run
	node *simloop.Node
	key  ed25519.PrivateKey
	// wanted is the run's Roster as last seen, and queue has the signed versions up to it that do not count yet.
	wanted *roster.Roster
	queue  [][]byte
	// counted has the entries that have been seen to count, oldest first.
	counted []*roster.View
	// chosen has the entry that any node has installed at each height.
	chosen map[uint64]proof.Hash
	// approved has the certifiers that the seats' operators agree to, and trusted the operator's key that each has been given.
	approved map[roster.Move]bool
	trusted  [roster.Seats]proof.PublicKey
}

func (r *run) startPublisher() {
	p := &publisher{run: r, key: r.Keys[roster.OperatorName], wanted: r.Roster, chosen: map[uint64]proof.Hash{}, approved: map[roster.Move]bool{}}
	signed := p.sign(r.Roster)
	first, _ := roster.Open(signed, r.Network.ID, p.key.Public().(ed25519.PublicKey))
	r.publisher, p.counted = p, []*roster.View{roster.Unchained(first, signed)}
	r.Chain(r.counted())
	p.node = r.AddStub(roster.OperatorName, nil)
	p.node.View = r.counted()
	r.every(petitionEvery, p.petition)
	r.every(superviseEvery, p.gossip)
}

// counted returns the newest entry that counts.
func (r *run) counted() *roster.View { return r.publisher.counted[len(r.publisher.counted)-1] }

func (p *publisher) sign(r *roster.Roster) []byte {
	signed, err := r.Sign(p.run.Network.ID, p.key)
	if err != nil {
		p.run.failf("bad-roster", "%v", err)
	}
	return signed
}

// poll runs after every event. If a fault has made several versions at once, each says what the last does.
func (p *publisher) poll() {
	next := p.run.Roster
	if next == p.wanted {
		return
	}
	for version := p.wanted.Version + 1; version <= next.Version; version++ {
		step := next.Next()
		step.Version = version
		p.queue = append(p.queue, p.sign(step))
	}
	for _, n := range next.Certifiers() {
		p.approved[n.Move()] = true
	}
	p.wanted = next
	p.petition()
}

// settled reports whether the roster that the operator wants counts.
func (p *publisher) settled() bool { return p.wanted == p.run.Roster && len(p.queue) == 0 }

func (p *publisher) petition() {
	if r := p.run; len(p.queue) > 0 {
		p.send(roster.NewChange(r.Network.ID, roster.HashOf(r.counted().Signed), p.queue[0], p.key))
	}
}

func (p *publisher) send(request roster.Request) {
	loop.Broadcast(p.node.Env, p.run.counted().Roster.Certifiers(), &wire.Petition{Request: request})
}

// follow makes the operator want the roster that counts, which a story has asked for by itself.
func (p *publisher) follow() {
	r := p.run
	r.Roster, p.wanted, p.queue = r.counted().Roster, r.counted().Roster, nil
}

// approves is the word of a certifier's operator. A liar's agrees to anything.
func (m *machine) approves() func(now, next *roster.View) error {
	if m.lie != honest {
		return nil
	}
	p, seat := m.run.publisher, m.id.Index
	return func(now, next *roster.View) error {
		if key := next.Entry().Operator; now.Height() > 0 && key != now.Entry().Operator && key != p.trusted[seat] {
			return fmt.Errorf("the key %v: %w", key, rosters.ErrUnapproved)
		}
		for _, n := range next.Roster.Certifiers() {
			if !now.Roster.ListsInstance(n.Name, n.Key, n.Instance) && !p.approved[n.Move()] {
				return fmt.Errorf("%s: %w", n.Name, rosters.ErrUnapproved)
			}
		}
		return nil
	}
}

// installer checks each entry that a certifier installs. While the node is to hear of no such roster, it holds the entry back.
func (p *publisher) installer(n *simloop.Node, env loop.Env) (install func(*roster.View, func(error))) {
	return func(v *roster.View, done func(error)) {
		p.checkChosen(n, v)
		if !hearsOf(n, v) {
			env.After(superviseEvery, func() { install(v, done) })
			return
		}
		env.Install(v, func(err error) {
			if v.Counts() && v.Height() > p.run.counted().Height() {
				p.noteCounted(v)
			}
			done(err)
		})
	}
}

func hearsOf(n *simloop.Node, v *roster.View) bool {
	return n.Roster == nil || v.Roster.Version <= n.Roster.Version
}

func (p *publisher) checkChosen(n *simloop.Node, v *roster.View) {
	hash := v.Entry().Hash()
	if other, known := p.chosen[v.Height()]; known && other != hash {
		p.run.failf("two-entries", "%s installs %v at height %d, where another has installed %v", n.Name, hash, v.Height(), other)
	}
	p.chosen[v.Height()] = hash
}

func (p *publisher) noteCounted(v *roster.View) {
	r := p.run
	before := r.counted().Entry()
	r.notef("entry %d counts, with roster %d and generation %d", v.Height(), v.Roster.Version, v.Entry().Generation())
	r.saw("entries")
	p.counted, p.node.View = append(p.counted, v), v
	for seat, h := range v.Entry().Seats {
		if was := before.Seats[seat]; (h.Key != was.Key || h.Instance != was.Instance) && !p.approved[roster.Move{Seat: seat, Key: h.Key, Instance: h.Instance}] {
			r.failf("seat-taken", "entry %d gives seat %d away, which no honest certifier has approved", v.Height(), seat)
		}
	}
	if len(p.queue) > 0 && roster.HashOf(p.queue[0]) == v.Entry().Roster {
		p.queue = p.queue[1:]
		p.petition()
	}
}

// gossip has each node that is behind compare entries with one peer, if the storm lets them talk.
func (p *publisher) gossip() {
	r := p.run
	for _, n := range r.Nodes() {
		if !n.Up() || n.View == nil || !r.counted().Beyond(&n.View.Chain) {
			continue
		}
		peer := oneOf(r.World.Rand(), r.Nodes()...)
		if !peer.Up() || peer.View == nil || !peer.View.Counts() || !peer.View.Beyond(&n.View.Chain) || !hearsOf(n, peer.View) {
			continue
		}
		call := simloop.Packet{From: peer, To: n, Message: new(wire.Counted)}
		if r.storm.filter(&call); !call.Drop {
			n.Offer(&peer.View.Chain)
		}
	}
}

// equip gives a node that is about to start a folder whose entry lists it, unless it has one. It reports whether it could.
func (p *publisher) equip(n *simloop.Node) bool {
	fits := func(v *roster.View) bool {
		return hearsOf(n, v) && v.Roster.ListsInstance(n.Name, n.Key.Public().(ed25519.PublicKey), n.Instance)
	}
	if n.View != nil && fits(n.View) {
		return true
	}
	for _, v := range slices.Backward(p.counted) {
		if fits(v) {
			n.View = v
			return true
		}
	}
	return false
}

// Restart leaves the machine down until it has a folder. The operator's commands wait until their last change counts.
func (m *machine) Restart() {
	p := m.run.publisher
	m.Kill()
	if m.id.Role == roster.Operator {
		if !p.settled() {
			return
		}
		m.View = m.run.counted()
	}
	if m.soloist || p.equip(m.Node) {
		m.run.notef("starting %s", m)
		m.Node.Restart()
	}
}
