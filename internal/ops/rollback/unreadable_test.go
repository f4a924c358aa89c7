package rollback

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/sys/disk"
)

// A checker keeps its round as a gateway does.
func TestNoFailedReadsCostAGatewayItsRound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w, rng := coldWorld(t, proven, 6, "gateway-0"), rand.New(rand.NewPCG(seed, 0))
		var memory *Memory
		n := w.Add("gateway-0", func(env loop.Env) (gate loop.Handler, _ error) {
			gate, memory = OpenMemory(env, Disks{}, nil)
			return gate, nil
		})
		w.check(memory.Learn(new(w.latest(9))))
		w.Run(listenFor / 2)
		blocks := []uint64{1<<64 - 1, rng.Uint64(), rng.Uint64() | rng.Uint64(), rng.Uint64() | rng.Uint64() | rng.Uint64()}[seed%4]
		n.Disk.FailReads(func(_ string, offset int64) bool { return blocks>>(offset/disk.Align%64)&1 == 1 })
		for range 2 {
			n.Kill()
			n.Restart()
			if memory.latest.Round.Header.Round != 9 {
				if memory.unread == nil {
					t.Fatalf("seed %d: it vouches for round %d", seed, memory.latest.Round.Header.Round)
				}
				w.check(memory.Learn(new(w.latest(7)))) // which must not replace the file
			}
			w.Run(time.Duration(rng.IntN(3000)) * time.Millisecond)
		}
		n.Disk.FailReads(nil)
		n.Kill()
		n.Restart()
		afresh := slices.ContainsFunc(n.Disk.Files(), func(name string) bool { return strings.HasSuffix(name, ".damaged") })
		if got := memory.latest.Round.Header.Round; got != 9 || afresh {
			t.Fatalf("seed %d: it has round %d, in %v", seed, got, n.Disk.Files())
		}
	}
}
