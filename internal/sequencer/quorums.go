package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// Seats and holders can both lose their data, so each says whether it is sure that it has forgotten nothing. A holder
// is sure only if it has run since before a round that it saw recorded and certified. Each step of a ballot (its base,
// a round's locks, and its commit votes) takes five seats and a quorum of the holders, and also one of these:
//
//   - Five of those seats are sure. They include an honest one of any five that locked or promised.
//   - A quorum of those holders is sure. It includes one of any quorum that recorded or promised. That one may
//     have moved, and its old machine may still answer to its name, so most of the shards must also answer in full.
//
// An answer from every seat and holder is not enough. Any roster, even the operator's, may have gone back,
// and lack replicas that have just joined and alone have a round. The journal's the-records-quorums.md has the argument.

// awaited is what the last step that five seats allowed still lacks.
type awaited struct {
	silent []string
	unsure ballot.Seats // none, if five are sure
}

// enough reports whether some seats' word can be relied on, given the holders that have synced a record. Serial 0 is the read.
func (s *Sequencer) enough(seats, sure ballot.Seats, holders ballot.Holders, serial uint64) bool {
	has := s.attempt.synced.upTo(serial)
	s.awaited = awaited{}
	if s.reaches(holders, has) && (sure.Quorum() || s.makesUpForUnsure(holders, serial)) {
		return true
	}
	s.awaited.silent = slices.DeleteFunc(s.everyone(holders), has)
	if len(s.awaited.silent) == 0 {
		s.awaited.silent = seatNames(^seats)
	}
	if len(s.awaited.silent) == 0 {
		s.awaited.silent = seatNames(^sure)
	}
	if !sure.Quorum() {
		s.awaited.unsure = seats &^ sure
	}
	return false
}

// makesUpForUnsure reports whether unsure seats may be counted.
func (s *Sequencer) makesUpForUnsure(holders ballot.Holders, serial uint64) bool {
	a := s.attempt
	outdated := s.candidate != nil && s.candidate.host.Outdated() // so any of its holders may have moved
	return !outdated && holders.Quorum(a.syncedSure.upTo(serial)) && holders.WholeQuorum(a.synced.upTo(serial))
}

// keptEveryPromise reports whether a holder would refuse this ballot's record if a higher ballot had read it. Five sure seats
// promised this one, so no higher one had the five promises that it needs to read before this one opened. The holder has run since.
func (r *recording) keptEveryPromise(name string, p Process) bool {
	return r.sureBase && p.Life != 0 && p.Life == r.met[name].Life
}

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

// hasRead reports whether enough holders have been heard for the ballot to build on base.
func (s *Sequencer) hasRead(base *ballot.Prepared) bool {
	a := s.attempt
	backers := a.canvass.Backers(base)
	sure := backers &^ a.unsure &^ s.ahead(a.guide.Prepared.CancelEdition())
	if !sure.Quorum() && comparePrepared(base, s.best) < 0 && s.cannotRebuild(s.best) { // a recorded round may be certified
		s.awaited = awaited{seatNames(^sure), backers &^ sure}
		return false
	}
	return s.enough(backers, sure, a.holders, 0) && !s.lacksLog()
}

// readIsStale reports whether a node may have lost its data between its answer and another's. The two could then
// both miss a round. It takes a round that was recorded after the ballot opened, so either a holder shows a record
// that the sequencer did not have then, or the read rests on holders that may have started since. The next ballot knows both.
func (s *Sequencer) readIsStale() bool {
	a := s.attempt
	isNew := s.latest.Header.Round == 0 // so no holder has ever been sure
	return comparePrepared(s.best, a.knew) > 0 || !isNew && !s.reaches(a.holders, func(name string) bool { return a.steady[name] })
}

func seatNames(seats ballot.Seats) (names []string) {
	for seat := range proof.CommitteeSize {
		if seats.Has(seat) {
			names = append(names, roster.CertifierName(seat))
		}
	}
	return names
}
