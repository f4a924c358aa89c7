package monitor

import (
	"errors"
	"flag"
	"testing"
	"testing/synctest"

	"keelstone.example/keelstone/test/puppet"
)

var open = flag.Bool("open", false, "also run the tests of the README's known issues, which are expected to fail")

// Four of the other side's signers still sit. No honest one signs a round that can be abandoned, so that is a true fork.
func TestOpenAForkInAFinishedEpochRaisesTheAlarm(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	synctest.Test(t, func(t *testing.T) {
		truth, fork := puppet.NewHistory("bob").Wait(3).Replace(1), puppet.NewHistory("eve").Wait(20)
		last, err := followHeaders(t, truth.Network, puppet.New(fork), puppet.New(truth))
		if _, ok := errors.AsType[*ForkError](err); !ok {
			t.Errorf("it ended at round %d with no alarm: %v", last.Round, err)
		}
	})
}
