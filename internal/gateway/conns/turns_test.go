package conns

import (
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/clock"
)

func TestAWebSocketHasLongerTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Scheduler{running: true} // which gives out no turn
		c, reads := &Conn{all: newTable(10, s), born: clock.Now(), turnBegan: clock.Now(), wokenAt: 1}, 0
		go func() {
			for ; reads < 20; reads++ {
				c.takeTurn(TurnBytes)
			}
		}()
		synctest.Wait()
		if reads != 15 {
			t.Errorf("its turn ended in read %d", reads+1)
		}
		s.readers.wake()
	})
}

func TestAConnectionIsBehindUntilItHasBeenReadToItsEnd(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux paces connections")
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	accepted, err := clientListener{listener, newTable(10, NewScheduler())}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	c, calls := accepted.(*Conn), 0
	expect := func(when string, behind bool) {
		if unread := c.Unread(clock.Now() + time.Second); (unread >= time.Second) != behind {
			t.Errorf("%s, it is %v behind", when, unread)
		}
	}
	c.Pace()
	_ = c.Serve(func() error { // it ends as it is told to
		if calls++; calls > 1 {
			expect("once it has been empty", false)
			return io.EOF
		}
		c.takeTurn(servedTurnBytes)
		expect("after one turn", false)
		c.takeTurn(1)
		expect("in its second turn", true)
		_, nothingYet := c.Read(make([]byte, 1))
		client.Close()
		return nothingYet
	})
	if calls != 2 {
		t.Fatalf("it was read %d times", calls)
	}
}

func TestAConnectionGivesWayOnlyIfMostOfItsCallsAreRefused(t *testing.T) {
	for refusedOfFour, want := range map[int]bool{1: false, 3: true} {
		c, caller, now := new(Conn), new(access.Caller), clock.Instant(0)
		c.used.Store(true)
		c.owner.Store(caller)
		for call := range 5000 {
			now += time.Millisecond
			if c.BeginCall(caller); call%4 < refusedOfFour {
				c.NoteBusy(now)
			}
		}
		if c.ignoresRefusals(now) != want {
			t.Errorf("with %d calls of four refused, giving way is %v", refusedOfFour, !want)
		}
	}
}
