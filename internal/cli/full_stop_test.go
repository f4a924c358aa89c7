package cli

import (
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/gossip"
)

func TestChangesAreCheckedWhileNodesWaitAfterAFullStop(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("")
		born := u.run(0, "split --dir net --shard 0")["round"].(float64)
		u.spend(0, 1, 1, "")
		up.interrupt()
		for _, name := range []string{"certifier-0", "certifier-1", "certifier-2", "certifier-3", "aggregator-1-2"} {
			u.start("node net/%s", name)
		}
		operator := u.newForger("net/operator")
		u.eventually("a waiting node to give the round that it has stored", func() bool {
			reply, err := gossip.Call(t.Context(), operator.transport, operator.Roster.Certifiers()[0], &operator.View.Chain)
			return err == nil && reply.Held && float64(reply.Latest.Round.Header.Round) >= born
		})

		for line, complaint := range map[string]string{
			"move --node aggregator-1-0":  "other replicas to be ready",
			"split --shard 0":             "five certifiers must run",
			"grow --shard 1 --replicas 5": "replicas to be ready",
		} {
			change := u.start("%s --dir net --timeout 3s", line)
			if code := change.wait(); code == 0 || u.load("net/operator").Roster.Version != 2 {
				t.Fatalf("%s exited with %d, or changed the roster", line, code)
			}
			if said := change.Stderr.String(); !strings.Contains(said, complaint) {
				t.Errorf("%s says %q", line, said)
			}
		}
	})
}
