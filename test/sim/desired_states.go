package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// DesiredStates has an operator who keeps changing their mind: machines are drained, replicas moved and shards grown, and each is called
// off at any step, beside cuts and crashes, while anyone asks for any step. No step may weaken the layout, and the last wish must come true.
const DesiredStates = 127 * themeSeeds

func init() {
	addStory(DesiredStates, story{archived: true, plan: func(p *plan, seed uint64) {
		p.planRepairs(either(seed%4 == 0, rolling, pair), (*spares).changeMinds)
		p.faultGap = max(p.faultGap, time.Second)
	}})
}

func (s *spares) changeMinds() {
	s.lossless = true
	s.watchLayouts()
	s.keepDoing(time.Second, s.drainMachine, s.drainMachine, s.drain, s.grow, s.callOff, s.callOff)
	s.keepDoing(2*s.plan.faultGap, s.silenceOne, s.hurtLearner, s.stopOne, s.stopMidStep, s.isolate, s.cutLinks, s.loseMessages, s.handOver)
}

func (s *spares) keepDoing(meanGap time.Duration, menu ...func()) {
	s.later(s.between(0, 2*meanGap), func() {
		s.keepDoing(meanGap, menu...)
		oneOf(s.Rand(), menu...)()
	})
}

// drainMachine leaves enough spares in each site.
func (s *spares) drainMachine() {
	n := oneOf(s.Rand(), slices.Concat(s.counted().Roster.Aggregators(), s.counted().Roster.Learners())...)
	s.injected("machine-drained", n.Home())
	s.wishes = append(s.wishes, func(draft *roster.Roster) bool {
		stillThere := slices.ContainsFunc(draft.Servers(), func(now roster.Node) bool { return now.Home() == n.Home() })
		if !stillThere || draft.Drains(n.Home()) || len(draft.Desired.Draining) > 0 {
			return false
		}
		draft.Desired.Draining = append(draft.Desired.Draining, n.Home())
		return true
	})
}

// callOff takes back all that is wanted. It drops the learners, or leaves that to the seats.
func (s *spares) callOff() {
	drops := s.Chance(0.5)
	s.injected("change-called-off", drops)
	s.wishes = append(s.wishes, func(draft *roster.Roster) bool {
		before := draft.Desired
		draft.Desired = roster.Desired{RepairAfter: before.RepairAfter}
		for _, l := range draft.Learners() {
			if drops {
				draft.DropLearnerOf(l.Shard, l.Index)
			}
		}
		return !before.Equal(draft.Desired)
	})
}

// watchLayouts checks each step that counts, by rules of its own.
func (s *spares) watchLayouts() {
	checked := len(s.publisher.counted)
	s.every(superviseEvery, func() {
		for ; checked < len(s.publisher.counted); checked++ {
			if was, is := s.publisher.counted[checked-1].Roster, s.publisher.counted[checked].Roster; is.Version > was.Version && is.Steps > 0 {
				s.checkLayout(was, is)
			}
		}
	})
}

func (s *spares) checkLayout(was, is *roster.Roster) {
	sharing := func(replicas []roster.Node, n roster.Node, place func(roster.Node) string) (count int) {
		for _, other := range replicas {
			if place(other) == place(n) {
				count++
			}
		}
		return count
	}
	site := func(n roster.Node) string { return n.Site }
	for _, n := range is.Aggregators() {
		before, after := was.Replicas(n.Shard), is.Replicas(n.Shard)
		switch inSite := sharing(after, n, site); {
		case was.Lists(n.Name, n.Key):
		case len(after) < len(before) || len(after) > was.DesiredReplicas(n.Shard):
			s.failf("layout", "roster %d gives shard %d %d replicas", is.Version, n.Shard, len(after))
		case sharing(after, n, roster.Node.Home) > 1:
			s.failf("layout", "roster %d puts %s beside another replica of its shard", is.Version, n.Name)
		case n.Site != "" && 2*inSite > len(after) && inSite > sharing(before, n, site):
			s.failf("layout", "roster %d makes shard %d depend on site %s", is.Version, n.Shard, n.Site)
		}
	}
	for _, l := range is.Learners() {
		if !was.Lists(l.Name, l.Key) && slices.Contains(was.Desired.Draining, l.On) {
			s.failf("layout", "roster %d puts %s on a machine that is being drained", is.Version, l.Name)
		}
	}
}
