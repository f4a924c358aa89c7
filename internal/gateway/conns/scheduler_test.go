package conns

import (
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns/connstest"
)

func TestOtherWorkNeverQueuesBehindAllTheReaders(t *testing.T) {
	const clients = 20_000
	all := newTable(10, NewScheduler())
	all.scheduler.group = 32
	enter := func(int) func() {
		return func() { (&Conn{all: all}).takeTurn(TurnBytes) }
	}
	if most := connstest.Overtakers(t, clients, enter); most > clients/20 {
		t.Errorf("%d ran at once", most)
	}
}

func TestTheSchedulerReportsBothQueues(t *testing.T) {
	const now = time.Hour
	s := &Scheduler{readers: queue{{since: now - 3*time.Second}}}
	s.answers.add(waiter{since: now - 6*time.Second}, now-5*time.Second)
	s.answers.add(waiter{since: now - 7*time.Second}, now)
	if reader, answer, calls := s.Waits(now); reader != 3*time.Second || answer != 5*time.Second || calls != 2 {
		t.Fatalf("a reader has waited %v, and the first of %d calls %v", reader, calls, answer)
	}
}

func TestOnlyAConnectionThatIgnoresRefusalsGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newTable(10, NewScheduler())
		all.scheduler.answers.add(waiter{}, clock.Now()-time.Second)
		for refusals, want := range map[int]bool{1000: false, 3000: true} {
			c := &Conn{all: all, born: clock.Now()}
			for range refusals {
				c.NoteBusy(clock.Now())
				time.Sleep(time.Millisecond)
			}
			began := time.Now()
			c.takeTurn(TurnBytes)
			if waited := time.Since(began); (waited >= maxIdleWait) != want || waited > 2*maxIdleWait {
				t.Errorf("after %d refusals it waited %v", refusals, waited)
			}
		}
	})
}

func TestOnlyAFewHandshakesAreLetInAheadOfTheQueue(t *testing.T) {
	server := &Server{config: Config{AdmitsHandshake: func() bool { return true }}, table: newTable(10, NewScheduler())}
	s := server.table.scheduler
	s.running = true // the cores are taken
	let := 0
	for range 100 * s.group {
		if server.admitsHandshake(nil) {
			let++
		}
	}
	readers, _ := s.next()
	readers.wake()
	if let != handshakeGroups*s.group || !server.admitsHandshake(nil) {
		t.Fatalf("%d were let in at once, or none when the queue moved", let)
	}
}
