package e2e

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

var everySite = flag.Bool("every-site", false, "lose each of four sites in every way, for longer than a spend's deadline")

// The fault harness does the same on real processes, and package load at the peak.
func TestFourSitesOutlastTheLossOfOne(t *testing.T) {
	// Site a has two seats, a gateway, a shard's leader and the sequencer. Its being cut off asks the most of gateways and clients.
	sites, losses, lasting := []string{"a"}, []string{"is-cut-off"}, 6*time.Second
	if *everySite {
		sites, losses, lasting = append(sites, "b", "c", "d"), append(losses, "crashes", "goes-silent", "turns-slow"), 12*time.Second
	}
	for _, site := range sites {
		for _, loss := range losses {
			t.Run(site+"-"+loss, func(t *testing.T) {
				simulate(t, func(t *testing.T) { loseSite(t, site, loss, lasting) })
			})
		}
	}
}

func loseSite(t *testing.T, site, loss string, lasting time.Duration) {
	const before, afterwards = 2 * time.Second, 3 * time.Second
	n := start(t, "--sites", "a,b,c,d", "--shards", "3")
	sites, history := n.SetApart(30*time.Millisecond), n.Path("history.jsonl")
	from := time.Now()
	bench := n.Go("bench", "--network", n.File(), "--rate", "100", "--duration", fmt.Sprint(before+lasting+afterwards),
		"--connections", "8", "--call-share", "0.2", "--seed", "1", "--history", history, "--json")
	time.Sleep(before)
	testnet.SiteLosses[loss](sites, site, lasting)
	n.parse(exitDone, bench.Wait()).is("wrong", 0, "expired", 0)
	n.AwaitReady(n.Nodes("")...)
	n.checkAll(history)
	verdict, met := n.ReadWaits(history).Judge(from, time.Now())
	t.Log(verdict)
	if !met {
		t.Error("every spend must be answered, and 99.9% within 3 s")
	}
}
