package cli

import (
	"fmt"
	"os"
	"testing"
)

// restoreOperator puts the operator's folder back to a backup.
func (u *user) restoreOperator(backup string) {
	u.check(os.RemoveAll(u.path("net/operator")))
	u.run(0, "restore net/operator --from %s", backup)
}

func TestASplitThatIsRunAgainFromAnOlderFolderSplitsOnce(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		u.run(0, "backup net/operator --with-keys --out early")
		u.killAt("shown", "split --shard 0")
		u.restoreOperator("early")
		for range 2 {
			u.refused("--at 128", "split --dir net --shard 0")
		}
		u.want(u.run(0, "split --dir net --shard 0 --at 128"), "shard", 1.0)
		if splits := u.rosterIn("net/operator").Splits; len(splits) != 1 {
			t.Fatalf("the splits are %v", splits)
		}
		u.want(u.run(0, "split --dir net --shard 0 --at 64"), "shard", 2.0)
		u.want(u.run(0, "split --dir net --shard 0"), "shard", 3.0)
	})
}

func TestARotationKeepsTheSitesThatARestoredFolderSet(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.writeText("hosts", "127.0.0.2\n127.0.0.3\n127.0.0.4\n127.0.0.5\n")
		u.run(0, "init --dir net --hosts hosts --archive none --round 200ms")
		u.startFourMachines()
		u.run(0, "backup net/operator --with-keys --out early")
		u.restoreOperator("early")
		u.writeText("hosts", "127.0.0.2 site=a\n127.0.0.3 site=b\n127.0.0.4 site=c\n127.0.0.5 site=d\n")
		u.run(0, "sites set --dir net --hosts hosts")
		u.run(0, "operator rotate --dir net")
		if sites := u.rosterIn("net/operator").Sites(); fmt.Sprint(sites) != "[a b c d]" {
			t.Errorf("the sites are %v", sites)
		}
	})
}
