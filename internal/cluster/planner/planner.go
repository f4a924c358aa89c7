// Package planner says which step comes next, on the way from a roster to its desired state and to shards with no silent replica.
//
// It is a pure function of the roster and of what its caller has observed. It remembers nothing, so whoever runs it may die at
// any moment, and any number may run it at once. Nor does it need trust: the seats check each step, by the rules of
// roster.Roster.After and by what each has seen itself.
package planner

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Observer is what the planner's caller knows of the nodes. Where it does not know, the answer is false, and the planner waits.
type Observer interface {
	// Silent reports whether a replica has not been heard for the roster's RepairAfter.
	Silent(replica roster.Node) bool
	// Heard reports whether a replica is at work now.
	Heard(replica roster.Node) bool
	// Ready reports whether a learner has enough for its next step: to close its place, or if that is closed or new, to take it.
	Ready(learner roster.Node) bool
	// Stuck reports whether a learner has had ample time for that step, and is getting no nearer.
	Stuck(learner roster.Node) bool
	// Offer returns a fresh key from a machine that is alive, and fit for a place.
	Offer(m roster.Machine, shard uint16, index int) (roster.Offer, bool)
}

// Plan returns the next step of each shard that has one. Each follows r, so only one can be taken, and it does not
// matter which. cut is the newest certified one. The steps name no roster as yet: see roster.View.Ask.
func Plan(r *roster.Roster, cut proof.Cut, seen Observer) (steps []roster.Step) {
	for _, number := range r.Shards() {
		// Until its split ends or its new log has begun, a shard has nothing for a learner to copy.
		if _, born := cut.Of(number); !born || r.NeedsArchive(number, cut) {
			continue
		}
		s := shard{r, seen, number, r.Replicas(number), r.LearnersOf(number)}
		if step, ok := s.next(); ok {
			steps = append(steps, step)
		}
	}
	return steps
}

type shard struct {
	roster             *roster.Roster
	seen               Observer
	number             uint16
	replicas, learners []roster.Node
}

func (s shard) step(do roster.Action, index int) (roster.Step, bool) {
	return roster.Step{Do: do, Shard: s.number, Index: uint8(index)}, true
}

func (s shard) next() (roster.Step, bool) {
	// While a place is closed the shard is a replica short, so nothing else comes first.
	if at := slices.IndexFunc(s.learners, func(n roster.Node) bool { return n.Closing }); at >= 0 {
		switch l := s.learners[at]; {
		case s.seen.Ready(l):
			return s.step(roster.Promote, l.Index)
		case s.seen.Stuck(l):
			return s.step(roster.Reopen, l.Index)
		}
		return roster.Step{}, false
	}
	for _, l := range s.learners {
		switch {
		case s.needless(l):
			return s.step(roster.DropLearner, l.Index)
		case !s.allReady(s.roster.Promoted(l)):
		case l.Index >= len(s.replicas):
			return s.step(roster.Promote, l.Index)
		case s.goesOnWithout(l.Index) || s.seen.Silent(s.replicas[l.Index]):
			return s.step(roster.Close, l.Index)
		}
	}
	for _, index := range s.vacancies() {
		if s.roster.CheckVacancy(s.number, index) != nil {
			continue
		}
		for _, m := range Spares(s.roster, s.number, index) {
			if offer, ok := s.seen.Offer(m, s.number, index); ok {
				return roster.Step{Do: roster.AddLearner, Shard: s.number, Index: uint8(index), Offer: offer}, true
			}
		}
	}
	return roster.Step{}, false
}

// needless reports whether a learner should go: its silent replica is back, or another machine must be tried.
func (s shard) needless(l roster.Node) bool {
	back := !s.roster.Planned(s.number, l.Index) && l.Index < len(s.replicas) && s.seen.Heard(s.replicas[l.Index])
	return s.roster.MayDrop(l) && (back || s.seen.Stuck(l) || s.roster.Drains(l.Home()))
}

func (s shard) allReady(learners []roster.Node) bool {
	return len(learners) > 0 && !slices.ContainsFunc(learners, func(l roster.Node) bool { return !s.seen.Ready(l) })
}

// goesOnWithout reports whether the other replicas are a majority at work.
func (s shard) goesOnWithout(index int) bool {
	return s.countHeard(index) > len(s.replicas)/2
}

func (s shard) countHeard(without int) (count int) {
	for _, n := range s.replicas {
		if n.Index != without && s.seen.Heard(n) {
			count++
		}
	}
	return count
}

// vacancies lists the places that want a learner, repairs first. A shard that has lost its majority is repaired
// too. If its silent replicas alone hold an accepted spend, no learner is ever Ready, and only a person can give that up.
func (s shard) vacancies() []int {
	heard := s.countHeard(-1)
	if heard == 0 {
		return nil
	}
	have := len(s.replicas)
	repairing := slices.ContainsFunc(s.learners, func(l roster.Node) bool { return l.Index < have && s.seen.Silent(s.replicas[l.Index]) })
	succeeding := slices.ContainsFunc(s.learners, func(l roster.Node) bool { return l.Index < have })
	var repairs, planned []int
	for index := range s.roster.DesiredReplicas(s.number) {
		// Each copy loads the shard, so there is one at a time, or one pair. Only a repair does not wait its turn.
		switch held := index < have; {
		case held && s.seen.Silent(s.replicas[index]):
			if !repairing {
				repairs = append(repairs, index)
			}
		case heard > have/2 && s.roster.Planned(s.number, index) && (len(s.learners) == 0 || !held && !succeeding):
			planned = append(planned, index)
		}
	}
	return append(repairs, planned...)
}

// Spares lists the machines on which a step may put the learner for a place, the best first. That is one in a site with
// the fewest of the shard's other replicas, then one that runs the fewest nodes, and then one in the leaver's own site.
func Spares(r *roster.Roster, shard uint16, index int) []roster.Machine {
	inSite, onMachine := map[string]int{}, map[string]int{}
	for _, n := range r.Servers() {
		onMachine[n.On]++
		if n.Role.HoldsShard() && n.Shard == shard && n.Index != index {
			inSite[n.Site]++
		}
	}
	leaver, _ := r.Node(roster.AggregatorName(shard, index))
	away := func(m roster.Machine) int {
		if m.Site == leaver.Site {
			return 0
		}
		return 1
	}
	spares := slices.DeleteFunc(slices.Clone(r.Machines), func(m roster.Machine) bool { return r.CheckSpare(m, shard, index) != nil })
	slices.SortStableFunc(spares, func(a, b roster.Machine) int {
		return cmp.Or(inSite[a.Site]-inSite[b.Site], onMachine[a.Name]-onMachine[b.Name], away(a)-away(b))
	})
	return spares
}
