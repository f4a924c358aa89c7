package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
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
		"lose-all-shards": func(e *episode) {
			var all []int
			for shard := range e.Shards() {
				all = append(all, shard)
			}
			e.lose(func() {}, all...)
		},
	})
}

// lose destroys every replica of some shards, just after the archive has been out
// of reach, so that only the checkers have their last rounds. After meanwhile, it recovers them.
// It excuses no expiry: the promise checker sets aside what the lost logs had accepted.
func (e *episode) lose(meanwhile func(), shards ...int) {
	place, away := e.Path("archive"), e.Path("archive.away")
	e.MustRun("archive", "set", "--dir", e.Folder(), "--archive", place)
	e.Await("the archive to be current", func() bool {
		var status struct{ Archive struct{ State string } }
		out := e.Run("status", "--json", "--network", e.File())
		return json.Unmarshal([]byte(out.Stdout), &status) == nil && status.Archive.State == "current"
	})
	var lost []*node
	var numbers []string
	for _, shard := range shards {
		lost, numbers = append(lost, e.Replicas(shard)...), append(numbers, fmt.Sprint(shard))
	}
	e.must(os.Rename(place, away))
	e.progress()

	if shards[0] == 0 && e.coin() {
		e.logf("the committee has locked a round that nobody has the certificate of")
		e.KillLeaderAt(0, "sequencer.kill.certified", nil)
	}
	e.logf("destroying %s", names(lost))
	testnet.Kill(lost...)
	for _, shard := range shards {
		e.losses = append(e.losses, promises.Loss{Shard: uint16(shard), At: time.Now()})
	}
	for _, n := range lost {
		e.must(os.RemoveAll(n.Dir))
	}
	meanwhile()
	e.must(os.Rename(away, place))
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
