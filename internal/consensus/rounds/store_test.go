package rounds

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// No other node has these rounds, so the replica cannot ask for them again.
func TestRoundsThatMeetAFullDiskAreStoredOnceThereIsRoom(t *testing.T) {
	w := simloop.New(1, simloop.Options{Shards: 1, Replicas: 1})
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	c.Keys = seatAll(w, chaintest.New("net", proof.EmptyRoots(), 0), new([]proof.Handover))
	c.Network.Committee = c.Keys.Committee()
	k := startKeeper(w, "aggregator-0-0", c)
	files := w.Node("aggregator-0-0").Disk

	files.SetFull(true)
	for range 3 {
		k.Learn(c.Idle())
		w.Run(time.Second)
	}
	if k.Number() != 0 || k.HeardOf() != 3 {
		t.Fatalf("on a full disk it stored %d rounds, and heard of %d: %v", k.Number(), k.HeardOf(), w.Err())
	}
	files.SetFull(false)
	w.Run(time.Second)
	if k.Latest().Header != c.Latest().Header || w.Err() != nil {
		t.Fatalf("with room again it is at round %d of 3: %v", k.Number(), w.Err())
	}
}
