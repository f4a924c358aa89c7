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

// lastDeadline is how far a deadline can be past the newest certified round: ten, and the three in flight.
const lastDeadline = 10 + 3

func init() {
	maps.Copy(scenarios, map[string]scenario{
		"lose-shard":      func(e *episode) { e.lose(e.Shards() - 1) },
		"lose-shard-zero": func(e *episode) { e.lose(0) },
		"lose-all-shards": func(e *episode) {
			var all []int
			for shard := range e.Shards() {
				all = append(all, shard)
			}
			e.lose(all...)
		},
	})
}

// lose destroys every replica of some shards, just after the archive has been out
// of reach, so that only the checkers have their last rounds. Then it recovers them.
func (e *episode) lose(shards ...int) {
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

	first := e.round()
	if shards[0] == 0 && e.coin() {
		e.logf("the committee has locked a round that nobody has the certificate of")
		e.KillLeaderAt(0, "sequencer.kill.certified", nil)
	}
	e.logf("destroying %s", names(lost))
	testnet.Kill(lost...)
	// What the lost log had accepted expires at its deadline. If rounds paused, that comes after the healing.
	e.outages = append(e.outages, outage{first: first, last: e.round() + lastDeadline})
	e.mayExpire(false)
	for _, shard := range shards {
		e.losses = append(e.losses, promises.Loss{Shard: uint16(shard), At: time.Now()})
	}
	for _, n := range lost {
		e.must(os.RemoveAll(n.Dir))
	}
	e.must(os.Rename(away, place))
	e.change(len(lost), func([]*node) {}, "recover", "--shard", strings.Join(numbers, ","))
}
