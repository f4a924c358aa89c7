package main

import (
	"os"
	"syscall"
	"testing"
)

func TestSplitMoveAndAddAGateway(t *testing.T) {
	u := newUser(t)
	up := u.up("--leaves 2000")
	bound := u.spend(0, 1, 2, "")
	root := u.run(0, "status NET")["root"]
	u.check(os.CopyFS(u.path("backup"), os.DirFS(u.path("net/operator"))))

	// A node that misses a roster gets it from its peers.
	u.check(syscall.Kill(u.pid("certifier-6"), syscall.SIGKILL))
	u.want(u.run(0, "split --dir net --shard 0"), "shard", 1, "first", 128, "last", 255)
	u.start("node net/certifier-6")
	u.eventually("the roster to spread", func() bool { return u.run(0, "roster show --dir net/certifier-6")["version"] == 2.0 })

	// So does an operator's folder that was restored from a backup.
	u.check(os.RemoveAll(u.path("net/operator")))
	u.check(os.Rename(u.path("backup"), u.path("net/operator")))
	u.want(u.run(0, "split --dir net --shard 0 --at 128"), "shard", 1)

	u.run(0, "move --dir net --node aggregator-0-0")
	up.await("aggregator-0-0 was moved")
	url := u.run(0, "gateway add --dir net")["url"].(string)
	u.want(u.run(0, "status NET"), "root", root)
	u.want(u.spend(0, 1, 2, "--gateway "+url), "round", bound["round"])

	u.check(syscall.Kill(u.pid("aggregator-0-1"), syscall.SIGKILL))
	up.await("aggregator-0-1 died")
	u.run(1, "move --dir net --node aggregator-0-2")
	u.want(u.run(0, "bench NET --rate 50 --duration 1s"), "wrong", 0, "unknown", 0, "refused", 0)
}

func TestCertifierIsReplacedOnlyWithFiveApprovals(t *testing.T) {
	u := newUser(t)
	u.up("")
	u.spend(0, 1, 2, "--out old-proof")
	key := u.run(0, "keygen --out newcomer")["public_key"]
	approve := func(seats ...int) {
		for _, seat := range seats {
			u.run(0, "certifier approve --seat 3 --public-key %s net/certifier-%d", key, seat)
		}
	}
	approve(0, 1, 2, 4)
	replace := u.start("certifier replace --dir net --seat 3 --public-key %s", key).await("five of the other")
	for source := range 3 {
		u.spend(0, 10+source, 2, "")
	}
	u.want(u.run(0, "status NET"), "epoch", 0)
	if code := replace.interrupt(); code != exitError {
		t.Fatalf("an interrupted replacement exited with %d", code)
	}
	u.run(1, "certifier replace --dir net --seat 4")

	approve(5)
	u.want(u.run(0, "certifier replace --dir net --seat 3 --public-key %s", key), "epoch", 1)
	u.check(os.Rename(u.path("newcomer"), u.path("net/certifier-3/node.key")))
	u.awaitReady("certifier-3")

	// With two others down, no round is certified without the newcomer.
	u.check(syscall.Kill(u.pid("certifier-0"), syscall.SIGKILL))
	u.check(syscall.Kill(u.pid("certifier-1"), syscall.SIGKILL))
	u.spend(0, 3, 4, "--out new-proof")
	u.run(0, "verify NET old-proof")
	u.run(0, "verify NET new-proof")
}
