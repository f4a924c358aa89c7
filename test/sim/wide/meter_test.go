package wide

import (
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/sigrule"
)

// What a real loop pays where the simulation does not.
const (
	toVerify  = 50 * time.Microsecond // it remembers signatures that another node has checked
	toEnqueue = time.Microsecond      // a message, once encoded, or a callback
)

// cost is what one node's loop has done.
type cost struct {
	busy                     time.Duration
	messages, bytes          int // sent
	allocated, verifications int
}

// meter is a node's loop, and counts what runs on it. Jobs do not.
type meter struct {
	loop.Loop
	network *network
	handler loop.Handler
	cost
}

var running *meter

func init() {
	verify := sigrule.Verify
	sigrule.Verify = func(key [32]byte, message []byte, signature [64]byte) (valid bool) {
		if running != nil {
			running.verifications++
		}
		inPlaceOf(toVerify, func() { valid = verify(key, message, signature) })
		return valid
	}
	// The tables of keys that sign often belong to the process, so they would hide a share of each node's checks that varies by chance.
	sigcheck.CheckRegulars = func(signed []sigcheck.Signed, valid []bool, _ func([]sigcheck.Signed, []bool)) {
		for i, s := range signed {
			valid[i] = s.Key.Verify(s.Message, s.Signature)
		}
	}
}

var heapAllocs = []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}

// measure says what f takes. The runtime counts small objects a span at a time, so only a sum of many is near the truth.
func measure(f func()) (took time.Duration, allocated int) {
	metrics.Read(heapAllocs)
	before, began := heapAllocs[0].Value.Uint64(), time.Now()
	f()
	took = time.Since(began)
	metrics.Read(heapAllocs)
	return took, int(heapAllocs[0].Value.Uint64() - before)
}

// countingSteadily runs f on one thread, with no collection. A collection counts every thread's
// open spans at once, and would charge them all to whichever node was running.
func countingSteadily(f func()) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	f()
}

// inPlaceOf runs the simulation's stand-in for something, and charges the loop for the real thing.
func inPlaceOf(charge time.Duration, standIn func()) {
	if running == nil {
		standIn()
		return
	}
	took, allocated := measure(standIn)
	running.busy += charge - took
	running.allocated -= allocated
}

func (m *meter) onLoop(f func()) func() {
	if f == nil {
		return nil
	}
	return func() {
		running = m
		took, allocated := measure(f)
		running = nil
		m.busy += took + toEnqueue
		m.allocated += allocated
	}
}

func (m *meter) Handle(from roster.Node, message any) {
	m.onLoop(func() { m.handler.Handle(from, message) })()
}
func (m *meter) After(d time.Duration, f func()) { m.Loop.After(d, m.onLoop(f)) }
func (m *meter) Go(work, done func())            { m.Loop.Go(work, m.onLoop(done)) }

func (m *meter) Send(to string, message any) {
	head, bulk, err := wire.Encode(message) // as the transport does, on its caller's thread
	if err != nil {
		m.Fail(fmt.Errorf("send to %s: %w", to, err))
	}
	inPlaceOf(toEnqueue, func() {
		m.messages++
		m.bytes += len(head) + len(bulk)
		kind := m.network.kinds[reflect.TypeOf(message)]
		m.network.kinds[reflect.TypeOf(message)] = cost{messages: kind.messages + 1, bytes: kind.bytes + len(head) + len(bulk)}
		m.Loop.Send(to, message)
	})
}
