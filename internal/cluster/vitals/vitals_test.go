package vitals

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/test/bubble"
)

// rig is a running watch of a replica.
type rig struct {
	*Watch
	t    *testing.T
	told atomic.Int32
}

func newRig(t *testing.T, gauges ...Gauge) *rig {
	r := &rig{Watch: New(roster.NewNode(roster.Aggregator, 0, 0)), t: t}
	r.Sent("gateway-0", &wire.Status{Ready: true})
	go r.Run(t.Context(), func([]wire.Symptom) { r.told.Add(1) }, gauges...)
	time.Sleep(time.Millisecond) // so that nothing happens at the moment of a reading
	return r
}

// after waits, and compares the symptoms. An Amount of zero stands for any.
func (r *rig) after(wait time.Duration, want ...wire.Symptom) {
	r.t.Helper()
	time.Sleep(wait)
	got := r.Symptoms()
	for i := range min(len(got), len(want)) {
		if want[i].Amount == 0 {
			want[i].Amount = got[i].Amount
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		r.t.Errorf("got %v, want %v", got, want)
	}
}

func TestALinkIsJudgedByItsQuickestRepliesOverSeconds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, seat := newRig(t), roster.NewNode(roster.Certifier, 0, 3)
		// echo asks eight times a second. A negative trip is a lost answer.
		echo := func(trip func(tick int) time.Duration) (stop func()) {
			ctx, stop := context.WithCancel(t.Context())
			go func() {
				for tick := range loop.Ticks(ctx, 125*time.Millisecond) {
					m := &wire.Echo{Sent: time.Since(r.began) + time.Hour}
					if r.Sent(seat.Name, m); trip(tick) >= 0 {
						time.AfterFunc(trip(tick), func() { r.Heard(seat, m) })
					}
				}
			}()
			return stop
		}
		stop := echo(func(tick int) time.Duration {
			if stalled, crowded := tick/8%10 < 2, tick%8 != 1; stalled || crowded {
				return 610 * time.Millisecond
			}
			return 60 * time.Millisecond
		})
		r.after(time.Minute)
		if r.told.Load() > 0 {
			t.Error("a far and crowded seat raised an alarm")
		}
		stop()
		stop = echo(func(int) time.Duration { return 700 * time.Millisecond })
		r.after(7*time.Second, wire.Symptom{Kind: wire.SlowPeer, Peer: seat.Name, Amount: 700 * time.Millisecond})
		stop()
		stop = echo(func(int) time.Duration { return -1 })
		r.after(9*time.Second, wire.Symptom{Kind: wire.SilentPeer, Peer: seat.Name})
		stop()
		r.after(5 * time.Second) // one that is not asked owes nothing
		told := r.told.Load()
		if r.after(time.Minute); r.told.Load() != told {
			t.Error("it goes on telling of no symptoms")
		}
	})
}

type slowFS struct {
	disk.FS
	delay *atomic.Int64
}

type slowFile struct {
	disk.File
	delay *atomic.Int64
}

func (s slowFS) Create(string) (disk.File, error) { return slowFile{delay: s.delay}, nil }
func (slowFS) Free() (int64, error)               { return 1 << 40, nil }

func (f slowFile) Sync() error {
	time.Sleep(time.Duration(f.delay.Load()))
	return nil
}

func TestADiskIsSlowThenHungThenWell(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs, stopwatch := slowFS{delay: new(atomic.Int64)}, new(disk.Stopwatch)
		r := newRig(t, Disk(fs, stopwatch))
		file, _ := stopwatch.Time(fs).Create("log")
		go func() {
			for t.Context().Err() == nil && file.Sync() == nil {
				select {
				case <-time.After(70 * time.Millisecond):
				case <-t.Context().Done():
				}
			}
		}()
		fs.delay.Store(int64(20 * time.Millisecond))
		r.after(time.Minute)
		fs.delay.Store(int64(500 * time.Millisecond))
		r.after(7*time.Second, wire.Symptom{Kind: wire.SlowDisk, Amount: 500 * time.Millisecond})
		fs.delay.Store(int64(20 * time.Second))
		r.after(7*time.Second, wire.Symptom{Kind: wire.HungDisk})
		fs.delay.Store(0)
		r.after(20 * time.Second)
	})
}

func TestALoopThatDoesNothingIsStuck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		freed := make(chan struct{})
		r := newRig(t, Loop(func(work func()) {
			<-freed
			work()
		}))
		r.after(7*time.Second, wire.Symptom{Kind: wire.Stuck})
		close(freed)
		r.after(8 * time.Second)
	})
}

func TestASilentNodeIsCalledNowAndThen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		r := newRig(t, Absent(t.Context(), func() []roster.Node { return roster.NewReplicas(1, 0, 1) }, func(_ context.Context, n roster.Node) wire.Knock {
			calls.Add(1)
			return strings.ToUpper(n.Name)
		}))
		r.after(30*time.Second, wire.Symptom{Kind: wire.SilentPeer, Peer: "aggregator-1-0", Detail: "AGGREGATOR-1-0"})
		if calls.Load() != 10 {
			t.Errorf("%d calls in 30 s", calls.Load())
		}
	})
}

func TestAFalseLeaderIsRememberedAndItsSuccessorIsNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, Falsehoods())
		for _, peer := range []string{"aggregator-1-2", "aggregator-1-1", "certifier-0"} {
			NoteFalse(peer)
		}
		r.after(9*time.Minute, wire.Symptom{Kind: wire.FalsePeer, Peer: "aggregator-1-2"})
		r.after(2 * time.Minute)
	})
}
