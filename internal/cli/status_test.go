package cli

import (
	"syscall"
	"testing"
)

func TestStatusShowsVersionsAndCanRequireReadyNodes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1")
		u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
		version := u.run(0, "version")["version"]
		for _, name := range []string{"certifier-6", "aggregator-0-0", "gateway-0"} {
			u.want(u.node(name), "version", version)
		}
		u.halt("certifier-6", syscall.SIGTERM)
		u.eventually("its loss to show", func() bool { return u.node("certifier-6")["up"] == false })
		u.want(u.node("certifier-6"), "version", nil)
		u.want(u.run(exitNotReady, "status NET --require all"), "paused", false)
		u.run(exitNotReady, "status NET --require gateway-0,certifier-6")
		u.run(0, "status NET --require gateway-0,certifier-5")
		u.run(exitUsage, "status NET --require certifier-7")
	})
}
