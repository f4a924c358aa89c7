package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// overtakers starts a crowd on one core, and returns the most of it that ran
// between two turns of a goroutine that only yields, as a shard's link does.
func overtakers(t *testing.T, crowd int, enter func(i int) (wait func())) int64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ran atomic.Int64
	var all sync.WaitGroup
	start := make(chan struct{})
	for i := range crowd {
		all.Go(func() {
			<-start
			enter(i)()
			ran.Add(1)
		})
	}
	close(start)
	var most int64
	for before := int64(0); before < int64(crowd) && t.Context().Err() == nil; runtime.Gosched() {
		now := ran.Load()
		most, before = max(most, now-before), now
	}
	all.Wait()
	return most
}

func TestOtherWorkNeverQueuesBehindAllTheClients(t *testing.T) {
	const crowd = 20_000
	all := newConnections(10)
	all.usher.group = 32
	for name, enter := range map[string]func(int) func(){
		"readers": func(int) func() {
			return func() { (&connection{all: all}).takeTurn(turnBytes) }
		},
		"a round's answers": func(int) func() {
			c := &call{from: new(access.Caller), usher: all.usher, replies: make(chan dispatch.Reply, 1)}
			c.Deliver(0, dispatch.Reply{Outcome: pb.Outcome_OUTCOME_CERTIFIED, Accepted: dispatch.Acceptance{Deadline: 1}}, clock(), 0)
			return func() { <-c.replies }
		},
	} {
		if most := overtakers(t, crowd, enter); most > crowd/20 {
			t.Errorf("%s: %d ran at once", name, most)
		}
	}
}

func TestOnlyAConnectionThatIgnoresRefusalsGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newConnections(10)
		all.usher.answers = line{{since: clock() - time.Second}}
		for refusals, want := range map[int]bool{1000: false, 3000: true} {
			c := &connection{all: all, born: clock()}
			for range refusals {
				c.noteBusy(clock())
				time.Sleep(time.Millisecond)
			}
			began := time.Now()
			c.takeTurn(turnBytes)
			if waited := time.Since(began); (waited >= maxGiveWay) != want || waited > 2*maxGiveWay {
				t.Errorf("after %d refusals it waited %v", refusals, waited)
			}
		}
	})
}

func TestOnlyAFewHandshakesAreLetInAheadOfTheLine(t *testing.T) {
	g := &Gateway{intake: newIntake(time.Second), connections: newConnections(10)}
	u := g.connections.usher
	u.running = true // the cores are taken
	let := 0
	for range 100 * u.group {
		if g.shakesHands() {
			let++
		}
	}
	readers, _ := u.next()
	readers.wake()
	if let != newcomerGroups*u.group || !g.shakesHands() {
		t.Fatalf("%d were let in at once, or none when the line moved", let)
	}
}
