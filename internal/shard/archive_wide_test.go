package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

func TestAWideNetworkGathersSmallRunsAndStillMendsAnArchiveThatGoesBack(t *testing.T) {
	t.Parallel()
	const shards, rounds = 8, 12
	n := newNetwork(t, shards)
	b := n.startArchive()
	goBack := b.Snapshot()
	n.untilArchived()
	before := n.round
	signed := n.certify(rounds, 60)
	n.checkWholeArchive(b, signed)
	if runs := len(b.Names("spends/")); runs > shards*int(n.round-before+1)/2 {
		t.Errorf("%d rounds have %d runs", n.round-before, runs)
	}

	goBack()
	signed = append(signed, n.certify(4, 60)...)
	n.checkWholeArchive(b, signed)

	for n.round%2 == 0 || len(signed) == 60*(rounds+4) { // so that the last runs are still gathering
		signed = append(signed, n.certify(1, 60)...)
	}
	for _, certifier := range n.Roster.Certifiers() {
		n.Node(certifier.Name).Kill()
	}
	n.Run(5 * time.Second)
	n.checkWholeArchive(b, signed)
}

// The leader writes the lost rounds again in one longer run. A follower's place is then in the middle of that.
func TestAnArchiveThatGoesBackALittleGetsNoRunBesideItsChain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 8)
	b := n.startArchive()
	n.untilArchived()
	signed := n.certify(12, 60)
	for _, rounds := range []int{3, 4, 5} {
		goBack := b.Snapshot()
		signed = append(signed, n.certify(rounds, 60)...)
		goBack()
		signed = append(signed, n.certify(12, 60)...)
	}
	n.checkWholeArchive(b, signed)
	a, _ := n.checkRestores(b)
	for _, span := range n.cut {
		inChain := 0
		for runs := a.RunsFrom(span.Shard, 1); ; inChain++ {
			if _, err := runs.Next(t.Context()); err != nil {
				break
			}
		}
		if stored := len(b.Names(fmt.Sprintf("leaves/%03d/", span.Shard))); stored != inChain {
			t.Errorf("shard %d has %d runs, and %d in its chain", span.Shard, stored, inChain)
		}
	}
}

func TestALostRoundIsMendedWhileAsManyCandidatesAreDownAsMayBe(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 7)
	b := n.startArchive()
	n.certify(5, 10)
	n.Run(70 * time.Second) // so that only a sweep reads the first rounds again
	n.untilArchived()
	shards := n.Roster.SequencingShards(nil)
	for _, candidate := range slices.Concat(shards[:len(shards)/2]...) {
		n.Node(candidate.Name).Kill()
	}
	lost := b.Names("rounds/")[1]
	b.Tamper(lost, func([]byte) []byte { return nil })
	n.Run(time.Minute)
	if len(b.Names(lost)) == 0 {
		t.Errorf("%s is still missing", lost)
	}
}

func TestASweepReadsAPackAgainAndNotItsOwnCopy(t *testing.T) {
	usual := archive.PerFolder
	archive.PerFolder = 100
	t.Cleanup(func() { archive.PerFolder = usual })
	n := newNetwork(t, 1)
	b := n.startArchive()
	n.untilArchived()
	for n.round < 230 {
		n.certify(1, 3)
		n.Run(5 * time.Second)
	}
	n.must(b.Create(t.Context(), "spends-from.txt", []byte("220"))) // or the leader would list the folder for its spends
	n.prune(b)
	n.Run(70 * time.Second)
	b.Tamper("leaves/000/000000/001/pack", func(pack []byte) []byte { return pack[:len(pack)/2] })
	n.Run(time.Minute)
	if bases := len(b.Names("bases/")); bases <= proof.Subtrees {
		t.Errorf("no new base covers the lost runs: there are %d", bases)
	}
}
