package switching

import (
	"maps"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// preparation tells a switch that cannot be made from one whose nodes are only busy, as they are while they load a program.
type preparation struct {
	nodes    *roster.Roster
	how      Options
	patience time.Duration
	// atBest has each node's last answer, as if it were ready.
	atBest             Answers
	ableAt, possibleAt time.Time
}

func newPreparation(nodes *roster.Roster, how Options, first Answers, patience time.Duration, now time.Time) *preparation {
	return &preparation{nodes, how, patience, maps.Clone(first), now, now}
}

// judge is judgePrepared, once the nodes have had their time.
func (p *preparation) judge(a Answers, now time.Time) (awaited string, err error) {
	for name, answer := range a {
		best := *answer
		if before := p.atBest[name]; before != nil && !best.Prepared && best.Problem == "" {
			best.Problem = before.Problem // a program that crashes as it loads is tried again and again
		}
		best.Ready, best.Doubtful, p.atBest[name] = true, false, &best
	}
	if awaited, err = p.how.judgePrepared(p.nodes, a); err == nil {
		p.ableAt = now
	}
	_, impossible := p.how.judgePrepared(p.nodes, p.atBest)
	switch {
	case impossible == nil:
		p.possibleAt = now
	case now.Sub(p.possibleAt) >= p.patience && (err != nil || awaited != ""):
		return "", impossible
	}
	if err != nil && now.Sub(p.ableAt) < busyGet {
		return "the nodes to be ready", nil
	}
	return awaited, err
}
