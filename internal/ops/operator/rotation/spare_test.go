package rotation

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestAStrangerGoesOnlyIfItsShardCanDoWithoutIt(t *testing.T) {
	const nobody = -1
	for what, c := range map[string]struct {
		standing [3]standing
		mine     int // the first so many are the operator's
		goes     int
	}{
		"all serve":                          {[3]standing{ready, ready, ready}, 0, 0},
		"the first is dead":                  {[3]standing{silent, ready, ready}, 0, 0},
		"the first successor is copying":     {[3]standing{running, ready, ready}, 1, nobody},
		"the first successor is not started": {[3]standing{silent, ready, ready}, 1, nobody},
		"the second successor is copying":    {[3]standing{ready, running, ready}, 2, nobody},
		"both successors have caught up":     {[3]standing{ready, ready, ready}, 2, 2},
		"all run, and rounds are paused":     {[3]standing{running, running, running}, 0, nobody},
		"one runs alone":                     {[3]standing{running, silent, silent}, 0, nobody},
		"all are silent":                     {[3]standing{silent, silent, silent}, 0, nobody},
		"the operator's two lack something":  {[3]standing{running, running, silent}, 2, nobody},
	} {
		s := shardState{replicas: roster.NewReplicas(1, 0, 3), standing: map[string]standing{}}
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
