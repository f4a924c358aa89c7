package main

import (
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
