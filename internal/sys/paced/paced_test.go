package paced

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

// connect returns the two ends of a TCP connection. Neither is paced yet.
func connect(t *testing.T) (near, far *Conn) { return connectIn(t, &plain) }

var plain Group

func connectIn(t *testing.T, g *Group) (near, far *Conn) {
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
	near, far = g.New(accepted), g.New(dialled)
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
	writeMoreThanFits(t, near, far)
}

func writeMoreThanFits(t *testing.T, near, far *Conn) {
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

// serveAll returns what a served connection reads up to its first lasting error.
func serveAll(c *Conn, through io.Reader) (got []byte, err error) {
	err = c.Serve(func(bool) error {
		piece := make([]byte, 100)
		n, err := through.Read(piece)
		got = append(got, piece[:n]...)
		return err
	})
	return got, err
}

// trickle pauses within each write, so that the other end runs dry in the middle of a TLS record.
type trickle struct{ net.Conn }

func (c trickle) Write(p []byte) (int, error) {
	first, _ := c.Conn.Write(p[:len(p)/3])
	time.Sleep(2 * interval)
	rest, err := c.Conn.Write(p[first:])
	return first + rest, err
}

func TestTLSCanBeServed(t *testing.T) {
	keys := httptest.NewTLSServer(nil)
	defer keys.Close()
	near, far := connect(t)
	within(t, near)
	sent := bytes.Repeat([]byte("0123456789"), 500)
	go func() {
		client := tls.Client(trickle{far}, &tls.Config{InsecureSkipVerify: true})
		defer client.Close()
		for record := range slices.Chunk(sent, 333) {
			_, _ = client.Write(record)
		}
	}()
	server := tls.Server(near, keys.TLS)
	if err := server.Handshake(); err != nil {
		t.Fatal(err)
	}
	pace(t, near)
	if got, err := serveAll(near, server); !bytes.Equal(got, sent) || !errors.Is(err, io.EOF) {
		t.Fatalf("read %d bytes of %d, %v", len(got), len(sent), err)
	}
}

func TestServingEnds(t *testing.T) {
	for want, end := range map[error]func(near, far *Conn){
		io.EOF:                 func(_, far *Conn) { far.Close() },
		net.ErrClosed:          func(near, _ *Conn) { near.Close() },
		os.ErrDeadlineExceeded: func(near, _ *Conn) { _ = near.SetDeadline(time.Now()) },
	} {
		for i := range 20 {
			near, far := connect(t)
			pace(t, near)
			time.AfterFunc(time.Duration(i)*interval/10, func() { end(near, far) })
			if _, err := serveAll(near, near); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
	}
}

func TestWritesGoOnWhileReadsAreUnwanted(t *testing.T) {
	near, far := connectIn(t, &Group{Unwanted: func() time.Duration { return time.Hour }})
	writeMoreThanFits(t, near, far)
}
