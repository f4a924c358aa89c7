//go:build faults

package cli

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/sys/pidfile"
)

func (u *user) setFault(node, name string) {
	u.Helper()
	n, _ := u.load("net/operator").Roster.Node(node)
	request, err := http.NewRequestWithContext(u.Context(), http.MethodPut, "http://"+n.Admin+"/faults/"+name, strings.NewReader("{}"))
	u.check(err)
	response, err := http.DefaultClient.Do(request)
	u.check(err)
	u.check(response.Body.Close())
	if response.StatusCode >= http.StatusMultipleChoices {
		u.Fatalf("%s answers %s to the control %s", node, response.Status, name)
	}
}

// The round with the false cut has leaves, which no replica can replay, and so none can archive.
func TestAShardIsRecoveredFromTheFurthestCutThatItsLeaderCanSign(t *testing.T) {
	for shard := range uint16(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			u := newUser(t)
			u.up("--shards 2 --archive " + u.path("archive"))
			wantEarlier := u.spendSome(0)
			u.awaitArchive("current")
			replicas := u.load("net/operator").Roster.Replicas(shard)
			for _, n := range replicas {
				u.setFault(n.Name, "slice.far-cut")
			}
			// The seats may prove the spend of that round. Then it is the shard's next one that fails, in no round.
			// That one is refused, or unknown if its time ends first. The gateway may then still send it to the new replicas.
			var logged, refused, unknown []int
			proved := false
			for n := 100; ; n++ {
				if n > 120 {
					t.Fatal("the shard goes on after a false cut")
				}
				source := u.spread(n)
				spend := u.start("spend NET --key owner --source %s --payload %s --timeout 5s", hash(source), hash(1))
				failed := spend.wait() != 0
				here := n%8/4 == int(shard)
				switch {
				case strings.Contains(spend.Stdout.String(), "this request logged nothing"):
					refused = append(refused, source)
				case failed && here && proved:
					unknown = append(unknown, source)
				default:
					logged = append(logged, source)
				}
				proved = proved || here
				if failed {
					break
				}
			}
			for _, n := range replicas {
				if pidfile.Held(u.path("net/" + n.Name + "/pid")) {
					u.halt(n.Name, syscall.SIGTERM)
				}
			}

			u.run(0, "recover --dir net --shard %d", shard)
			if restart, _ := u.load("net/operator").Roster.RestartOf(shard); restart.At.Term < 1<<32 {
				t.Fatalf("the false cut was never certified: the restart is %+v", restart)
			}
			wantEarlier()
			if len(logged) == 0 {
				t.Fatal("the round with the false cut has no spend")
			}
			for _, source := range logged {
				u.want(u.spend(3, source, 2, ""), "payload", hash(1))
			}
			for _, source := range refused {
				u.spend(0, source, 2, "")
			}
			for _, source := range unknown {
				if rival := u.start("spend NET --key owner --source %s --payload %s", hash(source), hash(2)); rival.wait() != 0 {
					u.want(u.spend(3, source, 2, ""), "payload", hash(1))
				}
			}
			u.spendSome(200)
			// Each state now has a leaf. Had a round taken the unknown spend, and the recovery lost it, the rounds would count two.
			u.want(u.run(0, "status NET"), "leaves", 2*8+len(logged)+len(refused)+len(unknown))
		})
	}
}
