package main

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

func init() {
	for _, site := range siteNames {
		siteScenarios["site-"+site+"-is-replaced"] = func(e *episode) { e.replaceSite(site) }
	}
}

// replaceSite follows the runbook for a lost site. Its old nodes then come back on their own disks, and must stop.
func (e *episode) replaceSite(site string) {
	round := e.probes.network.RoundLength
	from, lost := time.Now().Add(-2*round), e.apart.In(site)
	testnet.Kill(lost...)
	e.change(len(lost), func(joined []*node) {
		for _, n := range joined {
			if seat, certifies := strings.CutPrefix(n.Name, "certifier-"); certifies {
				for _, other := range without(e.Nodes("certifier"), joined...) {
					e.MustRun("certifier", "approve", "--seat", seat, "--address", n.Address, other.Dir)
				}
			}
		}
	}, "replace", "--site", site)
	e.apart = e.SetApart(betweenSites)

	retired, _ := filepath.Glob(filepath.Join(e.Folder(), "retired", "*")) // the pattern is valid
	// An old gateway cannot start on this machine, as its successor has its port.
	retired = slices.DeleteFunc(retired, func(dir string) bool { return strings.HasPrefix(filepath.Base(dir), "gateway-") })
	var returned []*testnet.Job
	for _, dir := range retired {
		returned = append(returned, e.Go("node", dir))
	}
	e.Await("the old nodes to stop", func() bool {
		return !slices.ContainsFunc(returned, func(j *testnet.Job) bool { return !j.Done() })
	})
	for i, job := range returned {
		if out := job.Wait(); !strings.Contains(out.Stderr, "its folder is retired") {
			e.Fatalf("%s did not stop as retired: %s", retired[i], out.Stderr)
		}
	}
	time.Sleep(leadsReturn)
	e.siteLosses = append(e.siteLosses, spell{e.step, from, time.Now().Add(-2 * round)})
}
