package sim

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// replayer is a liar that works with true statements. A real node runs inside
// it and gives it the right answer to everything. It then sends that answer,
// delays it, edits it or keeps it back. It also speaks unasked, in every kind
// of message that its role may send, to nodes that expect it and that do not.
//
// It has no plan of attack, and knows only that a stalled network is a weak one.
type replayer struct {
	m    *machine
	loot *loot
	rng  *rand.Rand

	kinds    []reflect.Type
	habits   map[reflect.Type]habit
	answers  map[addressed]reflect.Value // the last true one, which has the nonce that its receiver expects
	progress time.Duration               // when it last heard of a new round
	patience time.Duration               // for which rounds must stall before it tells what it has withheld
}

// loot is what a run's replayers share.
type loot struct {
	seen, forged hearsay
	retired      []retiredKey
}

// habit is what a replayer does with its true messages of one kind.
type habit int

const (
	prompt habit = iota
	erratic
	// withheld messages wait for a stall, as a receiver may take only one.
	withheld
)

type addressed struct {
	kind reflect.Type
	to   string
}

// startReplayer has a random source of its own, so that it leaves a seed its faults.
func (r *run) startReplayer(m *machine) {
	p := &replayer{
		m: m, loot: &r.loot, rng: rand.New(rand.NewPCG(r.result.Seed, uint64(m.id.Role)<<8|uint64(m.id.Index))),
		kinds: kindsOf(m.id.Role), habits: map[reflect.Type]habit{}, answers: map[addressed]reflect.Value{},
	}
	habits := []habit{prompt, erratic, withheld}
	if !m.certifies() { // a sequencer that gets no round certified has nothing to lie with
		habits = []habit{prompt, prompt, erratic}
	}
	for _, kind := range p.kinds {
		p.habits[kind] = oneOf(p.rng, habits...)
	}
	p.patience = p.upTo(4 * r.plan.roundLength)
	m.replayer = p
	p.tick()
}

// kindsOf lists the registered messages that a role may send.
func kindsOf(role roster.Role) (kinds []reflect.Type) {
	const cborNull = 0xf6
	for kind := range 256 {
		empty, err := wire.Decode(role, []byte{wire.Version, byte(kind), cborNull}, nil)
		if err == nil {
			kinds = append(kinds, reflect.TypeOf(empty).Elem())
		}
	}
	return kinds
}

// holdsBack reports whether it sends no message of this one's kind while rounds go on. It is false for nil.
func (p *replayer) holdsBack(message any) bool {
	return p != nil && p.habits[reflect.TypeOf(message).Elem()] == withheld
}

func (p *replayer) upTo(d time.Duration) time.Duration { return time.Duration(p.rng.Int64N(int64(d))) }

// audience is the groups that it lies to. The gateway is only a model, and a
// shard's replicas trust each other.
func (p *replayer) audience() [][]roster.Node {
	nodes := p.m.run.Roster
	if !p.m.certifies() {
		return [][]roster.Node{nodes.Certifiers()}
	}
	return [][]roster.Node{nodes.Certifiers(), nodes.Aggregators()}
}

// hear takes a message that the node has received.
func (p *replayer) hear(message any) {
	p.loot.seen.note(p.rng, reflect.ValueOf(message))
	if _, round := message.(*wire.Certified); round {
		length := p.m.run.plan.roundLength
		p.progress, p.patience = p.m.run.Elapsed(), length+p.upTo(3*length)
	}
}

// intercept takes a true message from the node, and reports whether it kept it from going out as it is.
func (p *replayer) intercept(to string, message any) bool {
	receiver, _ := p.m.run.Roster.Node(to)
	if !slices.ContainsFunc(p.audience(), func(group []roster.Node) bool { return group[0].Role == receiver.Role }) {
		return false
	}
	own, _ := p.transmit(message) // the node may reuse its buffers
	truth := reflect.ValueOf(own).Elem()
	p.answers[addressed{truth.Type(), to}] = truth
	p.loot.seen.note(p.rng, truth)
	switch p.habits[truth.Type()] {
	case withheld:
		return true
	case prompt:
		return false
	}
	switch p.rng.IntN(5) {
	case 0: // later ones pass it
		p.m.run.After(p.upTo(oneOf(p.rng, 50*time.Millisecond, time.Second, 6*time.Second)), func() { p.send(to, truth) })
	case 1:
		p.send(to, p.edit(truth, p.rng.Uint64()))
	case 2:
		p.send(oneOf(p.rng, oneOf(p.rng, p.audience()...)...).Name, truth)
		return false
	default:
		return false
	}
	return true
}

func (p *replayer) tick() {
	r := p.m.run
	r.After(p.upTo(300*time.Millisecond), p.tick)
	if !p.m.Up() {
		return
	}
	p.forge()
	if kind := oneOf(p.rng, p.kinds...); p.habits[kind] != withheld {
		p.tell(kind)
	}
	if r.Elapsed() < p.progress+p.patience {
		return
	}
	p.patience += p.upTo(2 * r.plan.roundLength)
	for _, kind := range p.kinds {
		if p.habits[kind] == withheld {
			p.tell(kind)
		}
	}
}

// tell gives one story to a whole group, as few lies matter until several nodes believe them.
func (p *replayer) tell(kind reflect.Type) {
	group, story := oneOf(p.rng, p.audience()...), p.rng.Uint64()
	other := p.loot.seen.recall(reflect.Zero(kind), func(s *samples) reflect.Value { return oneOf(p.rng, s.old...) })
	replay := p.rng.IntN(4) == 0
	for _, n := range group {
		answer, asked := p.answers[addressed{kind, n.Name}]
		if !asked || replay {
			answer = other
		}
		p.send(n.Name, p.edit(answer, story))
	}
}

// edit makes the same changes whenever it is given the same story.
func (p *replayer) edit(message reflect.Value, story uint64) reflect.Value {
	e := editor{rand.New(rand.NewPCG(story, 0)), p.loot.seen, p.loot.forged}
	if e.rng.IntN(3) > 0 {
		message = e.refresh(message)
	}
	for range e.rng.IntN(4) {
		message = e.alter(message)
	}
	return message
}

func (p *replayer) send(to string, message reflect.Value) {
	r := p.m.run
	lie, ok := p.transmit(copyOf(message).Addr().Interface())
	if !ok || !p.m.Up() || to == p.m.Name {
		return
	}
	r.saw("replayed/" + message.Type().String())
	if r.plan.messages {
		r.notef("%s lies to %s: %s", p.m, to, describe(lie))
	}
	r.rounds.lied(lie)
	p.m.life.Loop.Send(to, lie)
}

// transmit returns a message as its receiver would decode it, and false if the transport would refuse it.
func (p *replayer) transmit(message any) (any, bool) {
	head, bulk, err := wire.Encode(message)
	if err != nil {
		return nil, false
	}
	received, err := wire.Decode(p.m.id.Role, head, bytes.Clone(bulk))
	return received, err == nil
}
