package testnet

import (
	"encoding/json"
	"slices"
	"time"

	"keelstone.example/keelstone/test/simhost"
)

// slowBy is how late all that a slow site sends arrives.
const slowBy = 600 * time.Millisecond

// Sites is a network that was made with `init --sites`, with a distance between those.
type Sites struct {
	network *Network
	oneWay  time.Duration
	of      map[string]string // each node's site. A client has none
}

// SetApart puts a round trip between any two sites.
func (n *Network) SetApart(roundTrip time.Duration) *Sites {
	var roster struct{ Nodes []struct{ Name, Site string } }
	if err := json.Unmarshal([]byte(n.MustRun("roster", "show", "--dir", n.Folder(), "--json").Stdout), &roster); err != nil {
		n.T.Fatalf("%v", err)
	}
	s := &Sites{n, roundTrip / 2, map[string]string{}}
	for _, node := range roster.Nodes {
		s.of[node.Name] = node.Site
	}
	s.restore(n.Nodes(""))
	return s
}

// Of returns a node's site.
func (s *Sites) Of(n *Node) string { return s.of[n.Name] }

// In lists a site's nodes.
func (s *Sites) In(site string) []*Node {
	return slices.DeleteFunc(s.network.Nodes(""), func(n *Node) bool { return s.Of(n) != site })
}

func (s *Sites) usualDelay(from, to string) time.Duration {
	if a, b := s.of[from], s.of[to]; a != b && a != "" && b != "" {
		return s.oneWay
	}
	return 0
}

// restore leaves nodes with the distance between sites, and no other trouble on their links.
func (s *Sites) restore(nodes []*Node) {
	if simhost.Active() {
		simhost.SetDelays(s.usualDelay)
		return
	}
	for _, n := range nodes {
		for name := range n.Faults() {
			if name != "site.far" {
				n.Clear(name)
			}
		}
		n.Set("site.far", Fault{Duration: s.oneWay.String()})
	}
}

// SiteLosses are the ways in which a site fails. Each lasts for a time, and then brings the site back.
var SiteLosses = map[string]func(s *Sites, site string, lasting time.Duration){
	"crashes":     (*Sites).crash,
	"freezes":     (*Sites).freeze, // only on real processes
	"goes-silent": func(s *Sites, site string, lasting time.Duration) { s.cut(site, true, lasting) },
	"is-cut-off":  func(s *Sites, site string, lasting time.Duration) { s.cut(site, false, lasting) },
	"turns-slow":  (*Sites).slow,
}

func (s *Sites) crash(site string, lasting time.Duration) {
	nodes := s.In(site)
	Kill(nodes...)
	time.Sleep(lasting)
	for _, n := range nodes {
		n.Start()
	}
	s.restore(nodes)
}

func (s *Sites) freeze(site string, lasting time.Duration) {
	for _, n := range s.In(site) {
		n.Pause()
		defer n.Resume()
	}
	time.Sleep(lasting)
}

// cut parts a site from the others, and perhaps from its clients. Its nodes still reach one another.
func (s *Sites) cut(site string, fromClients bool, lasting time.Duration) {
	controls := map[string]Fault{"site.cut": {}}
	if fromClients {
		controls["clients.cut"] = Fault{}
	}
	mended := time.Now().Add(lasting)
	s.afflict(site, lasting, controls, func(from, to string) time.Duration {
		if crosses := (from == site) != (to == site); crosses && (fromClients || from != "" && to != "") {
			return max(0, time.Until(mended))
		}
		return 0
	})
}

func (s *Sites) slow(site string, lasting time.Duration) {
	s.afflict(site, lasting, map[string]Fault{"site.far": {Duration: (s.oneWay + slowBy).String()}}, func(from, to string) time.Duration {
		if from == site && to != site && to != "" {
			return slowBy
		}
		return 0
	})
}

// afflict troubles a site's links for a time: by controls on real processes, and else by a further delay between two sites.
func (s *Sites) afflict(site string, lasting time.Duration, controls map[string]Fault, further func(from, to string) time.Duration) {
	nodes := s.In(site)
	if simhost.Active() {
		simhost.SetDelays(func(from, to string) time.Duration { return s.usualDelay(from, to) + further(s.of[from], s.of[to]) })
	} else {
		for _, n := range nodes {
			for name, f := range controls {
				n.Set(name, f)
			}
		}
	}
	time.Sleep(lasting)
	s.restore(nodes)
}
