package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/learner"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// spares is the machines that have joined a run's network, and what their services do: they offer keys, run the learners
// that the seats put on them, and start each again as a replica. Only the seats' steps and the wishes change the roster.
type spares struct {
	*run
	view     *roster.View // the last that has been acted on
	hosts    []*host
	keys     map[proof.PublicKey]ed25519.PrivateKey // that were offered
	learners []*pupil
	wishes   []wish
	silences silences
	// destroyed has the replicas that will never be back.
	destroyed []*machine
	promoted  int
	stillborn int  // so many of the first learners never start
	lossless  bool // no disk is lost, so the archive may have no gap
}

// wish changes a draft as the operator wants, and reports false if nothing needs to change.
type wish func(draft *roster.Roster) bool

// host is one machine's service.
type host struct {
	*simloop.Node
	machine roster.Machine
	stolen  bool // a thief has its key, and its learners hold nothing
}

// pupil is one learner's process.
type pupil struct {
	*simloop.Node
	id     roster.Node
	opened []*learner.Learner
	stolen bool
	downTo time.Duration
	heir   *machine // what it starts again as, once it is promoted
}

func (p *pupil) String() string { return p.Name }

func (r *run) keyFor(what ...any) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, r.result.Seed, what))
	return ed25519.NewKeyFromSeed(seed[:])
}

// startSpares has the operator list so many machines, and ask for repairs after the least silence.
func (r *run) startSpares(count int) *spares {
	s := &spares{run: r, view: r.counted(), keys: map[proof.PublicKey]ed25519.PrivateKey{}, silences: silences{}}
	r.spares = s
	sites := r.Roster.Sites()
	for i := range count {
		m := roster.Machine{Name: fmt.Sprint("spare", i), Host: fmt.Sprintf("spare%d.invalid", i), Ports: roster.PortsFor(7000, 8)}
		if len(sites) > 0 {
			m.Site = sites[i%len(sites)]
		}
		r.Keys[m.Service().Name] = r.keyFor(m.Name)
		m.Key = publicOf(r.keyFor(m.Name))
		h := &host{machine: m}
		h.Node = r.AddStopped(m.Service().Name, func(env loop.Env) (loop.Handler, error) { return s.serve(env, h), nil })
		s.hosts = append(s.hosts, h)
	}
	s.wishes = append(s.wishes, func(draft *roster.Roster) bool {
		if len(draft.Machines) > 0 {
			return false
		}
		for _, h := range s.hosts {
			draft.AddMachine(h.machine)
		}
		draft.Desired.RepairAfter = roster.LeastRepairAfter
		return true
	})
	r.every(petitionEvery, s.petition)
	r.every(superviseEvery, s.tend)
	return s
}

func (s *spares) serve(env loop.Env, h *host) simloop.HandlerFunc {
	return func(from roster.Node, message any) {
		if _, asked := message.(*wire.MachineQuery); asked {
			m, _ := env.Roster().Machine(h.machine.Name)
			key := s.keyFor(m.Name, m.Serial)
			s.keys[publicOf(key)] = key
			offer := roster.NewOffer(s.Network.ID, m, key, h.Key)
			env.Send(from.Name, &wire.MachineReport{Version: env.Roster().Version, Offers: []roster.Offer{offer}, FreeBytes: 1 << 40})
		}
	}
}

// petition asks for the first wish that is left, on top of whatever steps the seats have taken meanwhile.
func (s *spares) petition() {
	for now := s.counted(); len(s.wishes) > 0 && now.Height() > 0 && s.publisher.settled(); s.wishes = s.wishes[1:] {
		if draft := now.Roster.Next(); s.wishes[0](draft) {
			draft.StrikeOut(now.Roster)
			p := s.publisher
			p.send(roster.NewChange(s.Network.ID, now.Entry().Roster, p.sign(draft), p.key))
			return
		}
	}
}

// tend follows each entry that counts, and keeps the learners running.
func (s *spares) tend() {
	for _, v := range s.publisher.counted {
		if v.Height() > s.view.Height() {
			s.follow(s.view.Roster, v)
			s.view = v
		}
	}
	if s.publisher.settled() {
		s.publisher.follow()
	}
	for _, p := range s.learners {
		if p.Err != nil {
			s.failf("node-stopped", "%s: %v", p, p.Err)
		}
		_, listed := p.View.Roster.Learner(p.id.Shard, p.id.Index)
		switch now, _ := p.View.Roster.ByKey(p.id.Key); {
		case listed && now.Name == p.Name && !p.Up() && s.Elapsed() >= p.downTo:
			p.Restart()
		case now.Name != p.Name:
			s.endLearner(p)
		}
	}
	for _, m := range s.former { // it stops once it hears that it is shut out
		if m.Up() && !m.View.Roster.Lists(m.Name, m.id.Key) {
			m.Kill()
		}
	}
}

func (s *spares) follow(was *roster.Roster, v *roster.View) {
	is := v.Roster
	s.checkStep(was, is)
	for _, h := range s.hosts {
		if _, listed := is.Machine(h.machine.Name); listed && h.View == nil {
			h.View = v
			h.Restart()
		}
	}
	for _, id := range is.Learners() {
		if !was.Lists(id.Name, id.Key) {
			s.addLearner(id, v)
		}
	}
	for _, id := range is.Aggregators() {
		if before, _ := was.ByKey(id.Key); before.Role == roster.Learner {
			s.promote(id)
		} else if before.Role == 0 { // of a new shard
			s.Keys[id.Name] = s.keys[proof.PublicKey(id.Key)]
			s.addMachine(id)
		}
	}
	for _, m := range s.machinesWhere(func(m *machine) bool { return !m.certifies() }) {
		if before, now := closes(was, m), closes(is, m); now && !before {
			m.troubles++
			m.closed = true
		} else if m.closed && !now {
			m.troubles--
			m.closed = false
		}
	}
}

func closes(r *roster.Roster, m *machine) bool {
	l, _ := r.Learner(m.id.Shard, m.id.Index)
	return l.Closing
}

func (s *spares) addLearner(id roster.Node, v *roster.View) {
	p := &pupil{id: id, stolen: slices.ContainsFunc(s.hosts, func(h *host) bool { return h.stolen && h.machine.Name == id.On })}
	s.Keys[id.Name] = s.keys[proof.PublicKey(id.Key)]
	plan := &s.plan
	p.Node = s.AddStopped(id.Name, func(env loop.Env) (loop.Handler, error) {
		if p.stolen {
			return boast(env), nil
		}
		cfg := learner.Config{Genesis: s.Genesis, Store: plan.store, MinOutline: plan.minOutline, Log: plan.log, OpenBucket: s.openBucket}
		l, err := learner.Start(env, cfg)
		if err == nil {
			p.opened = append(p.opened, l)
		}
		return l, err
	})
	p.View, s.learners = v, append(s.learners, p)
	s.saw("learners")
	if s.stillborn > 0 {
		s.injected("learner-never-starts", p)
		s.stillborn, p.downTo = s.stillborn-1, math.MaxInt64
	}
	if holder := s.holder(id); holder != nil && p.stolen {
		s.injected("learner-on-a-stolen-spare", p)
		holder.rotten = true // its copy is as good as lost, so no other may be
	}
}

// boast is a learner that holds nothing, and says that it holds all.
func boast(env loop.Env) simloop.HandlerFunc {
	return func(from roster.Node, message any) {
		if q, asked := message.(*wire.MarkQuery); asked {
			env.Send(from.Name, &wire.Holding{Serial: q.Serial, Roster: env.Roster().Version, Mark: true, Tree: true, First: 1, Archived: 1 << 60})
		}
	}
}

// holder returns the replica in a learner's place, or nil if that is a new one.
func (s *spares) holder(learner roster.Node) *machine {
	if found := s.machinesWhere(func(m *machine) bool { return m.Name == learner.Place() }); len(found) > 0 {
		return found[0]
	}
	return nil
}

// promote gives a name to a new machine, which starts once its learner has heard of that. The former one is left as it is.
func (s *spares) promote(id roster.Node) {
	p := s.learners[slices.IndexFunc(s.learners, func(p *pupil) bool { return p.id.Key.Equal(id.Key) })]
	if former := s.holder(id); former != nil {
		s.loot.retired = append(s.loot.retired, retiredKey{former.id, former.Key})
		s.machines = slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == former })
		s.destroyed = slices.DeleteFunc(s.destroyed, func(m *machine) bool { return m == former })
		s.former = append(s.former, former)
	}
	s.Keys[id.Name] = p.Key
	p.heir = s.addMachine(id)
	p.heir.heldDown, p.heir.life = 1, new(life)
	if s.promoted++; p.stolen { // the thief's replica has nothing to begin with
		p.heir.loss = &loss{entry: s.logOf(id.Shard).last, round: s.rounds.number() + 2}
	}
	s.saw("promotions")
}

// endLearner acts on a learner's finding that it has been promoted or dropped.
func (s *spares) endLearner(p *pupil) {
	if p.heir == nil && s.view.Height() < p.View.Height() {
		return
	}
	p.Kill()
	if m := p.heir; m != nil {
		m.Disk, m.View, p.Disk = p.Disk, p.View, disk.NewMem()
		m.heldDown--
	}
	for _, l := range p.opened {
		_ = l.Close() // its disk has lost power, or been given to its heir
	}
	s.learners = slices.DeleteFunc(slices.Clone(s.learners), func(other *pupil) bool { return other == p })
}

// awaitRepairs requires, once the storm is over, that every lost replica is replaced and all that the operator has asked for is done.
func (r *run) awaitRepairs() {
	s := r.spares
	if s == nil {
		return
	}
	r.require("never-repaired", 2*time.Minute, func() string {
		r.resumeThreeSeats()
		switch wanted := r.Roster.Desired; {
		case len(s.destroyed) > 0:
			return fmt.Sprint(s.destroyed, " have no successors")
		case len(r.Roster.Learners()) > 0:
			return r.Roster.Learners()[0].Name + " is still a learner"
		case len(s.wishes) > 0 || len(wanted.Departures)+len(wanted.Growth) > 0:
			return fmt.Sprintf("the operator still waits for %+v", wanted)
		case slices.ContainsFunc(r.Roster.Aggregators(), func(n roster.Node) bool { return slices.Contains(wanted.Draining, n.Home()) }):
			return fmt.Sprint(wanted.Draining, " still have replicas")
		case slices.ContainsFunc(s.learners, func(p *pupil) bool { return p.heir != nil }):
			return "a learner has not heard of its promotion"
		}
		return ""
	})
}
