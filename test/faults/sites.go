package main

import (
	"time"

	"keelstone.example/keelstone/test/testnet"
)

const (
	betweenSites = 30 * time.Millisecond
	// leadsReturn is how long after a site's return its replicas may take the lead back.
	leadsReturn = 35 * time.Second
)

var siteNames = []string{"a", "b", "c", "d"}

// siteScenarios are the theme --sites. In each, one of four sites fails for longer than a spend's deadline, and returns.
var siteScenarios = map[string]scenario{}

func init() {
	for name, lose := range testnet.SiteLosses {
		for _, site := range siteNames {
			siteScenarios["site-"+site+"-"+name] = func(e *episode) {
				round := e.probes.network.RoundLength
				from := time.Now().Add(-2 * round) // spends that are under way count too
				lose(e.apart, site, (deadlineRounds+2)*round+e.dwell)
				time.Sleep(leadsReturn)
				e.siteLosses = append(e.siteLosses, spell{e.step, from, time.Now().Add(-2 * round)})
			}
		}
	}
}

// checkSiteLosses judges each by the spends that were due in it.
func (e *episode) checkSiteLosses(history string) {
	waits, failures := e.ReadWaits(history), ""
	for _, s := range e.siteLosses {
		verdict, met := waits.Judge(s.from, s.to)
		e.logf("in %s, %s", s.scenario, verdict)
		if !met {
			failures += "\n  in " + s.scenario + ", " + verdict
		}
	}
	if failures != "" {
		e.Fatalf("through the loss of a site, every spend must be answered, and 99.9%% within 3 s:%s", failures)
	}
}
