package shard

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

// prune runs two, as the second deletes what the first has packed.
func (n *network) prune(b bucket.Deleter) {
	for range 2 {
		pruned, err := archive.Prune{Bucket: b, Network: n.Network, Shape: n.Shape, Waiting: func(string) {}}.Run(n.t.Context())
		n.must(errors.Join(append(pruned.Problems, err)...))
	}
}

// Small folders give it as many as half a day would.
func TestAnIdleReplicaListsLittleAndStillFindsWhatOldFoldersLose(t *testing.T) {
	usual := archive.PerFolder
	archive.PerFolder = 20
	t.Cleanup(func() { archive.PerFolder = usual })
	n, b := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1}), new(buckettest.Counted)
	_, err := archive.Claim(t.Context(), b, n.Network.ID)
	n.must(err)
	n.startArchive()
	n.buckets = func(string) bucket.Bucket { return b }
	for n.round < 10*archive.PerFolder {
		n.certify(2, 2)
	}
	n.outlastTheLogs()
	n.prune(b)
	n.Run(2 * time.Minute)

	const watched = 11 * time.Minute // it looks for new bases every ten
	b.Requests()
	n.Run(watched)
	requests, listings := b.Requests(), 0
	for kind, count := range requests {
		if strings.HasPrefix(kind, "LIST") {
			listings += count
		}
	}
	t.Log(requests)
	if rate := float64(listings) / watched.Seconds(); rate > 2 {
		t.Errorf("it makes %.1f listings a second: %v", rate, requests)
	}

	half := func(pack []byte) []byte { return pack[:len(pack)/2] }
	b.Tamper("rounds/000000/003/pack", half)
	b.Tamper("spends/000/000000/005/pack", half)
	n.Run(time.Minute)
	if hole := n.archivedAtLeader().Hole; !strings.Contains(hole, "spends/000/000000/005/") {
		t.Errorf("with half a pack of spends lost, the hole is %q", hole)
	}
	n.checkRestores(b)
}

func TestReplicasPublishHowLongNoPruneHasFinished(t *testing.T) {
	n, b, _ := archivedWithoutParts(t, 1)
	unpruned := func() float64 {
		families, err := prometheus.DefaultGatherer.Gather()
		n.must(err)
		for _, family := range families {
			if family.GetName() == "keelstone_aggregator_archive_unpruned_seconds" {
				return family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		return math.NaN()
	}
	n.Run(time.Minute)
	if age := unpruned(); math.IsNaN(age) || math.Abs(age-float64(n.round)) > 3 {
		t.Errorf("never pruned, in round %d, the age is %v", n.round, age)
	}
	n.prune(b)
	pruned := n.round
	n.restartReplicas() // or they would look in ten minutes
	n.Run(20 * time.Second)
	if age := unpruned(); math.IsNaN(age) || math.Abs(age-float64(n.round-pruned)) > 3 {
		t.Errorf("pruned in round %d, in round %d, the age is %v", pruned, n.round, age)
	}
}
