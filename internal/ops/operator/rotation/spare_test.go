package rotation

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func TestAStrangerGoesOnlyIfItsShardCanDoWithoutIt(t *testing.T) {
	const nobody = -1
	for what, c := range map[string]struct {
		standing    [3]standing
		mine        int // the first so many are the operator's
		neverServed bool
		goes        int
	}{
		"all serve":                          {[3]standing{ready, ready, ready}, 0, false, 0},
		"the first is dead":                  {[3]standing{silent, ready, ready}, 0, false, 0},
		"the first successor is copying":     {[3]standing{running, ready, ready}, 1, false, nobody},
		"the first successor is not started": {[3]standing{silent, ready, ready}, 1, false, nobody},
		"the second successor is copying":    {[3]standing{ready, running, ready}, 2, false, nobody},
		"both successors have caught up":     {[3]standing{ready, ready, ready}, 2, false, 2},
		"all run, and rounds are paused":     {[3]standing{running, running, running}, 0, true, nobody},
		"one runs alone":                     {[3]standing{running, silent, silent}, 0, false, nobody},
		"nobody has ever run them":           {[3]standing{silent, silent, silent}, 0, true, 2},
		"they have served, and are silent":   {[3]standing{silent, silent, silent}, 0, false, nobody},
		"the operator's two lack something":  {[3]standing{running, running, silent}, 2, false, nobody},
	} {
		s := shardState{replicas: roster.NewReplicas(1, 0, 3), standing: map[string]standing{}, neverServed: c.neverServed}
		s.strangers = s.replicas[c.mine:]
		for i, n := range s.replicas {
			s.standing[n.Name] = c.standing[i]
		}
		goes := nobody
		if next := s.next(); s.canSpare(next) {
			goes = next.Index
		}
		if goes != c.goes {
			t.Errorf("when %s, replica %d goes, want %d", what, goes, c.goes)
		}
	}
}

func TestStrangersThatOnlyFollowedHaveServedToo(t *testing.T) {
	newest, earlier, lastTerm := proof.Position{Term: 2, Index: 9}, proof.Position{Term: 2, Index: 5}, proof.Position{Term: 1, Index: 3}
	for what, c := range map[string]struct {
		seen    []proof.Position
		nothing bool
	}{
		"they followed the operator's leader":  {[]proof.Position{earlier, earlier}, false},
		"one of them did":                      {[]proof.Position{earlier, newest}, false},
		"the shard stopped as they came":       {[]proof.Position{newest, newest}, true},
		"the leader's folder is among the old": {[]proof.Position{earlier, earlier, earlier}, true},
		"one of them may have led":             {[]proof.Position{lastTerm, newest, newest}, false},
		"they were only added":                 {nil, false},
	} {
		if got := nothingSince(c.seen, 3, newest); got != c.nothing {
			t.Errorf("when %s, it is %t", what, got)
		}
	}
}

func TestForceSparesAStrangerThatIsBeingCopied(t *testing.T) {
	for what, c := range map[string]struct {
		how   Options
		polls [3]standing // withheldFor/2 apart
		goes  bool
	}{
		"it serves":                  {Options{Force: true}, [3]standing{ready, ready, ready}, false},
		"it waits for an election":   {Options{Force: true}, [3]standing{running, running, running}, false},
		"it has only just gone":      {Options{Force: true}, [3]standing{silent, ready, silent}, false},
		"it gives nothing":           {Options{Force: true}, [3]standing{silent, unwilling, silent}, true},
		"there is no --force":        {Options{}, [3]standing{silent, silent, silent}, false},
		"another shard is abandoned": {Options{Abandon: []uint{0}}, [3]standing{silent, silent, silent}, false},
		"its shard is abandoned":     {Options{Abandon: []uint{1}}, [3]standing{ready, ready, ready}, true},
	} {
		e := &eviction{how: c.how, withheldSince: map[string]time.Time{}}
		strangers, now, goes := roster.NewReplicas(1, 0, 1), time.Now(), false
		for _, s := range c.polls {
			goes = e.givesUp(shardState{strangers: strangers, standing: map[string]standing{strangers[0].Name: s}}, strangers[0], now)
			now = now.Add(withheldFor / 2)
		}
		if goes != c.goes {
			t.Errorf("when %s, the stranger goes: %t", what, goes)
		}
	}
}
