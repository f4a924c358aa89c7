package diagnosis

import (
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// Group is a sort of set, of which the network needs some members.
type Group string

// The groups.
const (
	Committee  Group = "committee"
	Candidates Group = "candidates" // for sequencer
	Gateways   Group = "gateways"
	Shard      Group = "shard"
)

// Margin says how many more faults a group can take.
type Margin struct {
	Group Group
	Shard uint16 // if the group is one
	// Slow counts those of the Working that would hold the others up, if they were needed.
	Members, Needed, Working, Slow int

	members []member
	// groups, if set, divides the members as roster.Quorum does. Needed then depends on which of them work.
	groups    [][]roster.Node
	slowsDown bool // too few are prompt
}

// member works if its node does, and one of its helpers, if it has any. Those are a seat's checkers.
type member struct {
	node    string
	helpers []string
}

// Spare is how many more members may fail. It is negative if too many have.
func (m Margin) Spare() int { return m.Working - m.Needed }

func (m Margin) prompt() int { return m.Working - m.Slow }

func majority(of int) int { return of/2 + 1 }

// counted returns the margin if nodes are harmed so.
func (m Margin) counted(harmOf func(name string) harm) Margin {
	m.Members, m.Working, m.Slow = len(m.members), 0, 0
	for _, one := range m.members {
		best := unharmed
		for i, helper := range one.helpers {
			if h := harmOf(helper); i == 0 || h < best {
				best = h
			}
		}
		h := max(harmOf(one.node), best)
		if h != disabled {
			m.Working++
		}
		if h == slowed {
			m.Slow++
		}
	}
	if m.slowsDown = m.prompt() < m.Needed; m.groups != nil {
		m.Needed = m.Working - spareInQuorum(m.groups, func(n roster.Node) bool { return harmOf(n.Name) != disabled })
		m.slowsDown = !roster.Quorum(m.groups, func(n roster.Node) bool { return harmOf(n.Name) == unharmed })
	}
	return m
}

// spareInQuorum returns how many more failures leave a roster.Quorum, wherever they fall. With no quorum, it is minus the fewest that must return.
func spareInQuorum(groups [][]roster.Node, works func(roster.Node) bool) (spare int) {
	var toStop, toStart []int
	for _, group := range groups {
		over := len(namesOf(group, works)) - majority(len(group))
		if over >= 0 {
			toStop = append(toStop, over+1)
		} else {
			toStart = append(toStart, -over)
		}
	}
	slices.Sort(toStop)
	slices.Sort(toStart)
	over := len(toStop) - majority(len(groups))
	for _, cost := range toStart[:max(-over, 0)] {
		spare -= cost
	}
	if over < 0 {
		return spare
	}
	for _, cost := range toStop[:over+1] {
		spare += cost
	}
	return spare - 1
}

func (m Margin) includes(name string) bool {
	return slices.ContainsFunc(m.members, func(one member) bool { return one.node == name || slices.Contains(one.helpers, name) })
}

// words returns what the group is called, what its members are, and what follows if it has too few.
func (m Margin) words() (name, members, failure string) {
	switch m.Group {
	case Committee:
		return "the committee", "seats", "no round is certified"
	case Candidates:
		return "the sequencer", "candidates", "no round is certified"
	case Gateways:
		return "the network", "gateways", "no client is served"
	default:
		return fmt.Sprint("shard ", m.Shard), "replicas", "it takes no spends"
	}
}

// shortfall says in a sentence that the group has too few members, or too few prompt ones. It is empty if it has enough.
func (m Margin) shortfall(has string) string {
	name, members, failure := m.words()
	name = strings.ToUpper(name[:1]) + name[1:]
	switch {
	case m.Spare() < 0:
		return fmt.Sprintf("%s %s %d of %d %s working and needs %d, so %s.", name, has, m.Working, m.Members, members, m.Needed, failure)
	case m.slowsDown:
		return fmt.Sprintf("%s %s %d of %d %s at full speed and needs %d, so spends wait.", name, has, m.prompt(), m.Members, members, m.Needed)
	}
	return ""
}

func (e *examination) harmOf(name string) harm {
	if e.Reports[name] == nil && !e.hidden[name] {
		return disabled
	}
	return e.harm[name]
}

// lowOnDisk reports whether a node is down to its reserve. It still votes and stores rounds,
// but a shard that needs such a replica takes no spends.
func (d Diagnosis) lowOnDisk(name string) bool {
	r := d.reports[name]
	return r != nil && slices.ContainsFunc(r.Symptoms, func(s wire.Symptom) bool { return s.Kind == wire.FullDisk })
}

// harmIn returns a node's harm to the work of one sort of group.
func (e *examination) harmIn(group Group, name string) harm {
	if group == Shard && e.lowOnDisk(name) {
		return disabled
	}
	return e.harmOf(name)
}

func (e *examination) committee() Margin {
	m := Margin{Group: Committee, Needed: proof.Quorum}
	approved := func(n roster.Node) bool { return e.Reports[n.Name] == nil || e.Reports[n.Name].Duty != wire.Unapproved }
	for _, n := range e.Roster.Certifiers() {
		m.members = append(m.members, member{n.Name, namesOf(e.Roster.ServingCheckers(n.Index), approved)})
	}
	return m.counted(e.harmOf)
}

func (e *examination) countMargins() {
	of := func(group Group, shard uint16, nodes []roster.Node, needed int) Margin {
		m := Margin{Group: group, Shard: shard, Needed: needed}
		for _, n := range nodes {
			m.members = append(m.members, member{node: n.Name})
		}
		return m.counted(func(name string) harm { return e.harmIn(group, name) })
	}
	var born proof.Cut
	for _, shard := range e.Shards {
		born = append(born, proof.ShardCut{Shard: shard})
	}
	holders := e.Roster.SequencingShards(born)
	sequencer := of(Candidates, 0, slices.Concat(holders...), 0)
	sequencer.groups = holders
	e.Margins = []Margin{e.committee(), sequencer.counted(e.harmOf), of(Gateways, 0, e.Roster.ServingGateways(), 1)}
	for _, shard := range slices.Sorted(slices.Values(e.Shards)) {
		replicas := e.Roster.Replicas(shard)
		e.Margins = append(e.Margins, of(Shard, shard, replicas, majority(len(replicas))))
	}
}

// weigh gives each problem its effect on the groups that its nodes are in.
func (e *examination) weigh() {
	const mostSentences = 3
	for i := range e.Problems {
		p := &e.Problems[i]
		var effects, atLimit []string
		for _, m := range e.Margins {
			worst := unharmed
			for _, name := range p.Nodes {
				if m.includes(name) {
					worst = max(worst, e.harmIn(m.Group, name))
				}
			}
			switch name, members, _ := m.words(); {
			case worst == unharmed || worst == slowed && m.Spare() < 0:
			case m.shortfall("has") != "":
				p.Severity, effects = Critical, append(effects, m.shortfall("has"))
			case worst == disabled && m.Spare() == 0:
				atLimit = append(atLimit, name+"'s "+members)
			}
		}
		if len(effects) > mostSentences {
			effects = append(effects[:mostSentences-1], fmt.Sprintf("%d more groups have too few.", len(effects)-mostSentences+1))
		}
		if len(atLimit) > 0 {
			effects = append(effects, "There is none to spare of "+list(atLimit)+".")
		}
		p.Effect = strings.Join(effects, " ")
	}
}
