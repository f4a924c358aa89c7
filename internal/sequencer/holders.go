package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// Two liars and a seat that has lost its data can be three of the five that locked a round. So the sequencer
// also keeps its newest prepare certificate on some replicas, the holders, which are usually the candidates.
//
//   - A ballot builds on nothing lower than the highest record that most holders show.
//   - No commit vote is asked for until most holders have synced the round's record.
//   - Holders can lose their data too. So where an Unsure seat is needed to make five, it takes all of them.
//
// The journal's a-sequencer-on-a-lease.md has the argument.

// recording is one ballot's dealings with the holders.
type recording struct {
	bid      Bid
	refusing map[string]bool // the holders that have promised another

	found   map[string]bool // the holders whose records have been absorbed
	guide   Record          // the highest record or lock that names its holders
	readLog bool            // the leader of shard 0 has shown what an earlier release logged
	reading bool
	unread  bool // the ballot would have a base, if more holders had answered

	holders   ballot.Holders    // for the next record
	newest    *ballot.Prepared  // the highest that the ballot has endorsed
	serial    uint64            // of the last record
	written   map[string]uint64 // the last serial that each has synced
	unwritten []unwritten       // oldest first
}

// unwritten is a record that too few holders have as yet.
type unwritten struct {
	serial  uint64
	holders ballot.Holders
	then    func()
}

// spare is how many more of a set there are, of which has holds, than its majority. A name that this roster lacks cannot
// be asked, and a replica that lies could make up any number, so all the others are enough.
func (s *Sequencer) spare(set []string, has func(name string) bool) int {
	having, listed := 0, 0
	for _, name := range set {
		if n, _ := s.env.Roster().Node(name); n.Role == roster.Aggregator {
			listed++
		}
		if has(name) {
			having++
		}
	}
	return having - min(len(set)/2+1, listed)
}

func (s *Sequencer) most(holders ballot.Holders, has func(name string) bool) bool {
	return !slices.ContainsFunc(holders, func(set []string) bool { return s.spare(set, has) < 0 })
}

// candidates names the roster's.
func (s *Sequencer) candidates() []string {
	if s.candidate == nil {
		return names(s.env.Roster().Candidates())
	}
	return s.candidate.all()
}

// everyone names the holders and the candidates, each once.
func (s *Sequencer) everyone(holders ballot.Holders) []string {
	names := append(slices.Concat(holders...), s.candidates()...)
	slices.Sort(names)
	return slices.Compact(names)
}

// enough reports whether some seats' word can be relied on, given the holders of which has holds.
func (s *Sequencer) enough(sure ballot.Seats, holders ballot.Holders, has func(name string) bool) bool {
	s.lease.awaited = nil
	if !sure.Quorum() {
		s.lease.awaited = slices.DeleteFunc(s.everyone(holders), has)
	}
	return len(s.lease.awaited) == 0 && s.most(holders, has)
}

// follow takes the holders that a record or a lock names, if it is the highest to name any.
func (r *recording) follow(found Record) {
	if holders := found.Prepared.Holders(); holders.Valid() && found.compare(r.guide) > 0 {
		r.guide, r.holders = found, holders
	}
}

// read asks the holders until the ballot has a base. It comes after five seats' promises, so a
// candidate that fails to take over does not shut the sequencer out of the holders.
func (s *Sequencer) read() {
	a := s.attempt
	if a.reading || s.candidate == nil {
		return
	}
	a.reading = true
	s.persist(func() bool { return a.canvass != nil }, func() {
		m := &Read{Bid: a.bid, Logged: a.guide.Prepared == nil && !a.readLog}
		asked := s.unheard()
		if m.Logged {
			asked = append(asked, names(s.env.Roster().Replicas(0))...)
			slices.Sort(asked)
		}
		for _, name := range slices.Compact(asked) {
			s.env.Send(name, m)
		}
	})
}

// unheard names the holders and candidates whose records the ballot lacks.
func (s *Sequencer) unheard() []string {
	a := s.attempt
	return slices.DeleteFunc(s.everyone(a.holders), func(name string) bool { return a.found[name] })
}

// hasRead reports whether enough holders have been heard for the ballot to build on base.
func (s *Sequencer) hasRead(base *ballot.Prepared) bool {
	a := s.attempt
	if s.candidate == nil {
		return true
	}
	return (a.guide.Prepared != nil || a.readLog) && s.enough(a.canvass.Backers(base)&^a.unsure, a.holders, func(name string) bool { return a.found[name] })
}

func (s *Sequencer) onFound(from roster.Node, m *Found) {
	a := s.attempt
	if a == nil || m.Bid != a.bid || a.canvass == nil {
		return
	}
	s.take(from, Record{Certified: m.Later})
	if m.Logged != nil && from.Shard == 0 && s.take(from, *m.Logged) {
		a.readLog = true
	}
	if s.take(from, m.Record) {
		a.found[from.Name] = true
		a.follow(m.Record)
	}
	s.chooseBase()
}

// take absorbs a record, and reports whether it could. If not, its holder counts as silent, and is asked again.
func (s *Sequencer) take(from roster.Node, r Record) bool {
	err := s.absorb(r, s.announce) // its writer may have told nobody of its rounds
	if err != nil {
		s.env.Log.Debug("cannot take up a record", "holder", from.Name, "error", err)
		for _, round := range r.Certified {
			s.host.Learn(round) // which then fetches those between
		}
	}
	return err == nil
}

// moveRecord takes the record's next step towards the roster's candidates, if it has one to take. As in Raft's joint
// consensus, it first names both sets. It starts once the new set could spare as many as the old, and waits for no round.
func (s *Sequencer) moveRecord() {
	a, wanted := s.attempt, s.candidates()
	if len(a.holders) == 1 && !slices.Equal(wanted, a.holders[0]) {
		works := func(name string) bool { return a.written[name] > 0 && a.written[name]+1 >= a.serial }
		if s.spare(wanted, works) >= max(min(s.spare(a.holders[0], works), len(wanted)/2), 0) && a.serial > 1 {
			a.holders = ballot.Holders{a.holders[0], wanted}
		}
	}
	if !slices.EqualFunc(a.holders, a.newest.Holders(), slices.Equal) {
		a.newest = &ballot.SignCommit(s.epoch, a.open, *a.newest, s.env.Key, a.holders...).Prepared
		s.record(func() bool { return true }, func() {})
	}
}

// record writes the newest prepare certificate for as long as wanted, and calls then once most of its holders have it. It returns its serial.
func (s *Sequencer) record(wanted func() bool, then func()) uint64 {
	a := s.attempt
	if s.candidate == nil {
		s.after(0, then)
		return 0
	}
	a.serial++
	p, serial := a.newest, a.serial
	m := &Write{Bid: a.bid, Record: Record{Prepared: p, Certified: s.recent, Serial: serial}}
	a.unwritten = append(a.unwritten, unwritten{serial, p.Holders(), then})
	awaitsNewcomers := func() bool { return !slices.Equal(a.holders[0], s.candidates()) }
	s.persist(func() bool { return a.serial == serial && (wanted() || awaitsNewcomers()) }, func() {
		for _, name := range s.everyone(p.Holders()) {
			if a.written[name] < serial {
				s.env.Send(name, m)
			}
		}
	})
	return serial
}

func (r *recording) hasSynced(serial uint64) func(name string) bool {
	return func(name string) bool { return r.written[name] >= serial }
}

func (s *Sequencer) onWritten(from roster.Node, m *Written) {
	a := s.attempt
	if a == nil || m.Bid != a.bid || m.Serial > a.serial {
		return
	}
	s.lease.noteRival(from.Name, m, s.env.Elapsed())
	a.written[from.Name] = max(a.written[from.Name], m.Serial)
	for s.attempt == a && len(a.unwritten) > 0 && s.most(a.unwritten[0].holders, a.hasSynced(a.unwritten[0].serial)) {
		done := a.unwritten[0]
		a.unwritten = a.unwritten[1:]
		if slices.EqualFunc(done.holders, a.holders, slices.Equal) {
			a.holders = a.holders[len(a.holders)-1:]
		}
		done.then()
	}
	for i := 0; s.attempt == a && i < len(a.sealed); i++ {
		s.askForCommitVotes(a.sealed[i])
	}
	if s.attempt == a && a.base != nil && a.newest != nil {
		s.moveRecord()
	}
}

// onOutbid ends the attempt once the other holders are too few. One that lies could otherwise end them all.
func (s *Sequencer) onOutbid(from roster.Node, m *Outbid) {
	a := s.attempt
	if a == nil || m.Bid != a.bid || m.By.Term >= fence.Ceiling(s.env.Now(), s.ballot.Term) {
		return
	}
	a.refusing[from.Name], a.rumour = true, max(a.rumour, m.By.Term)
	if !s.most(a.holders, func(name string) bool { return !a.refusing[name] }) {
		s.outbid(a.rumour)
		s.fail("outbid")
	}
}

func names(nodes []roster.Node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.Name)
	}
	return all
}
