package load

import (
	"reflect"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/test/sim/load/work"
)

// Processor time, beside that in package work.
const (
	perCallback = 3 * time.Microsecond
	perMessage  = 10 * time.Microsecond // at each end
	perKilobyte = 1000 * time.Nanosecond
	// What a leader's loop spends on each spend that reaches it, and on each that it logs.
	perArrival, perEntry = 500 * time.Nanosecond, 1000 * time.Nanosecond
	perRead              = 20 * time.Microsecond

	headBytes  = 200 // of any message, and not scaled
	spendBytes = 161
	readTime   = 200 * time.Microsecond
)

// machine is a node, with the hardware that it runs on.
type machine struct {
	*simloop.Node
	run *run
	id  roster.Node

	cpu  *resource // which other nodes may share
	link *resource // outwards
	// The most cores that its loop and one of its jobs can use. They are zero while it is frozen.
	loopCores, jobCores float64
	syncTime            time.Duration
	away                time.Duration // added to each message that it sends
	toGateways          time.Duration // and to each of its answers

	heir         bool // its process has taken over from another program's
	process      *process
	status       wire.Status
	syncs, reads atomic.Int64 // ever
}

func (m *machine) freeze(frozen bool) {
	m.cpu.change(func() {
		m.loopCores, m.jobCores = 1, 8
		if frozen {
			m.loopCores, m.jobCores = 0, 0
		}
	})
}

func (m *machine) setCores(cores float64) { m.cpu.change(func() { m.cpu.capacity = cores }) }

func (m *machine) setLink(mbit float64) {
	m.link.change(func() { m.link.capacity = mbit * 1e6 / 8 })
}

func (m *machine) onDisk(op disk.Op, _ string) error {
	switch op { //nolint:exhaustive // the others take no time
	case disk.OpSync:
		m.syncs.Add(1)
	case disk.OpRead:
		m.reads.Add(1)
	}
	return nil
}

// process is one run of a node, and its loop. A callback or a job runs in an instant,
// and what it sent or started is then held back until a processor has served its cost.
type process struct {
	loop.Loop
	m           *machine
	node        loop.Handler
	thread      queue
	refuser     queue // a gateway's second thread, for the requests that it has not admitted
	connections map[connection]*queue
	received    float64 // the core-seconds that reading messages has taken

	// Of the callback or job that is running.
	running bool
	cost    time.Duration
	effects []func()
}

type connection struct {
	to   string
	lane wire.Lane
}

func (m *machine) boot(env loop.Env, start simloop.Boot) (loop.Handler, error) {
	p := &process{Loop: env.Loop, m: m, thread: queue{on: m.cpu, most: &m.loopCores}, connections: map[connection]*queue{}}
	p.refuser = p.thread
	m.process, m.status, env.Loop = p, wire.Status{}, p
	m.Disk.SetHook(m.onDisk)
	var err error
	p.node, err = start(env)
	return p, err
}

func (p *process) over() bool { return p.m.process != p || !p.m.Up() }

// measure runs f. It returns the core-seconds that it took, and a function that releases its effects.
func (p *process) measure(f func()) (cost float64, release func()) {
	if p.over() {
		return 0, func() {}
	}
	p.running, p.cost, p.effects = true, perCallback, nil
	counted := work.Of(f)
	effects := p.effects
	p.running = false
	return (p.cost + counted).Seconds(), func() {
		for _, effect := range effects {
			effect()
		}
	}
}

func (p *process) afterCost(effect func()) {
	if p.running {
		p.effects = append(p.effects, effect)
	} else {
		effect()
	}
}

// charge adds to the cost of what is running, for n simulated spends.
func (p *process) charge(n int, each time.Duration) { p.cost += time.Duration(n) * work.Scale * each }

// post runs f on the loop.
func (p *process) post(f func()) { p.postOn(&p.thread, f) }

func (p *process) postOn(thread *queue, f func()) {
	thread.push(func() (float64, func()) { return p.measure(f) })
}

// After implements loop.Loop.
func (p *process) After(d time.Duration, f func()) { p.Loop.After(d, func() { p.post(f) }) }

// Go implements loop.Loop. A job waits for the disk first.
func (p *process) Go(job, done func()) {
	p.afterCost(func() {
		m := p.m
		syncs, reads := m.syncs.Load(), m.reads.Load()
		cost, release := p.measure(job)
		syncs, reads = m.syncs.Load()-syncs, m.reads.Load()-reads
		p.Loop.After(time.Duration(syncs)*m.syncTime+time.Duration(reads)*readTime, func() {
			m.cpu.use(cost+float64(reads)*work.Scale*perRead.Seconds(), &m.jobCores, func() {
				release()
				if done != nil {
					p.post(done)
				}
			})
		})
	})
}

// size returns the bytes that a message stands for, and what they cost at each end.
func size(message any) (bytes int, cost time.Duration) {
	bytes = headBytes
	if bulk := reflect.ValueOf(message).Elem().FieldByName("Bulk"); bulk.IsValid() {
		bytes += bulk.FieldByName("Data").Len() * work.Scale
	}
	if part, ok := message.(*wire.SlicePart); ok { // an untouched subtree takes one hash at any scale
		bytes = headBytes + min(len(part.Data), witnessBytes*len(part.Refs)/wire.RefSize)*work.Scale
	}
	return bytes, perMessage + time.Duration(bytes)*perKilobyte/1000
}

// witnessBytes is about what a leaf adds to a step's witness at the peak.
const witnessBytes = 350

// Send implements loop.Loop.
func (p *process) Send(to string, message any) {
	bytes, cost := size(message)
	p.cost += cost
	switch m := message.(type) {
	case *wire.Status:
		p.m.run.noteStatus(p.m, *m)
	case *wire.Ahead:
		p.charge(len(m.Data)/spendBytes, perEntry/7) // it goes to every seat
	}
	key := connection{to, wire.LaneOf(message)}
	if p.connections[key] == nil {
		p.connections[key] = &queue{on: p.m.link, most: &unbounded}
	}
	p.afterCost(func() {
		p.connections[key].push(func() (float64, func()) {
			if stale := wire.StaleOf(message); p.over() || stale != nil && stale() {
				bytes = 0
			}
			return float64(bytes), func() { p.Loop.Send(to, message) }
		})
	})
}

// Handle implements loop.Handler. Reading a message takes a thread of its own.
func (p *process) Handle(from roster.Node, message any) {
	_, cost := size(message)
	key := connection{"from " + from.Name, wire.Control}
	if _, local := message.(*wire.Disconnected); !local {
		key.lane = wire.LaneOf(message)
	}
	if p.connections[key] == nil {
		p.connections[key] = &queue{on: p.m.cpu, most: &p.m.loopCores}
	}
	thread := &p.thread
	if _, ok := message.(*wire.Recognized); ok {
		thread = &p.refuser
	}
	p.connections[key].add(cost.Seconds(), func() {
		p.received += cost.Seconds()
		p.postOn(thread, func() {
			if m, ok := message.(*wire.Submit); ok {
				p.charge(len(m.Tags), perArrival)
			}
			p.node.Handle(from, message)
		})
	})
}
