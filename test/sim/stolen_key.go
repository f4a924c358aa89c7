package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// StolenKeys is a thief with the operator's key and two liars, who signs roster after roster, shuts a replica out, and tries to
// appoint certifiers and to rotate. The honest seats get the new key one by one, and some nodes miss it all. The thief must take
// no seat, hold up no rotation, and get nothing chosen after it. Every node must end on the new key.
const StolenKeys = 110 * themeSeeds

// rotationLimit is how long a rotation and the new key's first roster may take, once five honest seats have that key.
const rotationLimit = 20 * time.Second

func init() { addStory(StolenKeys, story{plan: (*plan).planStolenKey}) }

func (p *plan) planStolenKey(uint64) {
	p.mode, p.replicas, p.maxRate, p.stormTime = pair, 3, 0, 14*time.Second+rotationLimit
	p.story = func(r *run) { r.later(r.between(2*time.Second, 3*time.Second), r.stealKey) }
}

type theft struct {
	*run
	stolen, fresh ed25519.PrivateKey
	own           *roster.Roster
	victim        *machine
}

func (r *run) stealKey() {
	t := &theft{run: r, stolen: r.publisher.key, fresh: r.newKey(), own: r.Roster, victim: oneOf(r.Rand(), r.replicas(r.anyShard())...)}
	r.injected("operators-key-stolen", t.victim)
	r.raise(r.plan.stormTime, &t.victim.troubles)
	t.misuse()
	r.later(r.between(0, 4*time.Second), func() { r.keepOn(r.counted().Roster, r.some(1, r.replicas(t.victim.id.Shard))...) })
	honest := r.machinesWhere(func(m *machine) bool { return m.certifies() && !r.lies(m.Node) })
	var last time.Duration
	for _, m := range honest {
		handed := r.between(time.Second, 8*time.Second)
		last = max(last, handed)
		r.later(handed, func() { r.publisher.trusted[m.id.Index] = publicOf(t.fresh) })
	}
	r.later(r.between(0, last), func() { r.stop(oneOf(r.Rand(), honest...), r.Chance(0.5), r.spell()/4) })
	r.later(r.between(0, last), t.rotate)
	r.later(last+rotationLimit, t.check)
}

// misuse asks for one more thing under the stolen key. The seats take the petition from anyone, as a liar would pass it on.
func (t *theft) misuse() {
	now := t.counted()
	next := now.Roster.UnderOperator(publicOf(t.stolen)).Next()
	switch t.Rand().IntN(6) {
	case 0:
		next.Rekey(roster.CertifierName(t.Rand().IntN(roster.Seats)), t.newKey().Public().(ed25519.PublicKey))
	case 1:
		next.Nodes[t.Rand().IntN(roster.Seats)].Instance++
	case 2:
		next.Rekey(t.victim.Name, t.newKey().Public().(ed25519.PublicKey))
	case 3:
		t.publisher.send(roster.NewRotation(t.Network.ID, now.Entry().Operator, oneOf(t.Rand(), t.stolen, t.newKey())))
	default:
		next.Nodes[0].Admin = fmt.Sprint("thief:", next.Version)
	}
	if signed, err := next.Sign(t.Network.ID, t.stolen); err == nil {
		t.publisher.send(roster.NewChange(t.Network.ID, now.Entry().Roster, signed, t.stolen))
	}
	t.later(t.between(0, 400*time.Millisecond), t.misuse)
}

// rotate asks for the new key until its entry counts, and then for a roster that gives the victim its name back.
func (t *theft) rotate() {
	p, now := t.publisher, t.counted()
	if now.Entry().Operator != publicOf(t.fresh) {
		p.send(roster.NewRotation(t.Network.ID, publicOf(t.stolen), t.fresh))
		t.later(petitionEvery, t.rotate)
		return
	}
	t.saw("rotations")
	p.key, t.Keys[roster.OperatorName], p.node.Key = t.fresh, t.fresh, t.fresh
	p.node.Restart()
	p.follow()
	mine, _ := t.own.Node(t.victim.Name)
	t.Roster = now.Roster.Next()
	t.Roster.Reinstate(mine)
}

func (t *theft) check() {
	keys := []proof.PublicKey{publicOf(t.stolen), publicOf(t.fresh)}
	rotated := slices.IndexFunc(t.publisher.counted, func(v *roster.View) bool { return v.Entry().Operator == keys[1] })
	if rotated < 0 || !t.publisher.settled() {
		t.failf("rotation-stopped", "the new key has no roster, %v after the last honest seat got it", rotationLimit)
		return
	}
	for i, v := range t.publisher.counted[1:] {
		if want := keys[either(i+1 < rotated, 0, 1)]; v.Entry().Operator != want {
			t.failf("key-taken", "entry %d has the operator's key %v, and not %v", v.Height(), v.Entry().Operator, want)
		}
	}
	if now := t.counted().Roster; now.Version != t.Roster.Version || !now.SaysSameAs(t.Roster) {
		t.failf("thief-outlasts-rotation", "roster %d counts, and the new key signed only %d", now.Version, t.Roster.Version)
	}
}
