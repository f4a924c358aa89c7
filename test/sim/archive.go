package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// archiveLimit is how long a healed network may take to complete its archive, gaps and bases included.
const archiveLimit = 90 * time.Second

// noticeLimit is how long the replicas may take to find a hole in an archive of a run's size.
const noticeLimit = 70 * time.Second

// archived is the archive of a run that has one.
type archived struct {
	store
	reader     *archive.Archive
	lostOldRun bool // one that the logs need no longer have had
}

func (r *run) startArchive() {
	if !storyOf(r.result.Seed).archived && !slices.ContainsFunc([]uint64{Archives, Restarts, LossyArchives, FailedReads, PowerCuts, LostHolders, RecoveriesBesideDead, GivenUpReplicas, ForgottenRecoveries, OutdatedOperators, ColdStarts, Prunes, OldRounds, Switches, FalseSwitches}, r.inTheme) {
		return
	}
	r.archive, r.Roster.Archive = &archived{store: store{now: r.Elapsed, writtenAt: map[string]time.Duration{}}}, "memory"
	r.archive.reader, _ = archive.Claim(context.Background(), r.archive, r.Network.ID) // an empty bucket refuses nothing
}

func (r *run) openBucket(string) (bucket.Bucket, error) { return r.archive, nil }

// checkMended gives the replicas time to find every hole, and waits until they call
// the archive current. It must then have sound bases, and all else that checkArchive asks.
func (r *run) checkMended() {
	r.wait(noticeLimit, func() bool { return false })
	number := r.rounds.issued
	r.require("archive-never-current", archiveLimit, func() string { return r.notCurrent(number) })
	if r.failed() {
		return
	}
	if err := r.checkWhole(number); err != nil {
		r.failf("archive-wrong", "it is called current, but: %v", err)
	}
}

func (r *run) checkWhole(number uint64) error {
	certified, err := r.readArchive(number)
	if err == nil {
		err = r.checkBases()
	}
	if err == nil && !r.archive.lostOldRun {
		err = r.checkRuns(certified)
	}
	return err
}

// notCurrent says why a gateway would not call the archive current up to a round.
func (r *run) notCurrent(number uint64) string {
	for _, shard := range r.Roster.Shards() {
		current := false
		for _, m := range r.replicas(shard) {
			known := m.life.status.Archived
			if known.Hole != "" || known.Baseless > 0 {
				return fmt.Sprintf("%s says %+v", m, known)
			}
			current = current || known.Based && known.Round >= number
		}
		if !current {
			return fmt.Sprintf("no replica of shard %d vouches for round %d", shard, number)
		}
	}
	if !slices.ContainsFunc(r.candidates(), func(m *machine) bool { return m.life.status.Archived.Based && m.life.status.Archived.Round >= number }) {
		return fmt.Sprint("no candidate vouches for round ", number)
	}
	return ""
}

// checkBases compares the newest bases with the model. A Source would pass over a bad one.
func (r *run) checkBases() error {
	ctx, a := context.Background(), r.archive.reader
	newest, err := a.NewestBases(ctx, 0, proof.Subtrees-1)
	var sums [proof.Subtrees]archive.Sum
	for _, leaf := range r.rounds.model.leaves {
		if leaf.Round <= newest[leaf.ID[0]] {
			sums[leaf.ID[0]].Add(leaf)
		}
	}
	for subtree := 0; subtree < proof.Subtrees && err == nil; subtree++ {
		_, err = a.CheckBase(ctx, uint8(subtree), newest[uint8(subtree)], sums[subtree])
	}
	return err
}

// checkArchive waits until the archive gives back the newest round's tree. Then
// its runs must hold the model's leaves and no others, but for the gaps that it marks.
func (r *run) checkArchive() {
	if r.archive == nil || r.failed() {
		return
	}
	if r.inTheme(Prunes) {
		r.checkPruned()
		return
	}
	if r.inTheme(LossyArchives) {
		r.checkMended()
		return
	}
	number := r.rounds.issued
	var certified []chain.Block
	r.require("archive-incomplete", archiveLimit, func() string {
		var err error
		certified, err = r.readArchive(number)
		if err == nil {
			err = r.checkRuns(certified)
		}
		if err != nil && !errors.Is(err, archive.ErrNotYet) {
			r.failf("archive-wrong", "%v", err)
		}
		if err != nil {
			r.wait(2*time.Second, func() bool { return false })
			return err.Error()
		}
		return ""
	})
}

// readArchive returns the rounds up to number, once it has read every leaf as of the last.
func (r *run) readArchive(number uint64) ([]chain.Block, error) {
	ctx, a := context.Background(), r.archive.reader
	certified, rounds := []chain.Block{r.Genesis}, a.RoundsAfter(r.Genesis, proof.NewShapedVerifier(r.Network, r.Shape))
	for range number {
		round, err := rounds.Next(ctx)
		if err != nil {
			return nil, err
		}
		certified = append(certified, round.Block)
	}
	last := certified[number]
	for _, span := range last.Cut {
		source, err := a.Source(ctx, archive.Want{Round: last, First: span.First, Last: span.Last, Shape: r.Shape, Scratch: disk.NewMem()})
		for subtree := int(span.First); subtree <= int(span.Last) && err == nil; subtree++ {
			err = source.Scan(uint8(subtree), func([]proof.Leaf) error { return nil })
		}
		if err != nil {
			return nil, err
		}
	}
	return certified, nil
}

func (r *run) checkRuns(certified []chain.Block) error {
	type place struct {
		shard uint16
		round uint64
	}
	owed := map[place]int{}
	for _, leaf := range r.rounds.model.leaves {
		if 0 < leaf.Round && leaf.Round < uint64(len(certified)) {
			owed[place{certified[leaf.Round-1].Cut.Owner(leaf.ID[0]).Shard, leaf.Round}]++
		}
	}
	ctx, a, gaps := context.Background(), r.archive.reader, 0
	feeds, runs := map[uint16]archive.Runs{}, map[uint16]archive.Run{}
	for round := uint64(1); round < uint64(len(certified)); round++ {
		for _, span := range certified[round-1].Cut {
			shard := span.Shard
			if _, started := feeds[shard]; !started {
				feeds[shard] = a.RunsFrom(shard, round)
			}
			for owed[place{shard, round}] > 0 && runs[shard].Last < round {
				run, err := feeds[shard].Next(ctx)
				if err != nil {
					return err
				}
				if err := r.checkRun(run, func(round uint64) { owed[place{shard, round}]-- }); err != nil {
					return err
				}
				runs[shard] = run
				gaps += either(run.Gap, 1, 0)
			}
			if lacking := owed[place{shard, round}]; lacking != 0 && !runs[shard].Gap {
				return fmt.Errorf("shard %d's runs lack %d leaves of round %d", shard, lacking, round)
			}
		}
	}
	if gaps > 0 && (r.inTheme(LossyArchives) || r.inTheme(Prunes) || r.spares != nil && r.spares.lossless) {
		return fmt.Errorf("it has %d gaps, and no replica lost its disk", gaps)
	}
	r.result.Counts["seen/archive-gaps"] += gaps
	r.saw("archives-checked")
	return nil
}

func (r *run) checkRun(run archive.Run, found func(round uint64)) error {
	spends, err := r.archive.reader.Spends(context.Background(), run)
	for i, spend := range spends.All() {
		leaf := run.Leaves[i]
		if r.rounds.model.leaves[leaf.ID] != leaf || spend.StateID() != leaf.ID || spend.Payload() != leaf.Payload {
			return fmt.Errorf("%s has %+v, which was not certified or is not what its spend signs", run.Name(), leaf)
		}
		found(leaf.Round)
	}
	return err
}
