package simloop

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	sender   = "aggregator-0-0"
	receiver = "certifier-0"
)

// inbox records the indexes of the Ahead messages that a node gets.
type inbox struct {
	got         []uint64
	disconnects int
}

func (in *inbox) handle(_ roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Ahead:
		in.got = append(in.got, m.Index)
	case *wire.Disconnected:
		in.disconnects++
	}
}

func send(w *World, from *Node, indexes ...uint64) {
	for _, i := range indexes {
		from.Env.Send(receiver, &wire.Ahead{Index: i})
	}
	w.Run(time.Second)
}

func (in *inbox) want(t *testing.T, indexes ...uint64) {
	t.Helper()
	if !slices.Equal(in.got, indexes) {
		t.Fatalf("got %v, want %v", in.got, indexes)
	}
	in.got = nil
}

func TestSeedFixesTheRun(t *testing.T) {
	run := func(seed uint64) uint64 {
		w := New(seed, Options{})
		w.Hook = func(p *Packet) { p.Drop = w.Chance(0.2) }
		w.AddStub(receiver, nil)
		env := w.AddStub(sender, nil).Env
		loop.Every(env, time.Millisecond, func() {
			env.Go(func() {}, func() { env.Send(receiver, &wire.Ahead{Index: env.Rand().Uint64()}) })
		})
		w.Run(time.Second)
		return w.Trace()
	}
	if first, again, other := run(1), run(1), run(2); first != again || first == other {
		t.Fatalf("traces of seeds 1, 1 and 2: %x %x %x", first, again, other)
	}
}

func TestHook(t *testing.T) {
	w, in := New(1, Options{}), new(inbox)
	w.AddStub(receiver, in.handle)
	w.Hook = func(p *Packet) {
		switch p.Message.(*wire.Ahead).Index {
		case 1:
			p.Drop = true
		case 2:
			p.Delay = 500 * time.Millisecond
		case 3:
			lie := p.Clone().(*wire.Ahead)
			lie.Index, p.Message = 30, lie
		case 5:
			p.Duplicates = 1
		}
	}
	send(w, w.AddStub(sender, nil), 1, 2, 3, 4, 5)
	in.want(t, 30, 4, 5, 5, 2)
}

func TestPauseCutTwinsAndRekey(t *testing.T) {
	w, in, twinIn := New(1, Options{}), new(inbox), new(inbox)
	from, to := w.AddStub(sender, nil), w.AddStub(receiver, in.handle)
	w.AddStub(receiver, twinIn.handle)

	to.Pause()
	send(w, from, 1, 2)
	in.want(t)
	twinIn.want(t, 1, 2)
	to.Resume()
	w.Isolate(receiver)
	send(w, from, 3)
	in.want(t, 1, 2)

	w.Heal()
	key := w.Rekey(sender)
	send(w, from, 4)
	in.want(t)
	from.Key = key
	from.Restart()
	send(w, from, 5)
	in.want(t, 5)

	w.Split(0, 128)
	if err := w.Roster.Check(); err != nil {
		t.Fatal(err)
	}
}

func TestNothingOutlivesAProcess(t *testing.T) {
	w, in := New(1, Options{}), new(inbox)
	w.AddStub(receiver, in.handle)
	n := w.AddStub(sender, nil)
	send(w, n, 1)
	old := n.Env
	old.After(time.Millisecond, func() { t.Error("a dead process's timer fired") })
	old.Go(func() { t.Error("a dead process's job ran") }, nil)
	n.Crash()
	n.Restart()
	old.Send(receiver, &wire.Ahead{Index: 2})
	w.Run(time.Second)
	in.want(t, 1)

	stop := errors.New("stop")
	n.Env.Fail(stop)
	w.Run(time.Second)
	if n.Up() || !errors.Is(w.Err(), stop) || in.disconnects != 1 {
		t.Fatalf("after a crash and a failure: up %v, error %v, %d disconnects", n.Up(), w.Err(), in.disconnects)
	}
}
