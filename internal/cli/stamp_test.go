package cli

import (
	"os"
	"os/exec"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
)

// The folders of the first three releases have no stamp to copy.
func TestAnOldCopyThatLeavesTheStampInPlaceSpendsNothingAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newOutrun(t, false, "")
		seats := n.names("certifier-*")
		n.goBack(true, seats...)
		for _, name := range seats {
			n.check(os.Remove(n.path("snapshot/" + name + "/data/stamp")))
			n.check(exec.Command("cp", "-a", n.path("snapshot/"+name), n.path("net")).Run())
		}
		n.start("up --dir net")
		n.wantNotSpentAgain()
		n.awaitReason("certifier-0", "is a copy")
		if config.Exists(n.path("net/certifier-0/data/stamp")) {
			t.Error("the copy would pass for intact at a restart, once a peer has shown it a later round")
		}
	})
}
