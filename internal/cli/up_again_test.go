package cli

import (
	"strings"
	"testing"
	"time"
)

// As when the nodes of a killed `up` are still stopping.
func TestUpStartsANodeThatWasStillRunningOnceThatHasGone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms")
		leaving := u.start("node net/gateway-0")
		u.eventually("the gateway to run", func() bool { return u.running() == 1 })
		up := u.start("up --dir net")
		u.eventually("it to be left alone", func() bool { return strings.Contains(up.Stdout.String()+up.Stderr.String(), "left alone") })
		leaving.interrupt()
		u.eventually("it to be started", func() bool { return u.running() == 11 })
		u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
	})
}

type stuckWriter struct{ until <-chan struct{} }

func (w stuckWriter) Write(p []byte) (int, error) {
	<-w.until
	return len(p), nil
}

func TestANodeThatFailsExitsThoughNobodyReadsItsOutput(t *testing.T) {
	t.Parallel()
	unread, exited := stuckWriter{t.Context().Done()}, make(chan int, 1)
	go func() { exited <- run(t.Context(), []string{"node", t.TempDir(), "--json"}, unread, unread) }()
	select {
	case code := <-exited:
		if code != exitError {
			t.Errorf("it exited with %d", code)
		}
	case <-time.After(time.Minute):
		t.Error("it does not exit")
	}
}
