package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// ofItself returns the problems that a node's symptoms show with no need of another's.
func ofItself(name string, symptoms []wire.Symptom) (problems []Problem) {
	add := func(kind Kind, format string, a ...any) {
		if !slices.ContainsFunc(problems, func(p Problem) bool { return p.Kind == kind }) {
			problems = append(problems, Problem{Kind: kind, Nodes: []string{name}, Cause: name + fmt.Sprintf(format, a...)})
		}
	}
	waitsForDisk := slices.ContainsFunc(symptoms, func(s wire.Symptom) bool { return s.Kind == wire.SlowDisk || s.Kind == wire.HungDisk })
	for _, s := range symptoms {
		switch {
		case s.Kind == wire.SlowDisk:
			add(DiskSlow, " has a slow disk: a sync takes %s.", about(s.Amount))
		case s.Kind == wire.HungDisk:
			add(DiskHung, " has a hung disk: a write or sync has not returned for %s.", about(s.Amount))
		case s.Kind == wire.FullDisk:
			add(DiskFull, " has a full disk: too little is free for new spends.")
		case s.Kind == wire.Starved && !waitsForDisk:
			add(NodeStarved, " is short of processor time: its work waits %s for a turn.", about(s.Amount))
		case s.Kind == wire.Stuck && !waitsForDisk:
			add(NodeFrozen, " is frozen: its process runs, but has done no work for %s.", about(s.Amount))
		case s.Kind == wire.WrongProgram:
			add(MissedSwitch, " has missed a switch of programs: %s.", wordsOf([]string{name}, s.Detail))
		case s.Kind == wire.Misconfigured && !mayAllLie([]string{name}): // only a gateway has it
			add(NodeHeld, " cannot serve: %s.", s.Detail)
		}
	}
	return problems
}

func (e *examination) findOwn() {
	for _, n := range e.servers {
		if r := e.Reports[n.Name]; r != nil {
			for _, p := range ofItself(n.Name, r.Symptoms) {
				e.add(p)
			}
		}
	}
}

// findWaiting makes one problem of the nodes that are held back, as after a full stop all are.
func (e *examination) findWaiting() {
	byReason := map[string][]string{}
	held := namesOf(e.servers, func(n roster.Node) bool {
		return e.Reports[n.Name] != nil && e.harm[n.Name] != disabled && e.Reports[n.Name].Held != ""
	})
	for _, name := range held {
		byReason[e.Reports[name].Held] = append(byReason[e.Reports[name].Held], name)
	}
	if len(held) == 0 {
		return
	}
	weight := func(reason string) int {
		if mayAllLie(byReason[reason]) {
			return 0
		}
		return len(byReason[reason])
	}
	commonest := slices.MaxFunc(slices.Sorted(maps.Keys(byReason)), func(a, b string) int { return weight(a) - weight(b) })
	p := Problem{Kind: NodeHeld, Nodes: held, Cause: held[0] + " is held back"}
	if len(held) > 1 {
		p.Cause = fmt.Sprintf("%s are held back. %s says", list(held), byReason[commonest][0])
	}
	if p.Cause += ": " + wordsOf(byReason[commonest], commonest) + "."; mayAllLie(byReason[commonest]) {
		p.Next = "See to that on its own machine. A seat may lie, so change no other node on its word alone. After a full stop, follow docs/tasks/power-cut.md."
	}
	e.add(p)
}

// mayAllLie reports whether some nodes all belong to two seats or fewer.
func mayAllLie(names []string) bool {
	seats := map[int]bool{}
	for _, name := range names {
		n, _ := roster.ParseName(name)
		if measures(n) {
			return false
		}
		seats[n.Seat()] = true
	}
	return len(seats) <= roster.Seats-proof.Quorum
}

// wordsOf quotes what may be a lie, so that it cannot pass for the diagnosis's own advice.
func wordsOf(names []string, said string) string {
	if said = strings.TrimSuffix(said, "."); mayAllLie(names) {
		return strconv.Quote(said)
	}
	return said
}

// findUnready finds the nodes that do not serve, for no reason found so far. No replica is ready while the
// committee or most of its shard is not, so then it counts only if it has work of its own to finish.
func (e *examination) findUnready() {
	linked := func(name string) bool {
		return slices.ContainsFunc(e.Problems, func(p Problem) bool { return p.Kind == LinkCut && slices.Contains(p.Nodes, name) })
	}
	stopped := e.Paused || e.committee().Spare() < 0
	for _, n := range e.servers {
		r := e.Reports[n.Name]
		if !e.has(n.Name, wire.Unready) || r.Ready || e.harm[n.Name] == disabled {
			continue
		}
		p := Problem{Kind: NodeUnready, Nodes: []string{n.Name}, Cause: n.Name + " is up, but has not caught up."}
		switch isReplica := n.Role == roster.Aggregator; {
		case n.Role == roster.Learner: // it is meant to be behind
			continue
		case isReplica && !slices.Contains(e.Shards, n.Shard): // a split has yet to make it
			continue
		case n.Role == roster.Checker && r.Duty == wire.Unapproved:
			p.Cause, p.Next = n.Name+" is not approved by its seat.", "Have the seat's operator run `keelstone checker approve`."
		case n.Role == roster.Checker && !e.clear(roster.CertifierName(n.Seat())):
			continue
		case n.Role == roster.Checker && r.Duty == wire.Unbriefed:
			p.Kind, p.Cause = NodeCutOff, n.Name+" does not hear from its certifier."
		case r.Doing != "":
			p.Cause = fmt.Sprintf("%s is not ready: %s.", n.Name, r.Doing)
		case stopped || isReplica && !e.led(n.Shard):
			continue
		}
		if e.harm[n.Name] == slowed || linked(n.Name) || e.lowOnDisk(n.Name) { // which is why
			e.harm[n.Name] = disabled
		} else {
			e.add(p)
		}
	}
}

// led reports whether some replica leads a shard.
func (e *examination) led(shard uint16) bool {
	return slices.ContainsFunc(e.Roster.Replicas(shard), func(n roster.Node) bool { return e.Reports[n.Name] != nil && e.Reports[n.Name].Leader })
}
