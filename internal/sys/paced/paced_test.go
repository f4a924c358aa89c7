package paced

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

// connect returns the two ends of a TCP connection. Neither is paced yet.
func connect(t *testing.T) (near, far *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	near, far = New(accepted), New(dialled)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func pace(t *testing.T, c *Conn) {
	c.Pace()
	if runtime.GOOS == "linux" && c.paced.Load() == nil {
		t.Fatal("it is not paced")
	}
}

// The standard library's own connections pass this suite.
func TestBehavesAsAConnection(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, far := connect(t)
		pace(t, near)
		pace(t, far)
		return near, far, func() { near.Close(); far.Close() }, nil
	})
}

// within fails the test if a wake-up is lost. A deadline would hide that, as it is news itself.
func within(t *testing.T, c *Conn) {
	watchdog := time.AfterFunc(time.Minute, func() { c.Close() })
	t.Cleanup(func() { watchdog.Stop() })
}

// Last bytes and the end that follows them can make a single event.
func TestTheEndFollowsAShortRead(t *testing.T) {
	for i := range 50 {
		near, far := connect(t)
		within(t, near)
		if i%2 == 0 {
			pace(t, near)
		}
		_, _ = far.Write([]byte("bye"))
		far.Close()
		pace(t, near)
		time.Sleep(time.Duration(i%3) * interval)
		if got, err := io.ReadAll(near); string(got) != "bye" || err != nil {
			t.Fatalf("read %q, %v", got, err)
		}
	}
}

// The pauses fall on both sides of the moment when the poller goes to sleep.
func TestNoMessageIsMissedAfterAPause(t *testing.T) {
	near, far := connect(t)
	within(t, near)
	pace(t, near)
	for i := range 200 {
		time.AfterFunc(time.Duration(i)*interval/64, func() { _, _ = far.Write([]byte{byte(i)}) })
		got := make([]byte, 8)
		if n, err := near.Read(got); n != 1 || got[0] != byte(i) {
			t.Fatalf("message %d: read %v, %v", i, got[:n], err)
		}
	}
}

func TestAWriteWaitsForItsReader(t *testing.T) {
	near, far := connect(t)
	within(t, near)
	pace(t, near)
	const size = 32 << 20 // more than the kernel will hold
	go func() {
		_, _ = near.Write(make([]byte, size))
		near.Close()
	}()
	if n, err := io.Copy(io.Discard, far); n != size || err != nil {
		t.Fatalf("read %d bytes, %v", n, err)
	}
}

func TestPacingDoesNotReopen(t *testing.T) {
	near, _ := connect(t)
	near.Close()
	near.Pace()
	if _, err := near.Write([]byte{1}); !errors.Is(err, net.ErrClosed) {
		t.Fatal(err)
	}
}
