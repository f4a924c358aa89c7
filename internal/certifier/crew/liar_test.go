package crew

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// A replica that lies, or that is only far from this seat, finds every checker slow.
func TestOneShardsComplaintsMoveNoOtherShard(t *testing.T) {
	const shards, checkers = 48, 6
	for name, patience := range map[string]int{"about every checker": 1 << 30, "about half of them": checkers / 2} {
		w, keys := simloop.New(1, simloop.Options{Shards: shards}), map[string]proof.PublicKey{}
		for i := range checkers {
			keys[w.AddChecker(0).Name] = proof.PublicKey{byte(i + 1)}
		}
		c := Start(w.AddStub(roster.CertifierName(0), nil).Env, func() map[string]proof.PublicKey { return keys })
		c.Follow(check.Brief{}, chain.Block{Header: w.Genesis.Header})
		route, moves, fewest := map[uint16]string{}, 0, checkers
		loop.Every(c.env, check.ReportEvery, func() {
			for _, n := range w.Roster.Checkers(0) {
				c.Handle(n, &check.Report{Key: keys[n.Name]})
			}
			c.Tick()
			working := map[string]bool{}
			for shard := range uint16(shards) {
				to := c.Answer(roster.NewNode(roster.Aggregator, shard, 0), &wire.Echo{}).Checker
				if shard != 7 && route[shard] != "" && route[shard] != to {
					moves++
				}
				route[shard], working[to] = to, true
			}
			fewest = min(fewest, len(working))
			if checkers-len(working) < patience {
				c.Answer(roster.NewNode(roster.Aggregator, 7, 2), &wire.Echo{Laggard: route[7], Lag: time.Second})
			}
		})
		w.Run(3 * time.Minute)
		if moves > 0 || fewest < checkers {
			t.Errorf("with complaints %s, other shards moved %d times, and only %d of %d checkers had work", name, moves, fewest, checkers)
		}
	}
}
