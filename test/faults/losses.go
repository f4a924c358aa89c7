package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/test/promises"
	"keelstone.example/keelstone/test/testnet"
)

func init() {
	maps.Copy(scenarios, map[string]scenario{
		"lose-shard":                   func(e *episode) { e.lose(func() {}, e.Shards()-1) },
		"lose-shard-zero":              func(e *episode) { e.lose(func() {}, 0) },
		"lose-shard-and-four-memories": func(e *episode) { e.lose(e.restartFourSeats, e.anyShard()) },
		"lose-all-shards":              func(e *episode) { e.lose(func() {}, e.allShards()...) },
	})
}

// lose destroys every replica of some shards, just after the archive has been out
// of reach, so that only the checkers have their last rounds. After meanwhile, it recovers them.
// It excuses no expiry: the promise checker sets aside what the lost logs had accepted.
func (e *episode) lose(meanwhile func(), shards ...int) {
	place, away := e.Path("archive"), e.Path("archive.away")
	e.startArchive()
	e.must(os.Rename(place, away))
	e.progress()

	if slices.Contains(e.replicasOf(shards), e.Sequencer()) && e.coin() {
		e.logf("the committee has locked a round that nobody has the certificate of")
		e.KillAt(e.Sequencer(), "sequencer.kill.certified", nil)
	}
	e.loseLogs(shards)
	e.recoverShards(shards, func() {
		meanwhile()
		e.must(os.Rename(away, place))
	})
}

func (e *episode) replicasOf(shards []int) (replicas []*node) {
	for _, shard := range shards {
		replicas = append(replicas, e.Replicas(shard)...)
	}
	return replicas
}

// loseLogs kills the shards' replicas, and tells the promise checker that their logs end here.
func (e *episode) loseLogs(shards []int) {
	lost := e.replicasOf(shards)
	e.logf("destroying %s", names(lost))
	testnet.Kill(lost...)
	for _, shard := range shards {
		e.losses = append(e.losses, promises.Loss{Shard: uint16(shard), At: time.Now()})
	}
}

// recoverShards deletes the folders of the shards' replicas, which must be down, and after meanwhile recovers them.
func (e *episode) recoverShards(shards []int, meanwhile func()) {
	lost := e.replicasOf(shards)
	for _, n := range lost {
		e.must(os.RemoveAll(n.Dir))
	}
	meanwhile()
	var numbers []string
	for _, shard := range shards {
		numbers = append(numbers, fmt.Sprint(shard))
	}
	e.change(len(lost), func([]*node) {}, "recover", "--shard", strings.Join(numbers, ","))
}

// restartFourSeats leaves as few as one of the five seats that attested the last rounds with their spends.
func (e *episode) restartFourSeats() {
	certifiers := e.pick(4, e.Nodes("certifier"))
	e.logf("restarting the seats of %s", names(certifiers))
	seats := append(e.checkersOf(certifiers...), certifiers...)
	testnet.Kill(seats...)
	for _, n := range seats {
		n.Start()
	}
}
