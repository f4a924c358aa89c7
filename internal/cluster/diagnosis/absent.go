package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// missedByAll is how long it takes until every peer of a dead node has said that it is silent.
const missedByAll = 9 * time.Second

// knocks says what each result of a call shows.
var knocks = map[wire.Knock]struct {
	kind      Kind
	state, by string
}{
	"":                     {NodeDown, "silent", "the gateway does not hear from it, and has yet to learn whether it has stopped, is starting or is slow"},
	wire.KnockRefused:      {NodeDown, "not running", "its machine answers, but nothing listens on its port"},
	wire.KnockUnreachable:  {NodeDown, "unreachable", "its machine is off, or cut off from the network"},
	wire.KnockMute:         {NodeFrozen, "frozen", "its port takes connections, but nothing answers on them"},
	wire.KnockStranger:     {NodeCutOff, "shut out", "it runs, but with another key or roster"},
	wire.KnockAnswered:     {NodeCutOff, "running but silent", "it answers a call, but nothing that it sends arrives"},
	wire.KnockOtherVersion: {MissedSwitch, "on another program", "it speaks another protocol, so it has missed a switch of programs"},
}

func (e *examination) knock(name string) wire.Knock {
	s, _ := e.symptom(e.Gateway, wire.SilentPeer, name)
	return s.Detail
}

// findIsolation reports whether the gateway hears too little to judge the others.
func (e *examination) findIsolation() bool {
	self, _ := e.Roster.Node(e.Gateway)
	hears := func(among func(roster.Node) bool) bool {
		return slices.ContainsFunc(e.servers, func(n roster.Node) bool { return among(n) && e.Reports[n.Name] != nil })
	}
	p := Problem{Kind: Isolated, Severity: Critical, Nodes: []string{e.Gateway}, Effect: "It can serve no spend."}
	switch {
	case !hears(func(n roster.Node) bool { return n.Role.KeepsRounds() }):
		p.Cause = fmt.Sprintf("%s hears no certifier or replica: %s.", e.Gateway, e.states(namesOf(e.servers, func(n roster.Node) bool { return n.Role.KeepsRounds() })))
	case len(e.Roster.Sites()) > 2 && !hears(func(n roster.Node) bool { return !self.Near(n) }):
		p.Site, p.Cause = self.Site, fmt.Sprintf("Site %s is cut off: %s, which is there, hears no other site.", self.Site, e.Gateway)
	default:
		return false
	}
	e.add(p)
	return true
}

// states says briefly how each of some absent nodes is.
func (e *examination) states(names []string) string {
	byState := map[string][]string{}
	for _, name := range names {
		state := knocks[e.knock(name)].state
		byState[state] = append(byState[state], name)
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(byState)) {
		verb := " are "
		if len(byState[state]) == 1 {
			verb = " is "
		}
		parts = append(parts, list(byState[state])+verb+state)
	}
	return strings.Join(parts, "; ")
}

// heardElsewhere reports whether a node that this gateway has long missed still answers most that ask it.
func (e *examination) heardElsewhere(n roster.Node) bool {
	s, _ := e.symptom(e.Gateway, wire.SilentPeer, n.Name)
	if s.Amount < missedByAll || s.Detail == wire.KnockOtherVersion {
		return false
	}
	votes := 0
	for _, peer := range e.servers {
		r := e.Reports[peer.Name]
		watches := peer.Role == roster.Gateway || asks(peer, n) && r != nil && r.Ready
		if !watches || peer.Name == e.Gateway || !e.clear(peer.Name) || len(r.Symptoms) >= wire.MaxSymptoms {
			continue
		}
		if _, misses := e.symptom(peer.Name, wire.SilentPeer, n.Name); misses {
			votes--
		} else {
			votes++
		}
	}
	return votes > 0
}

func (e *examination) findAbsent() {
	absent := map[string]bool{} // and not yet part of a problem
	for _, n := range e.servers {
		switch {
		case e.Reports[n.Name] != nil:
		case e.heardElsewhere(n):
			e.hidden[n.Name] = true
		default:
			absent[n.Name] = true
		}
	}
	if len(absent) == 0 {
		return
	}
	isAbsent := func(n roster.Node) bool { return absent[n.Name] }
	blame := func(p Problem) {
		e.add(p)
		for _, name := range p.Nodes {
			delete(absent, name)
		}
	}
	alone := func(name string) {
		shows := knocks[e.knock(name)]
		blame(Problem{Kind: shows.kind, Nodes: []string{name}, Cause: fmt.Sprintf("%s is %s: %s.", name, shows.state, shows.by)})
	}
	for _, name := range namesOf(e.servers, isAbsent) {
		if e.knock(name) == wire.KnockOtherVersion { // whatever became of its neighbours
			alone(name)
		}
	}
	for _, g := range e.wholly(isAbsent, func(n roster.Node) string { return n.Site }) {
		cause := fmt.Sprintf("Site %s is down or cut off: none of its %d nodes is heard from.", g.name, len(g.nodes))
		blame(Problem{Kind: SiteLost, Site: g.name, Nodes: g.nodes, Cause: cause})
	}
	for _, g := range e.wholly(isAbsent, roster.Node.Machine) { // anyone may ask for the status, so it gives no address
		blame(Problem{Kind: MachineLost, Nodes: g.nodes, Cause: "Every node of one machine is lost: " + e.states(g.nodes) + "."})
	}
	for _, shard := range e.Shards {
		replicas := e.Roster.Replicas(shard)
		if lost := namesOf(replicas, isAbsent); len(lost) > 0 && len(replicas)-len(lost) < majority(len(replicas)) {
			cause := fmt.Sprintf("Shard %d has lost %d of its %d replicas: %s.", shard, len(lost), len(replicas), e.states(lost))
			blame(Problem{Kind: ShardLost, Shard: &shard, Nodes: lost, Cause: cause})
		}
	}
	for _, name := range namesOf(e.servers, isAbsent) {
		alone(name)
	}
}

// place is a site or a machine.
type place struct {
	name  string
	nodes []string
}

// wholly returns the places with several nodes, all of which are lost.
func (e *examination) wholly(lost func(roster.Node) bool, placeOf func(roster.Node) string) (places []place) {
	byPlace := map[string][]roster.Node{}
	for _, n := range e.servers {
		byPlace[placeOf(n)] = append(byPlace[placeOf(n)], n)
	}
	for _, name := range slices.Sorted(maps.Keys(byPlace)) {
		if names := namesOf(byPlace[name], lost); name != "" && len(names) > 1 && len(names) == len(byPlace[name]) {
			places = append(places, place{name, names})
		}
	}
	return places
}
