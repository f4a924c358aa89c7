package sequencer

import (
	"cmp"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Record is all that a successor needs to finish what a sequencer has begun.
type Record struct {
	// Prepared is its highest prepare certificate, whose endorsement names the holders. It is nil in an empty record.
	Prepared *ballot.Prepared `cbor:",omitempty"`
	// Certified are its last few rounds, which Prepared leaves out of its ancestors.
	Certified []chain.Round `cbor:",omitempty"`
	// Serial counts the records of Prepared's ballot, from 1. Several may have the same Prepared.
	Serial uint64 `cbor:",omitempty"`
}

func (r Record) compare(other Record) int {
	return cmp.Or(comparePrepared(r.Prepared, other.Prepared), cmp.Compare(r.Serial, other.Serial))
}

// comparePrepared orders prepare certificates, also of different epochs. Nil is the lowest.
func comparePrepared(a, b *ballot.Prepared) int {
	epoch := func(p *ballot.Prepared) int64 {
		if p == nil {
			return -1
		}
		return int64(p.Block.Header.Epoch)
	}
	return cmp.Or(cmp.Compare(epoch(a), epoch(b)), a.Rank().Compare(b.Rank()))
}

// progress is how far the rounds are known to have got.
type progress struct {
	network *proof.Network
	latest  chain.Round
	recent  []chain.Round // up to latest: as many as one Commit can certify
	epoch   ballot.Epoch
	best    *ballot.Prepared // the highest-ranked known in this epoch
}

// catchUp moves on to the host's newest round, if that is later.
func (p *progress) catchUp(host History) {
	latest := host.Latest()
	number := latest.Header.Round
	if p.latest.Cut != nil && (number <= p.latest.Header.Round || latest.Thin()) {
		return
	}
	handovers := slices.DeleteFunc(slices.Clone(host.Handovers()), func(h proof.Handover) bool { return h.Round > number })
	epoch, first := ballot.CurrentEpoch(p.network, handovers), p.latest.Cut == nil
	p.latest, p.recent = latest, nil
	if first || epoch.Number > p.epoch.Number {
		p.enter(epoch)
	}
	// Whoever certified these may have died before the seats had them on their disks.
	for n := max(number, ballot.MaxAncestors+1) - ballot.MaxAncestors; n < number; n++ {
		if round, err := host.Round(n); err == nil && !round.Thin() {
			p.recent = append(p.recent, round)
		}
	}
	p.advance(latest)
}

// advance makes a round the latest, and starts the next epoch if it ends one.
func (p *progress) advance(round chain.Round) {
	p.latest = round
	p.recent = slices.Concat(p.recent[max(len(p.recent)-ballot.MaxAncestors, 0):], []chain.Round{round})
	if handover, ok := round.Handover(); ok {
		p.enter(ballot.CurrentEpoch(p.network, []proof.Handover{handover}))
	}
}

func (p *progress) enter(epoch ballot.Epoch) {
	p.epoch = epoch
	p.best = p.origin()
}

// origin is the base of the epoch's first round, or nil once that is certified.
func (p *progress) origin() *ballot.Prepared {
	if p.latest.Header != p.epoch.Base {
		return nil
	}
	return &ballot.Prepared{Block: p.latest.Block}
}

func (p *progress) remember(prepared *ballot.Prepared) {
	if prepared.Rank().Compare(p.best.Rank()) > 0 {
		p.best = prepared
	}
}

var errAhead = errors.New("the record stands on rounds that this replica lacks")

// absorb takes up where the writer of a record left off, and gives learn each round that it certified.
// That sequencer may have lied, so a record counts only with the committee's votes.
func (p *progress) absorb(r Record, learn func(chain.Round)) error {
	for _, round := range r.Certified {
		if round.Header.Previous != p.latest.Header.Hash() {
			continue
		}
		votes := p.epoch.Committee.VerifyVotes(p.epoch.CommitStatement(round.Certificate.Ballot, round.Header), round.Certificate.Votes)
		if err := cmp.Or(round.Check(), votes); err != nil {
			return err
		}
		p.advance(round)
		learn(round)
	}
	switch {
	case r.Prepared == nil || r.Prepared.Block.Header.Epoch < p.epoch.Number:
		return nil
	case r.Prepared.Block.Header.Epoch > p.epoch.Number:
		return errAhead
	}
	if err := p.epoch.Verify(r.Prepared); err != nil {
		return err
	}
	if !p.epoch.Stranded(r.Prepared, p.latest.Header) {
		p.remember(r.Prepared)
		return nil
	}
	if abandoned := p.latest.Header != p.epoch.Base && r.Prepared.Ballot.Compare(p.latest.Certificate.Ballot) < 0; abandoned {
		return nil
	}
	return errAhead
}

// logged is how the fifth release and earlier ones kept their records: each certificate
// was an entry of shard 0's log, with a version byte and then CBOR.
type logged struct {
	Prepared  *ballot.Prepared `cbor:",omitempty"`
	Certified *chain.Round     `cbor:",omitempty"`
}

const loggedVersion = 1

func parseLogged(data []byte) (Record, error) {
	var entry logged
	if err := wire.Unpack(loggedVersion, data, &entry); err != nil {
		return Record{}, err
	}
	if entry.Certified != nil {
		return Record{Certified: []chain.Round{*entry.Certified}}, nil
	}
	return Record{Prepared: entry.Prepared}, nil
}
