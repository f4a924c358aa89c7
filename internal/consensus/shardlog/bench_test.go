package shardlog

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// BenchmarkProposeToMarked proposes 200 entries a second to three replicas and
// seven certifiers with real loops and files, but no sockets between them.
// Run it with -benchtime 2000x.
func BenchmarkProposeToMarked(b *testing.B) {
	for _, kb := range []int{1, 128, 256} {
		b.Run(fmt.Sprintf("%dKB", kb), func(b *testing.B) {
			hosts := startRealShard(b)
			leader := hosts[0]
			<-leader.leads
			data, next := make([]byte, kb<<10), time.Now()
			for range b.N {
				next = next.Add(5 * time.Millisecond)
				time.Sleep(time.Until(next))
				leader.marks.Add(1)
				leader.runner.Post(func() { leader.propose(b, data) })
			}
			leader.marks.Wait()
			slices.Sort(leader.waits)
			for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
				b.ReportMetric(leader.waits[int(share*float64(len(leader.waits)-1))].Seconds()*1000, name)
			}
		})
	}
}

type timingHost struct {
	runner  *loop.Runner
	log     *Log
	leads   chan struct{}
	marks   sync.WaitGroup
	pending []proposal
	waits   []time.Duration
}

func (h *timingHost) propose(b *testing.B, data []byte) {
	at := h.runner.Elapsed()
	p, ok := h.log.Propose(data)
	if !ok {
		b.Error("a proposal was refused")
		h.marks.Done()
		return
	}
	h.pending = append(h.pending, proposal{index: p.Index, at: at})
}

func (h *timingHost) Marked() {
	h.log.Compact(h.log.Marked())
	for ; len(h.pending) > 0 && h.pending[0].index <= h.log.Marked().Index; h.pending = h.pending[1:] {
		h.waits = append(h.waits, h.runner.Elapsed()-h.pending[0].at)
		h.marks.Done()
	}
}

func (h *timingHost) Leading(uint64)        { close(h.leads) }
func (h *timingHost) Following()            { panic("the leader changed") }
func (h *timingHost) Behind(proof.Position) { panic("a replica fell behind") }

func startRealShard(b *testing.B) (hosts []*timingHost) {
	cast := simloop.NewCast(1, simloop.Options{})
	runners, handlers := map[string]*loop.Runner{}, map[string]loop.Handler{}
	for _, n := range slices.Concat(cast.Roster.Certifiers(), cast.Roster.Aggregators()) {
		runners[n.Name] = loop.NewRunner(func(to string, m any) { runners[to].Post(func() { handlers[to].Handle(n, m) }) })
		env := loop.Env{
			Loop: runners[n.Name], Name: n.Name, Key: cast.Keys[n.Name], FS: disk.OS(b.TempDir()),
			Network: cast.Network, Roster: func() *roster.Roster { return cast.Roster }, Log: slog.New(slog.DiscardHandler),
		}
		var err error
		if n.Role == roster.Certifier {
			handlers[n.Name], err = bootCertifier(env)
		} else {
			h := &timingHost{runner: runners[n.Name], leads: make(chan struct{})}
			h.log, err = Open(env, Config{TailBytes: 128 << 20}, h)
			h.runner.Post(func() { h.log.SetEligible(true) })
			handlers[n.Name], hosts = simloop.HandlerFunc(func(from roster.Node, m any) { h.log.Handle(from, m) }), append(hosts, h)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, r := range runners {
		running.Go(func() {
			if err := r.Run(ctx); err != nil {
				b.Error(err)
			}
		})
	}
	b.Cleanup(func() {
		stop()
		running.Wait()
		for _, h := range hosts {
			_ = h.log.Close()
		}
	})
	return hosts
}
