package sequencer

import (
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const recordVersion = 1

// record is what a sequencer keeps in shard 0's log: a version byte, then CBOR
// with exactly one field set. The log adds the checksum.
type record struct {
	Prepared  *ballot.Prepared `cbor:",omitempty"`
	Certified *chain.Round     `cbor:",omitempty"`
}

func (r record) encode() []byte { return wire.Pack(recordVersion, r) }

func parseRecord(data []byte) (r record, err error) {
	if err := wire.Unpack(recordVersion, data, &r); err != nil {
		return r, err
	}
	if (r.Prepared == nil) == (r.Certified == nil) {
		return r, errors.New("it is not one certificate")
	}
	return r, nil
}

// replay takes up where earlier sequencers left off. It returns the rounds to
// announce: those that they certified but may have told nobody of. It also
// reports the opposite case, that the known round was announced and is not in the log.
// An earlier sequencer may have lied, so a record counts only with the committee's votes.
func (s *Sequencer) replay(known chain.Round) (rounds []chain.Round, unlogged bool) {
	s.latest = known
	handovers := slices.DeleteFunc(slices.Clone(s.log.Handovers()), func(h proof.Handover) bool {
		return h.Round > s.latest.Header.Round
	})
	s.enter(ballot.CurrentEpoch(s.env.Network, handovers))
	s.advance(s.latest)

	unlogged = s.latest.Header.Round > 0
	for i, data := range s.log.Records() {
		r, err := parseRecord(data)
		switch {
		case err != nil:
		case r.Prepared != nil && r.Prepared.Block.Header.Epoch == s.epoch.Number:
			if err = s.epoch.Verify(r.Prepared); err == nil {
				s.remember(r.Prepared)
			}
		case r.Certified != nil && r.Certified.Header == known.Header:
			unlogged = false
		case r.Certified != nil && r.Certified.Header.Previous == s.latest.Header.Hash():
			if err = s.verifyCertified(*r.Certified); err == nil {
				s.advance(*r.Certified)
				rounds = append(rounds, s.latest)
			}
		}
		if err != nil {
			s.env.Log.Error("passing over a false record of an earlier sequencer", "record", i, "after", known.Header.Round, "error", err)
		}
	}
	if last := s.best.Rank().Ballot; last.Term == s.ballot.Term {
		s.ballot = last // this replica has already sequenced in this term
	}
	return rounds, unlogged
}

// verifyCertified checks a whole round of the present epoch.
func (s *Sequencer) verifyCertified(r chain.Round) error {
	if err := r.Check(); err != nil {
		return err
	}
	return s.epoch.Committee.VerifyVotes(s.epoch.CommitStatement(r.Certificate.Ballot, r.Header), r.Certificate.Votes)
}

// logAgain logs the certificates that an earlier sequencer announced and may
// have died before logging: at most one prepare certificate's worth. This one
// will leave them out of its ancestors, and its successor may not have heard of them.
func (s *Sequencer) logAgain(latest chain.Round) {
	for n := max(latest.Header.Round, ballot.MaxAncestors+1) - ballot.MaxAncestors; n < latest.Header.Round; n++ {
		round, err := s.log.Round(n)
		if err != nil {
			s.env.Log.Warn("cannot log a recent certificate again", "round", n, "error", err)
			continue
		}
		s.log.Append(record{Certified: &round}.encode(), func() {})
	}
	s.log.Append(record{Certified: &latest}.encode(), func() {})
}

// advance makes a round the latest, and starts the next epoch if it ends one.
func (s *Sequencer) advance(round chain.Round) {
	s.latest = round
	s.recent = slices.Concat(s.recent[max(len(s.recent)-ballot.MaxAncestors, 0):], []chain.Round{round})
	if handover, ok := round.Handover(); ok {
		s.enter(ballot.CurrentEpoch(s.env.Network, []proof.Handover{handover}))
	}
}

func (s *Sequencer) enter(epoch ballot.Epoch) {
	s.epoch, s.best = epoch, nil
	if s.latest.Header == epoch.Base {
		s.best = &ballot.Prepared{Block: s.latest.Block}
	}
}

func (s *Sequencer) remember(p *ballot.Prepared) {
	if p.Rank().Compare(s.best.Rank()) > 0 {
		s.best = p
	}
}
