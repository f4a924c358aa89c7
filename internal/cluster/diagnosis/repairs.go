package diagnosis

import (
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// someHonest is more seats than may lie.
const someHonest = roster.Seats - proof.Quorum + 1

// blocks says what holds a repair up, and what ends that.
var blocks = map[wire.RepairStage]struct{ cause, next string }{
	wire.AwaitsSpare: {
		"no machine can take its place",
		"Let one join with `keelstone machine add`. It needs room, no replica of this shard, and a site that would not hold most of them.",
	},
	wire.AwaitsOnlyCopy: {
		"no replica that is up has the shard's last accepted spends",
		"Bring back a silent replica on its own disk. If they are all lost, run `keelstone recover --shard SHARD`.",
	},
	wire.AwaitsArchive: {
		"it may be the last replica with signed spends that the archive lacks",
		"Mend the archive, and keep that replica's disk until it has caught up.",
	},
}

// findRepairs shows each replica that the seats are replacing, or cannot, and whether the next could be.
func (e *examination) findRepairs() {
	for _, shard := range e.Shards {
		for index := range e.Roster.DesiredReplicas(shard) {
			if repair, agreed := e.agreedRepair(shard, index); agreed {
				e.explainRepair(repair)
			}
		}
	}
	spareless := slices.DeleteFunc(slices.Clone(e.Shards), func(shard uint16) bool { return !e.lacksSpare(shard) })
	// A network that has never had a spare has none to run out of.
	idle := func(m roster.Machine) bool { return m.Takes(roster.Aggregator) && len(e.Roster.NodesOn(m.Name)) == 0 }
	if len(spareless) > 0 && !e.found(RepairBlocked) && (e.Roster.Steps > 0 || slices.ContainsFunc(e.Roster.Machines, idle)) {
		slices.Sort(spareless)
		e.add(Problem{Kind: NoSpare, Cause: fmt.Sprintf("No machine is left that could take the place of every replica of shard %s.", InRuns(spareless))})
	}
}

// seatsSay returns what the seats that are heard make of the repairs.
func (e *examination) seatsSay() (said []wire.Repairs) {
	for _, n := range e.Roster.Certifiers() {
		if r := e.Reports[n.Name]; r != nil {
			said = append(said, r.Repairs)
		}
	}
	return said
}

func (e *examination) lacksSpare(shard uint16) bool {
	return len(slices.DeleteFunc(e.seatsSay(), func(r wire.Repairs) bool { return !slices.Contains(r.Spareless, shard) })) >= someHonest
}

// agreedRepair returns the earliest stage that three seats give a place, as five must get past each, and the silence that three have seen.
func (e *examination) agreedRepair(shard uint16, index int) (wire.Repair, bool) {
	byStage := map[wire.RepairStage][]time.Duration{}
	for _, said := range e.seatsSay() {
		if i := slices.IndexFunc(said.Places, func(r wire.Repair) bool { return r.Shard == shard && int(r.Index) == index }); i >= 0 {
			byStage[said.Places[i].Stage] = append(byStage[said.Places[i].Stage], said.Places[i].Silent)
		}
	}
	for stage := wire.AwaitsSilence; stage <= wire.AwaitsSeats; stage++ {
		if silences := byStage[stage]; len(silences) >= someHonest {
			slices.Sort(silences)
			return wire.Repair{Shard: shard, Index: uint8(index), Stage: stage, Silent: silences[len(silences)-someHonest]}, true
		}
	}
	return wire.Repair{}, false
}

func (e *examination) explainRepair(r wire.Repair) {
	name, planned := roster.AggregatorName(r.Shard, int(r.Index)), e.Roster.Planned(r.Shard, int(r.Index))
	why := fmt.Sprintf("%s has been silent for %v", name, r.Silent.Round(time.Second))
	if planned {
		why = "The operator has asked for a new " + name
	}
	learner, listed := e.Roster.Learner(r.Shard, int(r.Index))
	block, blocked := blocks[r.Stage]
	if r.Stage == wire.AwaitsOnlyCopy && e.ledByAnother(r.Shard, name) { // the seats have yet to see that it holds their mark
		blocked = false
	}
	switch p := (Problem{Kind: Repairing, Nodes: []string{name}}); {
	case len(e.Roster.Machines) == 0 && !listed: // a person must replace it, as its own problem says
	case r.Stage == wire.AwaitsSilence && !listed:
		e.promiseRepair(name, r)
	case blocked:
		p.Kind, p.Cause, p.Next = RepairBlocked, fmt.Sprintf("%s, and %s.", why, block.cause), block.next
		e.add(p)
	case planned || r.Stage == wire.AwaitsSilence: // nothing is wrong, or its holder is back
	case !listed:
		p.Cause = why + ", and is about to get a successor, or waits for its turn."
		e.add(p)
	default:
		p.Cause = fmt.Sprintf("%s, and %s is taking its place%s.", why, learner.Name, e.progressOf(learner))
		e.add(p)
	}
}

// ledByAnother reports whether a replica but the named one serves as the shard's leader, and so has every accepted spend.
func (e *examination) ledByAnother(shard uint16, name string) bool {
	return !slices.Contains(e.Leaderless, shard) && slices.ContainsFunc(e.Roster.Replicas(shard), func(n roster.Node) bool {
		r := e.Reports[n.Name]
		return n.Name != name && r != nil && r.Leader && r.Ready
	})
}

func (e *examination) progressOf(learner roster.Node) string {
	if r := e.Reports[learner.Name]; r != nil && r.Doing != "" {
		return fmt.Sprintf(": %q", r.Doing) // its key may be stolen
	}
	return ""
}

// promiseRepair adds to the advice about a silent replica that the seats will see to it.
func (e *examination) promiseRepair(name string, r wire.Repair) {
	i := slices.IndexFunc(e.Problems, func(p Problem) bool { return slices.Contains(p.Nodes, name) })
	if i >= 0 && !e.lacksSpare(r.Shard) && !slices.Contains(e.promised, i) {
		e.promised = append(e.promised, i)
		e.Problems[i].Next += fmt.Sprintf(" If you do nothing, a spare takes each replica's place once that has been silent for %v.", e.Roster.RepairAfter())
	}
}
