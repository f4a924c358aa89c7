package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// The sequencer also keeps its newest prepare certificate on the replicas of the first shards, the holders. Within the
// fault model the seats' locks are enough. The record guards against a third fault that nothing shows, such as a seat on a snapshot.
//
//   - A ballot builds on nothing lower than the highest record that a quorum of them shows.
//   - No commit vote is asked for until a quorum has synced the round's record.

// recording is one ballot's dealings with the holders.
type recording struct {
	bid      Bid
	refusing map[string]bool // the holders that have promised another
	synced   serials

	guide   Record // the highest record or lock that names its holders
	readLog bool   // the leader of shard 0 has shown what an earlier release logged
	reading bool
	unread  bool // the ballot would have a base, if more holders had answered

	holders   ballot.Holders   // for the next record
	newest    *ballot.Prepared // the highest that the ballot has endorsed
	serial    uint64           // of the last record
	unwritten []unwritten      // oldest first
}

// serials has the last record that each holder has synced, or 0 if it has only been read.
type serials map[string]uint64

func (s serials) upTo(serial uint64) func(name string) bool {
	return func(name string) bool {
		last, answered := s[name]
		return answered && last >= serial
	}
}

// unwritten is a record that too few holders have as yet.
type unwritten struct {
	serial  uint64
	holders ballot.Holders
	then    func()
}

func (s *Sequencer) newRecording() recording {
	return recording{bid: Bid{s.ballot, s.nonce}, holders: ballot.Holders{s.wantedHolders()}, refusing: map[string]bool{}, synced: serials{}}
}

func (s serials) note(name string, serial uint64) { s[name] = max(s[name], serial) }

// reaches reports whether has holds of a quorum of each set, or of all that are not gone. The
// operator may have no quorum left, so it needs only enough that the other survivors are none.
func (s *Sequencer) reaches(holders ballot.Holders, has func(name string) bool) bool {
	missed := func(name string) bool { return !has(name) && !s.gone(name) }
	return !slices.ContainsFunc(holders, func(set ballot.HolderSet) bool {
		if s.operator != nil {
			return set.Quorum(missed)
		}
		return !set.Quorum(has) && slices.ContainsFunc(set.Names(), missed)
	})
}

// gone reports whether a holder cannot be asked: the operator has given up its shard, or the roster
// lacks its name. A replica that lies could make up any number of those.
func (s *Sequencer) gone(name string) bool {
	n, _ := s.env.Roster().Node(name)
	return n.Role != roster.Aggregator || s.operator != nil && s.operator.Lost(n.Shard)
}

// hasRead reports whether enough holders have been heard for the ballot to choose its base.
func (s *Sequencer) hasRead() bool {
	return s.reaches(s.attempt.holders, s.attempt.synced.upTo(0)) && !s.lacksLog()
}

// Awaited names the holders whose silence holds the ballot up, if it has five seats.
func (s *Sequencer) Awaited() []string {
	a := s.attempt
	if a == nil || len(a.unwritten) == 0 && !a.unread {
		return nil
	}
	return slices.DeleteFunc(s.everyone(a.holders), a.synced.upTo(a.serial))
}

// endorse returns the Commit of p, which names the present holders.
func (s *Sequencer) endorse(p *ballot.Prepared) *ballot.Commit {
	return ballot.SignCommit(s.epoch, s.attempt.open, *p, s.env.BlockingKey(), s.attempt.holders...)
}

// spare is how many more of some replicas there are, of which has holds, than their majority.
func spare(replicas []string, has func(name string) bool) int {
	return (len(replicas)+1)/2 - 1 - len(slices.DeleteFunc(slices.Clone(replicas), has))
}

// wantedHolders leaves out the shards of splits that have not happened, whose replicas may not even have started.
func (s *Sequencer) wantedHolders() ballot.HolderSet {
	return ballot.NewHolderSet(s.env.Roster().SequencingShards(s.latest.Cut))
}

// everyone names the holders and the wanted ones that are not gone, each once.
func (s *Sequencer) everyone(holders ballot.Holders) []string {
	names := s.wantedHolders().Names()
	for _, set := range holders {
		names = append(names, set.Names()...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), s.gone)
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
	if a.reading {
		return
	}
	a.reading = true
	s.persist(func() bool { return a.canvass != nil }, func() {
		m := &Read{Bid: a.bid, Logged: s.lacksLog()}
		asked := slices.DeleteFunc(s.everyone(a.holders), a.synced.upTo(0))
		if m.Logged {
			asked = append(asked, names(s.env.Roster().Replicas(0))...)
			slices.Sort(asked)
		}
		for _, name := range slices.Compact(asked) {
			s.env.Send(name, m)
		}
	})
}

// lacksLog reports whether the record may still be in shard 0's log, where earlier releases kept it. The operator may have no such log to read.
func (s *Sequencer) lacksLog() bool {
	return s.attempt.guide.Prepared == nil && !s.attempt.readLog && s.operator == nil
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
		a.synced.note(from.Name, 0)
		a.follow(m.Record)
	}
	s.chooseBase()
}

// take absorbs a record, and reports whether it could. If not, its holder counts as silent, and is asked again.
func (s *Sequencer) take(from roster.Node, r Record) bool {
	err := s.absorb(r, s.announce) // its writer may have told nobody of its rounds
	if err != nil {
		s.env.Log.Debug("cannot take up a record", "holder", from.Name, "error", err)
		consider := s.host.Learn // a replica verifies the round, and fetches those between
		if s.operator != nil {
			consider = s.operator.Consider
		}
		for _, round := range r.Certified {
			consider(round)
		}
	}
	return err == nil
}

// moveRecord takes the record's next step towards the wanted holders, if it has one to take. As in
// Raft's joint consensus, it first names both sets. It waits for no round.
func (s *Sequencer) moveRecord() {
	a, wanted := s.attempt, s.wantedHolders()
	if len(a.holders) == 1 && !slices.Equal(wanted, a.holders[0]) && a.serial > 1 && s.mayMoveTo(wanted) {
		a.holders = ballot.Holders{a.holders[0], wanted}
	}
	if !slices.EqualFunc(a.holders, a.newest.Holders(), slices.Equal) {
		a.newest = &s.endorse(a.newest).Prepared
		s.record(func() bool { return true }, func() {})
	}
}

// mayMoveTo reports whether a quorum of the wanted holders works, and each shard could spare as many of them as of the present ones.
func (s *Sequencer) mayMoveTo(wanted ballot.HolderSet) bool {
	a := s.attempt
	works, present := a.synced.upTo(a.serial-1), a.holders[0].Names()
	return wanted.Quorum(works) && !slices.ContainsFunc(s.env.Roster().SequencingShards(s.latest.Cut), func(replicas []roster.Node) bool {
		holding := slices.DeleteFunc(names(replicas), func(name string) bool { return !slices.Contains(present, name) })
		return max(spare(names(replicas), works), -1) < spare(holding, works)
	})
}

// record writes the newest prepare certificate for as long as wanted, and calls then once a quorum of its holders has it.
func (s *Sequencer) record(wanted func() bool, then func()) {
	a := s.attempt
	if s.operator != nil {
		s.after(0, s.reviewRecords) // it may have no holder to wait for
	}
	a.serial++
	p, serial := a.newest, a.serial
	record := Record{Prepared: p, Certified: s.recent, Serial: serial}
	a.unwritten = append(a.unwritten, unwritten{serial, p.Holders(), then})
	awaitsNewcomers := func() bool { return !slices.Equal(a.holders[0], s.wantedHolders()) }
	s.persist(func() bool { return a.serial == serial && (wanted() || awaitsNewcomers()) }, func() {
		for _, name := range s.everyone(p.Holders()) {
			if a.synced[name] < serial {
				s.env.Send(name, s.writeOf(record))
			}
		}
	})
}

func (s *Sequencer) writeOf(r Record) *Write {
	m := &Write{Bid: s.attempt.bid, Record: r}
	if quickest := s.quickestRival().usual; s.candidate != nil && s.candidate.lagsBehind(quickest) {
		m.Quickest = quickest
	}
	return m
}

func (s *Sequencer) onWritten(from roster.Node, m *Written) {
	a := s.attempt
	if a == nil || m.Bid != a.bid || m.Serial == 0 || m.Serial > a.serial {
		return
	}
	s.lease.noteRival(from.Name, m, s.env.Elapsed())
	a.synced.note(from.Name, m.Serial)
	s.reviewRecords()
}

// reviewRecords goes on with whatever waited for a record that enough holders now have.
// The operator moves no record, as that takes a quorum.
func (s *Sequencer) reviewRecords() {
	a, moves := s.attempt, s.operator == nil
	for s.attempt == a && len(a.unwritten) > 0 && s.reaches(a.unwritten[0].holders, a.synced.upTo(a.unwritten[0].serial)) {
		done := a.unwritten[0]
		a.unwritten = a.unwritten[1:]
		if moves && slices.EqualFunc(done.holders, a.holders, slices.Equal) {
			a.holders = a.holders[len(a.holders)-1:]
		}
		done.then()
	}
	if moves && s.attempt == a && a.base != nil && a.newest != nil {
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
	if !s.reaches(a.holders, func(name string) bool { return !a.refusing[name] }) {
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
