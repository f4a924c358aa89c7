package main

import (
	"encoding/json"
	"fmt"
	"time"
)

const (
	// maxLostShare of the spends that were due during a sickness may be refused or stay unknown.
	maxLostShare = 0.001
	// A narrow link carries this much for each spend of one shard. A leader sends over 1,000 to the certifiers alone.
	narrowBytesPerSpend = 400
	// A starved process runs for one tenth of each period.
	starvedPeriod = 300 * time.Millisecond
	maxFlap       = 3 * time.Second
)

// sickScenarios are the theme --sick. In each, one machine or two certifiers are
// slow beside healthy peers, which must cost nobody their spend.
var sickScenarios = map[string]scenario{}

// A sickness afflicts nodes for a time, and leaves them well.
type sickness func(e *episode, nodes []*node, lasting time.Duration)

var sicknesses = map[string]sickness{
	"disk": func(_ *episode, nodes []*node, lasting time.Duration) {
		holdControl(nodes, "disk.slow", 1800*time.Millisecond, lasting)
	},
	"far-link": func(_ *episode, nodes []*node, lasting time.Duration) {
		holdControl(nodes, "link.slow", 600*time.Millisecond, lasting)
	},
	"narrow-link": func(e *episode, nodes []*node, lasting time.Duration) {
		bytesPerSecond := narrowBytesPerSpend * e.rate / float64(e.Shards())
		holdControl(nodes, "link.narrow", time.Duration(float64(time.Second)*(1<<20)/bytesPerSecond), lasting)
	},
	"processor": starve,
}

func init() {
	roles := map[string]func(*episode) []*node{
		"sequencer":  func(e *episode) []*node { return []*node{e.Sequencer()} },
		"leader":     func(e *episode) []*node { return []*node{e.Leader(e.Shards() - 1)} },
		"follower":   targets["follower"],
		"gateway":    targets["gateway"],
		"certifiers": targets["certifiers"],
	}
	for name, sick := range sicknesses {
		for role, pick := range roles {
			if name == "disk" && role == "gateway" {
				continue // no spend touches a gateway's disk
			}
			steady := sick
			if name == "disk" || name == "far-link" {
				steady = unfitToLead(sick)
			}
			sickScenarios["sick-"+name+"-"+role] = func(e *episode) { e.sicken(pick(e), steady) }
			sickScenarios["flapping-"+name+"-"+role] = func(e *episode) { e.sicken(pick(e), flapping(sick)) }
		}
	}
}

func holdControl(nodes []*node, control string, duration, lasting time.Duration) {
	set(nodes, control, fault{Duration: duration.String()})
	time.Sleep(lasting)
	for _, n := range nodes {
		n.Clear(control)
	}
}

func starve(_ *episode, nodes []*node, lasting time.Duration) {
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(starvedPeriod / 10) {
		for _, n := range nodes {
			n.Pause()
		}
		time.Sleep(starvedPeriod * 9 / 10)
		for _, n := range nodes {
			n.Resume()
		}
	}
}

// unfitToLead is for a sickness that makes every spend late, even if it loses none.
// No replica may still lead after it.
func unfitToLead(sick sickness) sickness {
	return func(e *episode, nodes []*node, lasting time.Duration) {
		sick(e, nodes, lasting)
		for _, n := range nodes {
			if n.Leads() {
				e.Fatalf("%s still leads after %v of sickness, beside healthy followers", n.Name, lasting)
			}
		}
	}
}

// flapping makes a sickness come and go, which tempts a network to trust the machine again.
func flapping(sick sickness) sickness {
	return func(e *episode, nodes []*node, lasting time.Duration) {
		for end := time.Now().Add(lasting); time.Now().Before(end); e.linger(maxFlap) {
			sick(e, nodes, time.Duration(e.rng.Int64N(int64(maxFlap))))
		}
	}
}

// spell is the time for which a scenario kept nodes sick.
type spell struct {
	scenario string
	from, to time.Time
}

// sicken lasts until a spend that was accepted after it began has passed its deadline.
func (e *episode) sicken(nodes []*node, sick sickness) {
	e.logf("%s", names(nodes))
	from := time.Now()
	sick(e, nodes, 2*deadlineRounds*e.probes.network.RoundLength+e.dwell)
	e.spells = append(e.spells, spell{e.step, from, time.Now()})
}

// checkSpells judges each spell by the spends that were due in it. checkExpiries covers the rest.
func (e *episode) checkSpells(benchReport string) {
	var load struct {
		Start   time.Time
		Seconds []struct{ Offered, Refused, Unknown float64 }
	}
	e.must(json.Unmarshal([]byte(e.MustRun("bench", "merge", "--json", benchReport).Stdout), &load))
	failures := ""
	for _, s := range e.spells {
		var offered, refused, unknown float64
		for i, second := range load.Seconds {
			began := load.Start.Add(time.Duration(i) * time.Second)
			if began.Before(s.to) && began.Add(time.Second).After(s.from) {
				offered, refused, unknown = offered+second.Offered, refused+second.Refused, unknown+second.Unknown
			}
		}
		verdict := fmt.Sprintf("in %s, %.0f of %.0f spends were refused and %.0f stayed unknown", s.scenario, refused, offered, unknown)
		e.logf("%s", verdict)
		if offered == 0 || refused+unknown > maxLostShare*offered {
			failures += "\n  " + verdict
		}
	}
	if failures != "" {
		e.Fatalf("a sick machine cost spends, though its peers were healthy:%s", failures)
	}
}
