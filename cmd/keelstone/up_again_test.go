package main

import (
	"strings"
	"testing"
)

// As when the nodes of a killed `up` are still stopping.
func TestUpStartsANodeThatWasStillRunningOnceThatHasGone(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net --round 200ms")
	leaving := u.start("node net/gateway-0")
	u.eventually("the gateway to run", func() bool { return u.running() == 1 })
	up := u.start("up --dir net")
	u.eventually("it to be left alone", func() bool { return strings.Contains(up.Stdout.String()+up.Stderr.String(), "left alone") })
	leaving.interrupt()
	u.eventually("it to be started", func() bool { return u.running() == 11 })
	u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
}
