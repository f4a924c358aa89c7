package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

func init() {
	for _, site := range siteNames {
		siteScenarios["site-"+site+"-is-replaced"] = func(e *episode) { e.replaceSite(site) }
		siteScenarios["site-"+site+"-is-replaced-alive"] = func(e *episode) { e.replaceLivingSite(site) }
	}
}

// replaceSite follows the runbook for a lost site. Its old nodes then come back on their own disks, and must stop.
func (e *episode) replaceSite(site string) {
	round := e.probes.network.RoundLength
	from, lost := time.Now().Add(-2*round), e.apart.In(site)
	testnet.Kill(lost...)
	e.replaceNodes(site, lost)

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

func (e *episode) replaceNodes(site string, lost []*node) {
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
}

// replaceLivingSite replaces a site whose certifiers are only frozen. They wake beside their
// successors, with the same keys and all their memory, and must stop.
func (e *episode) replaceLivingSite(site string) {
	lost := e.apart.In(site)
	var old []*testnet.Job
	for _, n := range lost {
		if !strings.HasPrefix(n.Name, "certifier-") {
			continue
		}
		// On one machine the successor gets the same path, so the old instance first moves to its own.
		aside, err := os.MkdirTemp(e.Dir, "aside")
		e.must(err)
		aside = filepath.Join(aside, n.Name)
		n.Stop()
		e.must(os.Rename(n.Dir, aside))
		e.must(os.CopyFS(n.Dir, os.DirFS(aside)))
		old = append(old, e.Go("node", aside))
	}
	time.Sleep(watchTime)
	e.progress()
	for _, job := range old {
		job.Signal(syscall.SIGSTOP)
	}
	testnet.Kill(lost...)
	e.replaceNodes(site, lost)
	e.heal()
	for _, job := range old {
		job.Signal(syscall.SIGCONT)
	}
	for _, job := range old {
		e.Await("an old certifier to stop", job.Done)
		if out := job.Wait(); !strings.Contains(out.Stderr, "retired") {
			e.Fatalf("an old certifier did not stop as retired: %s", out.Stderr)
		}
	}
}
