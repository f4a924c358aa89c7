package diagnosis

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// Local returns the problems that a node can name from its own symptoms.
// It cannot tell a dead peer from a cut link, nor which end of a link is slow.
func Local(name string, symptoms []wire.Symptom) []Problem {
	problems := ofItself(name, symptoms)
	for _, s := range symptoms {
		for _, a := range append(slices.Clip(ailments), full) {
			if s.Kind == a.symptom && s.Kind != wire.SilentPeer {
				problems = append(problems, a.between(name, []string{s.Peer}, s.Amount))
			}
		}
		switch s.Kind {
		case wire.SilentPeer:
			cause := fmt.Sprintf("%s has not answered %s for %s.", s.Peer, name, about(s.Amount))
			problems = append(problems, Problem{Kind: LinkCut, Nodes: []string{name, s.Peer}, Cause: cause, Next: "`keelstone status` says whether it is down or cut off."})
		case wire.NoArchive:
			problems = append(problems, cannotArchive([]string{name}, s.Detail))
		case wire.NoRoom:
			problems = append(problems, noRoom(name))
		case wire.Shedding:
			problems = append(problems, shedding(name))
		default:
		}
	}
	for i, p := range problems {
		problems[i] = p.completed()
	}
	return problems
}

// Logbook logs each problem once when it begins, and once when it ends. The zero Logbook is empty.
type Logbook struct {
	// Patience is how long a problem must have lasted.
	Patience time.Duration
	open     map[string]*entry
}

type entry struct {
	since  time.Time
	logged *Problem
}

// identity stays the same while a problem's figures and victims change.
func (p Problem) identity() string {
	switch {
	case p.Site != "":
		return fmt.Sprint(p.Kind, p.Site)
	case p.Kind == NodeHeld || p.Kind == ArchiveFailing || p.Kind == ArchiveLagging || p.Kind == RoundsPaused:
		return string(p.Kind)
	case p.Kind == ShardLost || p.Kind == NoLeader:
		return fmt.Sprint(p.Kind, *p.Shard)
	}
	return fmt.Sprint(p.Kind, p.Nodes)
}

// Note takes all the problems that there are now.
func (b *Logbook) Note(log *slog.Logger, problems []Problem) {
	before := b.open
	b.open = map[string]*entry{}
	for _, p := range problems {
		id := p.identity()
		if b.open[id] == nil {
			b.open[id] = before[id]
		}
		if b.open[id] == nil {
			b.open[id] = &entry{since: time.Now()}
		}
		if e := b.open[id]; e.logged == nil && time.Since(e.since) >= b.Patience {
			e.logged = &p
			log.Warn("a problem has begun", "kind", p.Kind, "nodes", p.Nodes, "cause", p.Cause, "next", p.Next)
		}
	}
	for id, e := range before {
		if p := e.logged; p != nil && b.open[id] == nil {
			log.Info("a problem has ended", "kind", p.Kind, "nodes", p.Nodes, "lasted", time.Since(e.since).Round(time.Second).String())
		}
	}
}
