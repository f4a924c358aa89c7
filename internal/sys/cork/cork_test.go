package cork

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// recorder keeps each write that reaches it.
type recorder struct {
	net.Conn
	writes chan string
}

func (r recorder) Write(b []byte) (int, error) {
	r.writes <- string(b)
	return len(b), nil
}

func TestWritesAreJoinedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		r := recorder{near, make(chan string, 16)}
		c, large := New(r), string(bytes.Repeat([]byte("x"), maxHeld+1))
		write := func(texts ...string) {
			for _, text := range texts {
				if _, err := io.WriteString(c, text); err != nil {
					t.Fatal(err)
				}
			}
		}
		want := func(when string, writes ...string) {
			t.Helper()
			synctest.Wait()
			var got []string
			for len(r.writes) > 0 {
				got = append(got, <-r.writes)
			}
			if !slices.Equal(got, writes) {
				t.Fatalf("%s: got %.20q, want %.20q", when, got, writes)
			}
		}
		write("one", "two")
		want("before it is corked", "one", "two")
		c.Cork()
		write("headers ", "body")
		want("at once")
		time.Sleep(hold)
		want("after the hold", "headers body")
		write("small", large)
		want("with no room", "small", large)
		c.Expect(len("a late body"))
		write("headers ")
		time.Sleep(expectedHold - hold)
		want("while more is expected")
		write("a late body")
		want("once that has come", "headers a late body")
		write("the next answer")
		want("with nothing expected")
		time.Sleep(hold)
		want("after the usual hold", "the next answer")
		c.Expect(100)
		write("too little")
		time.Sleep(expectedHold)
		want("when the rest never comes", "too little")
		write("goodbye")
		c.Close()
		want("closed", "goodbye")
	})
}

func TestAFailedWriteEndsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		c := New(near)
		c.Cork()
		_ = c.SetWriteDeadline(time.Now().Add(time.Second))
		if _, err := c.Write([]byte("unread")); err != nil {
			t.Fatal(err)
		}
		_, readErr := c.Read(make([]byte, 1))
		if _, writeErr := c.Write([]byte("more")); readErr == nil || writeErr == nil {
			t.Fatalf("a read gave %v, and a write %v", readErr, writeErr)
		}
	})
}

func TestCloseDoesNotWaitForAPeerThatStoppedReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		c, began := New(near), time.Now()
		c.Cork()
		_, _ = c.Write([]byte("unread"))
		c.Close()
		if time.Since(began) != closeWait {
			t.Fatalf("closing took %v", time.Since(began))
		}
	})
}
