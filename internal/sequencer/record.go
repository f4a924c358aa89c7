package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/ballot"
	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/proof"
)

const recordVersion = 1

// record is what a sequencer keeps in shard 0's log: a version byte, then CBOR
// with exactly one field set. The log adds the checksum.
type record struct {
	Prepared  *ballot.Prepared `cbor:",omitempty"`
	Certified *chain.Round     `cbor:",omitempty"`
}

func (r record) encode() []byte {
	body, err := cbor.Marshal(r)
	if err != nil {
		panic(err) // every field is plain data
	}
	return append([]byte{recordVersion}, body...)
}

func parseRecord(data []byte) (r record, err error) {
	if len(data) == 0 || data[0] != recordVersion {
		return r, errors.New("its format version is unknown: run the release that wrote it")
	}
	if err := cbor.Unmarshal(data[1:], &r); err != nil {
		return r, err
	}
	if (r.Prepared == nil) == (r.Certified == nil) {
		return r, errors.New("it is not one certificate")
	}
	return r, nil
}

// replay takes up where earlier sequencers left off. It returns the rounds to
// announce: those that they certified but may have told nobody of.
func (s *Sequencer) replay() ([]chain.Round, error) {
	s.latest = s.cfg.Latest
	handovers := slices.DeleteFunc(slices.Clone(s.cfg.Handovers), func(h proof.Handover) bool {
		return h.Round > s.latest.Header.Round
	})
	s.enter(ballot.CurrentEpoch(s.env.Network, handovers))
	s.advance(s.latest)

	var rounds []chain.Round
	for i, data := range s.cfg.Records {
		r, err := parseRecord(data)
		if err != nil {
			return nil, fmt.Errorf("sequencer record %d after round %d: %w", i, s.cfg.Latest.Header.Round, err)
		}
		switch {
		case r.Prepared != nil && r.Prepared.Block.Header.Epoch == s.epoch.Number:
			s.remember(r.Prepared)
		case r.Certified != nil && r.Certified.Header.Previous == s.latest.Header.Hash():
			s.advance(*r.Certified)
			rounds = append(rounds, s.latest)
		}
	}
	s.cfg.Records = nil
	if last := s.best.Rank().Ballot; last.Term == s.ballot.Term {
		s.ballot = last // this replica has already sequenced in this term
	}
	return rounds, nil
}

// advance makes a round the latest, and starts the next epoch if it ends one.
func (s *Sequencer) advance(round chain.Round) {
	s.latest = round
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
