package rosters

import (
	"reflect"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// A seat repeats its report to all while anything is undecided, and otherwise to one peer after another.
	repeatEvery, idleEvery = 250 * time.Millisecond, time.Second
	// answerEvery bounds the chains that one peer can have a seat send.
	answerEvery = 250 * time.Millisecond
)

// outbox is what a seat has told its peers.
type outbox struct {
	said     Report
	saidAt   time.Duration
	idleTurn uint8
	answers  *loop.Spacer
	resends  resends
}

// resends pace the large parts of a report, by peer.
type resends struct {
	proposal [roster.Seats]loop.Repeats
	lock     loop.Repeats
	lockFor  uint64 // the ballot
}

// Fetch asks the named certifier for any later entry, or all of them if the name is not a certifier's.
func (s *Seat) Fetch(name string) {
	s.follow()
	named, _ := roster.ParseName(name)
	for peer := range uint8(roster.Seats) {
		asked := named.Role != roster.Certifier || named.Index == int(peer)
		if asked && peer != s.seat && s.answers.Take("fetch"+roster.CertifierName(int(peer)), s.env.Elapsed()) {
			s.send(peer, s.current())
		}
	}
}

func (s *Seat) current() Report {
	m := reportOf(s.view, s.installed)
	m.Backs, m.Holds, m.Votes = s.pool.backs[s.seat], s.pool.holds[s.seat], s.mine
	return m
}

// reportOf returns what a seat says of the entry that it has installed.
func reportOf(v *roster.View, installed *proof.Signature) Report {
	return Report{Height: v.Height(), Counts: v.Counts(), Roster: v.Entry().Roster, Installed: installed}
}

func (s *Seat) send(peer uint8, m Report) { s.env.Send(roster.CertifierName(int(peer)), &m) }

// answer gives a peer that is behind the seat's chain, and shows one that is ahead that the seat lacks its own.
func (s *Seat) answer(peer uint8, m *Report) {
	height, counts := s.view.Height(), s.view.Counts()
	behind := m.Height < height || m.Height == height && counts && !m.Counts
	ahead := m.Height > height && m.Chain == nil && s.installing == nil
	if !behind && !ahead || !s.answers.Take(roster.CertifierName(int(peer)), s.env.Elapsed()) {
		return
	}
	reply := s.current()
	if behind && m.Roster == reply.Roster {
		reply.Chain = new(s.view.Bare())
	} else if behind {
		reply.Chain = &s.view.Chain
	}
	s.send(peer, reply)
}

// report tells all peers of any change, and sends each what it lacks.
func (s *Seat) report() {
	now := s.current()
	changed := !reflect.DeepEqual(now, s.said)
	if changed {
		s.said, s.saidAt = now, s.env.Elapsed()
	}
	for peer := range uint8(roster.Seats) {
		if peer != s.seat && !s.supply(peer, now) && changed {
			s.send(peer, now)
		}
	}
}

// supply sends a peer the report with each large part that is due, and reports whether any was.
func (s *Seat) supply(peer uint8, report Report) (sent bool) {
	now := s.env.Elapsed()
	with := func(add func(*Report)) {
		m := report
		add(&m)
		s.send(peer, m)
		sent = true
	}
	for _, r := range s.pool.requests {
		lacks := slices.Contains(report.Backs, r.id) && !slices.Contains(s.pool.holds[peer], r.id)
		if lacks && (r.Admission == nil || r.own) && r.passes[peer].Ask(now) {
			with(func(m *Report) { m.Request = &r.Request })
		}
	}
	if status := report.Status; status != nil && status.Locked > 0 && s.leader(status.Ballot) == peer && s.Prepared.Ballot < status.Ballot {
		if s.resends.lockFor != status.Ballot {
			s.resends.lockFor, s.resends.lock = status.Ballot, loop.Repeats{}
		}
		if s.resends.lock.Ask(now) {
			with(func(m *Report) { m.Lock = s.Lock })
		}
	}
	if p, voted := s.proposal, s.tally.prepares[peer]; p != nil && p.Ballot == s.Promise && (voted == nil || voted.Ballot < p.Ballot) {
		if s.resends.proposal[peer].Ask(now) {
			with(func(m *Report) { m.Proposal = p })
		}
	}
	return sent
}

// repeat makes up for lost reports.
func (s *Seat) repeat() {
	switch quiet := s.env.Elapsed() - s.saidAt; {
	case !s.said.Idle() && quiet >= repeatEvery:
		s.said = Report{}
		s.report()
	case quiet >= idleEvery:
		s.saidAt, s.idleTurn = s.env.Elapsed(), s.idleTurn%(roster.Seats-1)+1
		s.send((s.seat+s.idleTurn)%roster.Seats, s.said)
	}
}

// announce tells the other nodes at once that the seat's entry counts, as the sequencer needs its generation.
func announce(env loop.Env, v *roster.View) {
	m := &wire.Counted{Chain: v.Bare()}
	for _, n := range v.Roster.Servers() {
		if n.Role != roster.Certifier {
			env.Send(n.Name, m)
		}
	}
	for _, machine := range v.Roster.Machines {
		env.Send(machine.Service().Name, m)
	}
}
