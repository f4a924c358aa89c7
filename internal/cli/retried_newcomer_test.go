package cli

import (
	"fmt"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
)

func TestANewcomerThatWasCalledOffSharesItsPortsWithNobody(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		line := fmt.Sprint("certifier replace --dir net --seat 3 --timeout 2s --public-key ", u.keygen("newcomer"))
		u.halt("certifier-3", syscall.SIGTERM) // so that the newcomer gets its folder at once
		u.wantRefusal("to approve", "%s", line)
		address := u.load("net/certifier-3").Self().Address
		u.run(0, cancelSeat3)
		moved := u.run(0, "move --dir net --node aggregator-0-2")["address"].(string)
		if moved == address {
			t.Errorf("the replica has the newcomer's address, %s", address)
		}

		// An earlier release may have given them away.
		var displaced setup.Displaced
		path := u.path("net/operator/" + setup.DisplacedFile)
		u.check(config.ReadJSON(path, &displaced))
		displaced.Nodes[len(displaced.Nodes)-1].Address = moved
		u.check(config.WriteJSON(path, displaced))
		u.wantRefusal("aggregator-0-2", "%s", line)
		u.want(u.run(0, "roster show --dir net"), "version", 3+stepsOfAMove)
	})
}
