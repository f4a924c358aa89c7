package sim

import (
	"maps"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// Agents has the certifiers' keys in agents that are slow, hang or refuse. No signature may leave in a later
// generation than it was asked for in, and a seat that cannot sign must say so. With no other faults, and two such
// seats at most, nothing may expire, and at most 1% be refused or unknown.
const Agents = 130 * themeSeeds

// agentNotice is how long a seat may take to report an agent that has stopped.
const agentNotice = 6 * time.Second

var usualAgent = simloop.Span{Min: 10 * time.Millisecond, Max: 12 * time.Millisecond}

func init() {
	addStory(Agents, story{assents: true, plan: func(p *plan, seed uint64) {
		p.agents = true
		switch seed % 5 {
		case 0:
			p.mode, p.replicas, p.maxRate = sickly, max(p.replicas, 3), 0
			p.story = func(r *run) { r.later(r.between(2*time.Second, 4*time.Second), r.stopTwoAgents) }
		case 1:
			p.planMovedSeat()
		default:
			p.mode = []mode{pair, rolling, third}[seed%5-2]
		}
	}})
	themes[Agents] = []func(*run){
		(*run).slowAgent, (*run).slowAgent, (*run).slowAgent, (*run).stopAnyAgent, (*run).stopAnyAgent, (*run).loseCertifierDisk, (*run).loseCertifierDisk,
		(*run).replaceCertifier, (*run).stopMidStep, (*run).handOver, (*run).isolateCertifier, (*run).splitShard, (*run).hideRound, (*run).blackout,
	}
}

func (r *run) giveAgent(m *machine) {
	if r.plan.agents && m.certifies() {
		m.Agent = &simloop.Agent{Time: usualAgent}
	}
}

// slowAgent has one take so long that the seat may change between asking and hearing.
func (r *run) slowAgent() {
	m, d := oneOf(r.Rand(), r.certifiers()...), 2*r.spell()
	r.injected("slow-agent", m, d)
	m.Agent.Time.Max = r.between(100*time.Millisecond, 2500*time.Millisecond)
	r.raise(d+agentNotice, &m.troubles, &r.storm.widespread)
	r.lasting(d, func() { m.Agent.Time = usualAgent })
}

func (r *run) stopAnyAgent() {
	d := r.between(0, 2*agentNotice)
	r.raise(d+time.Second, &r.storm.widespread)
	r.stopAgent(oneOf(r.Rand(), r.certifiers()...), d)
}

// stopTwoAgents goes on, with other seats each time, while clients look states up.
func (r *run) stopTwoAgents() {
	if begun := func() bool { return r.rounds.number() >= 2 }; !begun() { // a network refuses spends until it has rounds
		r.once(begun, r.stopTwoAgents)
		return
	}
	d := r.between(agentNotice, 2*agentNotice)
	r.storm.sickened = true
	for _, m := range r.some(2, r.certifiers()) {
		r.stopAgent(m, d)
	}
	r.lookUpFor(d, r.gateway.randomHash)
	r.later(d+3*time.Second, r.stopTwoAgents)
}

func (r *run) stopAgent(m *machine, d time.Duration) {
	if m.Agent.Hangs || m.Agent.Refuses {
		return
	}
	hangs, began := r.Chance(0.5), m.life
	r.injected(either(hangs, "agent-hangs", "agent-refuses"), m, d)
	m.Agent.Hangs, m.Agent.Refuses = hangs, !hangs
	r.raise(d, &m.troubles)
	r.lasting(d, func() { m.Agent.Hangs, m.Agent.Refuses = false, false })
	if d <= agentNotice {
		return
	}
	r.later(agentNotice, func() {
		if r.plan.mode != sickly || began.over() {
			return
		}
		if r.saw("stopped-agents-reported"); began.status.Ready || began.status.Held == "" {
			r.failf("agent-unreported", "%s has had no signature for %v, and says %+v", m, agentNotice, began.status)
		}
	})
}

// watchedAgent tells a life in which generation the signatures that it is handling were asked for, and what it had noted by then.
type watchedAgent struct {
	loop.Signer
	life *life
	env  loop.Env
}

func (l *life) watchAgent(env *loop.Env) {
	if env.Agent != nil {
		env.Agent = watchedAgent{env.Agent, l, *env}
	}
}

func (a watchedAgent) Sign(asker string, done func([]proof.Signature), statements ...[]byte) {
	asked, noted := a.env.Entry().Generation(), map[uint16]proof.Position{}
	maps.Copy(noted, a.life.m.conduct.marks)
	a.Signer.Sign(asker, func(signatures []proof.Signature) {
		outer, notedOuter := a.life.outlived, a.life.notedBefore
		a.life.notedBefore = noted
		if a.life.outlived = signatures != nil && asked != a.env.Entry().Generation(); a.life.outlived {
			a.life.m.run.saw("signatures-that-outlive-their-generation")
		}
		done(signatures)
		a.life.outlived, a.life.notedBefore = outer, notedOuter
	}, statements...)
}

// checkLateSignature looks at what an honest certifier sends.
func (r *run) checkLateSignature(from *life, message any) {
	signed := false
	switch m := message.(type) {
	case *wire.PollAnswer:
		signed = m.Signature != proof.Signature{}
	case *ballot.Promised, *ballot.PrepareVote, *ballot.LockVote, *ballot.CommitVote, *fence.Granted:
		signed = true
	}
	if signed && from.outlived {
		r.failf("late-signature", "%s sends %T, which it decided on in an earlier generation", from.m, message)
	}
}
