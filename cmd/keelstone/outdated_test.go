package main

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
)

func TestASequencerThatMissedARotationHoldsUpNoSplit(t *testing.T) {
	const late = "aggregator-0-0" // which leads whenever it can
	u := newUser(t)
	u.up("--shards 2")
	u.halt(late, syscall.SIGTERM)
	u.run(0, "backup net/%s --with-keys --out early", late)
	u.run(0, "operator rotate --dir net")
	u.run(0, "restore late/%s --from early", late)
	u.start("node late/%s", late)
	u.eventually("it to lead", func() bool { return u.node(late)["leader"] == true })

	u.run(0, "split --dir net --shard 1")
	u.eventually("it to say why it is not ready", func() bool {
		n := u.node(late)
		detail, _ := n["detail"].(string)
		return n["ready"] == false && n["leader"] == false && strings.Contains(detail, "cannot take roster version 3")
	})
	u.copyFile("net/operator/"+config.TrustFile, "late/"+late+"/"+config.TrustFile)
	u.awaitReady(late)
}

func TestANodeThatRanThroughARotationTakesNoRosterFromTheOldKey(t *testing.T) {
	const deaf = "aggregator-0-2"
	u := newUser(t)
	u.up("")
	u.steal()
	u.halt(deaf, syscall.SIGTERM)
	u.run(0, "backup net/%s --with-keys --out early", deaf)
	u.run(0, "restore far/%s --from early", deaf)
	u.start("node far/%s", deaf)
	u.awaitReady(deaf)
	u.want(u.run(0, "operator rotate --dir net --force"), "missing", []string{deaf})
	u.run(0, "archive set --dir net --archive %s", u.path("moved"))
	u.eventually("it to find that it is behind", func() bool { return u.node(deaf)["ready"] == false })

	thief := u.newForger("thief/operator")
	forged := thief.Roster.Next()
	forged.Archive = u.path("loot")
	if thief.publish(forged) != 1 || u.load("far/"+deaf).Roster.Version != 1 {
		t.Fatal("it did not hear the thief, or it took the thief's roster")
	}
}

func TestAForcedRotationDoesWithoutALostFolder(t *testing.T) {
	const lost = "aggregator-0-2"
	u := newUser(t)
	u.up("")
	u.steal()
	u.halt(lost, syscall.SIGKILL)
	u.check(os.RemoveAll(u.path("net/" + lost)))
	u.asThief("move --node "+lost, lost)

	u.want(u.run(0, "operator rotate --dir net --force --timeout 60s"), "missing", []string{lost})
	u.run(0, "move --dir net --node %s", lost)
	u.wantReclaimed("net")
}

func TestAReplacementIsCalledOffAfterARotation(t *testing.T) {
	u := newUser(t)
	u.up("")
	u.beginReplacement()
	u.run(0, "operator rotate --dir net")
	u.run(0, cancelSeat3)
	u.awaitReady("certifier-3")
}
