package diagnosis

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// findService reports what clients suffer, where no fault that has been found accounts for it.
func (e *examination) findService() {
	e.findArchive()
	for _, m := range e.Margins {
		if (m.Group == Committee || m.Group == Candidates) && m.slowsDown {
			return
		}
	}
	sequencer := "No replica is the sequencer."
	sequencers := namesOf(e.Roster.Candidates(), func(n roster.Node) bool { return e.Reports[n.Name] != nil && e.Reports[n.Name].Sequencer })
	if len(sequencers) > 0 {
		sequencer = "The sequencer is " + list(sequencers) + "."
	}
	if e.Paused {
		e.explainPause(Problem{Kind: RoundsPaused, Nodes: sequencers, Cause: "Rounds are paused, though enough seats and candidates are up. " + sequencer})
		return
	}
	overloaded := namesOf(e.Roster.ServingGateways(), func(n roster.Node) bool { return e.has(n.Name, wire.Shedding) })
	for _, m := range e.Margins {
		if m.Group == Shard && m.prompt() >= m.Needed {
			e.findRefusals(m.Shard, len(overloaded) > 0)
		}
	}
	if slices.ContainsFunc(e.Problems, func(p Problem) bool { return p.Severity == Critical }) {
		return // gateways refuse what the shards cannot take
	}
	for _, name := range overloaded {
		e.add(shedding(name))
	}
	if late, is := e.symptom(e.Gateway, wire.LateRounds, ""); is && e.clear(e.Gateway) && !e.found(ClockSkew, GatewayOverloaded) {
		cause := fmt.Sprintf("Rounds are certified late, though enough seats answer promptly: the newest closed %s ago. %s", about(late.Amount), sequencer)
		e.add(Problem{Kind: RoundsLate, Severity: Critical, Nodes: sequencers, Cause: cause, Effect: "Spends wait."})
	}
}

// explainPause puts a pause down to any cut links, since seats that are up may still be out of the sequencer's reach.
func (e *examination) explainPause(otherwise Problem) {
	if !e.found(LinkCut) {
		e.add(otherwise)
	}
	for i, p := range e.Problems {
		if p.Kind == LinkCut || p.Kind == RoundsPaused {
			e.Problems[i].Severity, e.Problems[i].Effect = Critical, "No round is certified."
		}
	}
}

// findRefusals looks at one shard. A leader also refuses spends if a gateway is slow to take their proofs.
func (e *examination) findRefusals(shard uint16, slowGateway bool) {
	replicas := e.Roster.Replicas(shard)
	if slices.Contains(e.Leaderless, shard) && !slices.ContainsFunc(replicas, func(n roster.Node) bool { return e.hidden[n.Name] }) {
		cause := fmt.Sprintf("Shard %d has no leader, though most of its replicas are up.", shard)
		e.add(Problem{Kind: NoLeader, Severity: Critical, Shard: &shard, Cause: cause, Effect: "It takes no spends."})
	}
	allShort := slices.ContainsFunc(e.Roster.Gateways(), func(n roster.Node) bool { return e.has(n.Name, wire.ShardsShort) })
	for _, n := range replicas {
		switch {
		case e.harmOf(n.Name) == disabled:
		case e.has(n.Name, wire.NoRoom):
			e.add(noRoom(n.Name))
		case slowGateway:
		case e.has(n.Name, wire.Shedding) || allShort && e.Reports[n.Name] != nil && e.Reports[n.Name].Leader:
			e.add(shedding(n.Name))
		}
	}
}

func noRoom(leader string) Problem {
	n, _ := roster.ParseName(leader)
	cause := fmt.Sprintf("Shard %d is full: its leader, %s, or a follower that it needs has no room for more leaves.", n.Shard, leader)
	return Problem{Kind: ShardFull, Severity: Critical, Nodes: []string{leader}, Cause: cause, Effect: "It takes no spends."}
}

func shedding(name string) Problem {
	p := Problem{Kind: GatewayOverloaded, Severity: Critical, Nodes: []string{name}, Effect: "Some spends are refused."}
	p.Cause = name + " is overloaded: it is offered more than it can answer."
	if n, _ := roster.ParseName(name); n.Role == roster.Aggregator {
		p.Kind, p.Cause = ShardOverloaded, fmt.Sprintf("Shard %d is overloaded: its leader, %s, is offered more than it can get certified.", n.Shard, name)
	}
	return p
}

func cannotArchive(replicas []string, why string) Problem {
	return Problem{Kind: ArchiveFailing, Nodes: replicas, Cause: fmt.Sprintf("The archive cannot be used by %s: %s.", list(replicas), why)}
}

func (e *examination) findArchive() {
	a := e.Archive
	failing := namesOf(e.Roster.Aggregators(), func(n roster.Node) bool { return e.has(n.Name, wire.NoArchive) && e.harm[n.Name] != disabled })
	shardStopped := slices.ContainsFunc(e.Margins, func(m Margin) bool { return m.Group == Shard && m.Spare() < 0 })
	switch {
	case len(failing) > 0:
		s, _ := e.symptom(failing[0], wire.NoArchive, "")
		p := cannotArchive(failing, s.Detail)
		if a.State == "lagging" {
			p.Shard, p.Effect = &a.Slowest, "It lags: "+a.Detail+"."
		}
		e.add(p)
	case a.State == "lagging" && !shardStopped:
		e.add(Problem{Kind: ArchiveLagging, Shard: &a.Slowest, Cause: "The archive works, but has not kept up: " + a.Detail + "."})
	case a.State == "current" && a.Detail != "":
		e.add(Problem{Kind: ArchiveFailing, Cause: "The archive will soon fail: " + a.Detail + ".", Next: "Prune it, or move it."})
	}
	if a.State == "damaged" {
		e.add(Problem{Kind: ArchiveDamaged, Cause: "The archive is damaged: " + a.Detail + "."})
	}
}
