package rounds

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestARoundThatWaitsForTheDiskIsTheNewestOnlyIfItVerifies(t *testing.T) {
	w := simloop.New(1, simloop.Options{Shards: 1, Replicas: 1})
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	c.Keys = seatAll(w, chaintest.New("net", proof.EmptyRoots(), 0), new([]proof.Handover))
	c.Network.Committee = c.Keys.Committee()
	k := startKeeper(w, "aggregator-0-0", c)
	w.Run(time.Second)

	k.storing = true // and the disk hangs
	k.Learn(c.Idle())
	w.Run(time.Second)
	forged := c.Idle()
	forged.Header.Time++
	k.Learn(forged)
	w.Run(time.Second)
	if k.Number() != 0 || k.Newest() != 1 {
		t.Fatalf("it has stored %d rounds, and takes round %d for the newest, not 1", k.Number(), k.Newest())
	}
}
