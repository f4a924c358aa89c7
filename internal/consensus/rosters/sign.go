package rosters

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/proof"
)

// signatures are those that a seat has asked for at one height. With a key in an agent, a later step takes them up.
type signatures struct{ votes, installed, commit loop.Awaited }

// sign signs what is synced, and nothing else.
func (s *Seat) sign(votes bool) {
	switch synced := s.file.synced; {
	case !votes:
		s.mine, s.signedFor = Votes{}, nil
	case synced != s.signedFor && synced.Height == s.height():
		if mine, signed := s.votesFor(synced); signed {
			mine.Commit = s.mine.Commit
			s.mine, s.signedFor = mine, synced
		}
	}
	if !s.listed() {
		s.installed = nil
	} else if s.installed == nil && s.view.Height() > 0 && !s.view.Counts() {
		s.installed = s.signature(&s.asked.installed, s.installedStatement())
	}
	s.tally.take(s.seat, s.mine, s.installed)
	if locked, _, ok := s.tally.locks.quorum(); ok && votes && s.mine.Commit == nil {
		choice := Choice{Entry: locked.Entry}
		if signature := s.signature(&s.asked.commit, s.commitStatement(choice)); signature != nil {
			s.mine.Commit = &Vote{choice, *signature}
			s.tally.take(s.seat, s.mine, nil)
		}
	}
}

// signature is nil until it has been made.
func (s *Seat) signature(asked *loop.Awaited, statement []byte) *proof.Signature {
	if made := asked.Get(s.env, loop.Vote, s.synced, statement); made != nil {
		return &made[0]
	}
	return nil
}

// votesFor returns all the votes that a state allows, and whether they have been signed.
func (s *Seat) votesFor(synced *state) (v Votes, signed bool) {
	v, statements, places := s.unsigned(synced, s.seat)
	made := s.asked.votes.Get(s.env, loop.Vote, s.synced, statements...)
	for i := range made {
		*places[i] = made[i]
	}
	return v, len(made) == len(statements)
}

// unsigned returns those votes, their statements, and where in them each signature goes.
func (e election) unsigned(s *state, seat uint8) (v Votes, statements [][]byte, places []*proof.Signature) {
	add := func(statement []byte, place *proof.Signature) {
		statements, places = append(statements, statement), append(places, place)
	}
	if s.Promise > 0 {
		v.Status = &Status{Seat: seat, Ballot: s.Promise, Locked: s.lockedIn()}
		add(e.statusStatement(v.Status.Ballot, v.Status.Locked), &v.Status.Signature)
	}
	if s.Prepared.Ballot > 0 {
		v.Prepared = &Vote{Choice: s.Prepared}
		add(e.prepareStatement(s.Prepared), &v.Prepared.Signature)
	}
	if s.Lock != nil {
		v.Locked = &Vote{Choice: s.Lock.Choice}
		add(e.lockStatement(s.Lock.Choice), &v.Locked.Signature)
	}
	return v, statements, places
}
