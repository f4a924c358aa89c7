package certifier

import (
	"math"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// evidence is what certifiers 1 to 5 would say of a slice, once edit has changed the fact.
func (r *rig) evidence(s slice, edit func(*attest.Fact)) attest.Evidence {
	fact := s.Facts[len(s.Facts)-1]
	fact.Shard = s.Shard
	if edit != nil {
		edit(&fact)
	}
	return attest.Evidence{Added: fact.Added, Spends: fact.Spends, Votes: r.votes(fact.Statement(r.Network.ID, r.epoch.Number))}
}

func (r *rig) prepareWith(extra uint64, taken []slice, evidence ...attest.Evidence) *ballot.Prepare {
	m := r.prepareOf(r.child(extra, taken...), evidence...)
	r.send(sequencer, m)
	return m
}

func TestAVoterNeedNotHaveSeenTheSlices(t *testing.T) {
	r := newRig(t, Config{})
	s0, s1 := r.slice(0, r.entry(0, 1, 40)), r.slice(1, r.entry(1, 1, 9))
	m := r.prepareWith(0, []slice{s0, s1}, r.evidence(s0, nil), r.evidence(s1, nil))
	r.wantVote(m.Proposal.Block)
}

func TestAChangeWithoutFiveAttestationsOfItGetsNoVote(t *testing.T) {
	about := func(edit func(*attest.Fact)) func(*rig, slice) []attest.Evidence {
		return func(r *rig, s slice) []attest.Evidence { return []attest.Evidence{r.evidence(s, edit)} }
	}
	spoiled := func(spoil func(*rig, slice, *attest.Evidence)) func(*rig, slice) []attest.Evidence {
		return func(r *rig, s slice) []attest.Evidence {
			e := r.evidence(s, nil)
			spoil(r, s, &e)
			return []attest.Evidence{e}
		}
	}
	signedFor := func(network proof.Hash, epoch uint32) func(*rig, slice, *attest.Evidence) {
		return func(r *rig, s slice, e *attest.Evidence) {
			if network == (proof.Hash{}) {
				network = r.Network.ID
			}
			e.Votes = r.votes(s.Facts[0].Statement(network, epoch))
		}
	}
	for name, forge := range map[string]func(*rig, slice) []attest.Evidence{
		"none":            func(*rig, slice) []attest.Evidence { return nil },
		"four":            spoiled(func(_ *rig, _ slice, e *attest.Evidence) { e.Votes = e.Votes[1:] }),
		"one seat twice":  spoiled(func(_ *rig, _ slice, e *attest.Evidence) { e.Votes[1] = e.Votes[0] }),
		"one forged":      spoiled(func(_ *rig, _ slice, e *attest.Evidence) { e.Votes[4].Signature[0]++ }),
		"another network": spoiled(signedFor(proof.Hash{1}, 0)),
		"another epoch":   spoiled(signedFor(proof.Hash{}, 1)),
		"another round":   about(func(f *attest.Fact) { f.Round-- }),
		"another shard":   about(func(f *attest.Fact) { f.Shard++ }),
		"another start":   about(func(f *attest.Fact) { f.First++ }),
		"another end":     about(func(f *attest.Fact) { f.Last-- }),
		"another parent":  about(func(f *attest.Fact) { f.Before[0]++ }),
		"other entries": func(r *rig, s slice) []attest.Evidence {
			e := r.evidence(s, nil)
			e.Spends[0]++
			return []attest.Evidence{e}
		},
		"other roots": about(func(f *attest.Fact) { f.After[0]++ }),
		"another count": spoiled(func(r *rig, s slice, e *attest.Evidence) {
			e.Votes = r.evidence(s, func(f *attest.Fact) { f.Added++ }).Votes
		}),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			r.advance(r.slice(0, r.entry(0, 1, 20)))
			s := r.slice(0, r.entry(0, 2, 10))
			r.deliver(s) // that it has checked the slice itself makes no difference
			r.prepareWith(0, []slice{s}, forge(r, s)...)
			r.wantRefusal("attestations")

			r.wantVote(r.prepareWith(0, []slice{s}, r.evidence(s, nil)).Proposal.Block)
		})
	}
}

func TestEveryChangedShardNeedsItsOwnEvidence(t *testing.T) {
	r := newRig(t, Config{})
	both := []slice{r.slice(0, r.entry(0, 1, 10)), r.slice(1, r.entry(1, 1, 10))}
	first, second := r.evidence(both[0], nil), r.evidence(both[1], nil)
	for _, evidence := range [][]attest.Evidence{{first}, {second}, {first, first}, {second, first}} {
		r.prepareWith(0, both, evidence...)
		r.wantRefusal("attestations")
	}
}

func TestAWrongLeafCountIsRefused(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 10))
	r.prepareWith(1, []slice{s}, r.evidence(s, nil))
	r.wantRefusal("counts 11 leaves, but its slices give 10")
	r.prepareWith(math.MaxUint64, []slice{s}, r.evidence(s, nil))
	r.wantRefusal("counts 9 leaves")
	r.prepareWith(1, []slice{s}, r.evidence(s, nil), attest.Evidence{Added: 1})
	r.wantRefusal("counts 11 leaves")
}

func TestItAttestsOnlyOnceItHasCaughtUp(t *testing.T) {
	r := newRig(t, Config{})
	for seat := 4; seat < proof.CommitteeSize; seat++ {
		r.Cut(subject, roster.CertifierName(seat))
	}
	r.restart()
	s := r.slice(0, r.entry(0, 1, 10))
	r.deliver(s)
	wantNo[wire.Attestation](r)
	r.Heal()
	r.Run(time.Second)
	r.send(sequencer, &wire.StepQuery{StepID: s.Parts[0].StepID})
	want[wire.Attestation](r)
}

func TestOnlyANewBallotMayRebuildARoundThatWasPrepared(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 10))
	again := r.slice(0, slices.Concat(s.entries, []*wire.Ahead{r.entry(0, 2, 10)})...)
	r.advance(s)
	r.prepare(r.child(0))
	want[ballot.PrepareVote](r)
	r.deliver(again)
	wantNo[wire.Attestation](r)

	r.openBallot(2)
	r.deliver(again)
	want[wire.Attestation](r)
}
