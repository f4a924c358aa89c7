package cli

import (
	"net"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/sys/sockets"
)

func TestTwoCertifiersThatKeepTheOldKeyDoNotHoldUpARotation(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		liars := []string{"certifier-5", "certifier-6"}
		for _, name := range liars {
			u.halt(name, syscall.SIGTERM)
			liar := u.newForger("net/" + name)
			listener, err := sockets.Listen(&net.ListenConfig{}, t.Context(), "tcp", liar.Listen)
			u.check(err)
			liar.transport.Listen(listener, transport.Receiver{Deliver: func(roster.Node, any) {}})
		}
		rotation := u.start("operator rotate --dir net --timeout 40s")
		code := rotation.wait()
		if said := rotation.Stdout.String() + rotation.Stderr.String(); code != 0 || !strings.Contains(said, "without "+strings.Join(liars, ", ")) {
			t.Fatalf("rotate exited with %d, and said: %s", code, said)
		}
		u.spend(0, 0, 1, "")
	})
}
