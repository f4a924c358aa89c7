package operator

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestAReplicaIsKeptWhileItAloneHasUnarchivedSpends(t *testing.T) {
	for what, c := range map[string]struct {
		logs [3]gossip.LogReach // the first is to be moved, and a zero one is not ready
		kept bool
	}{
		"the others are newer than the archive": {[3]gossip.LogReach{{First: 1, Archived: 9}, {First: 11}, {First: 20}}, true},
		"nobody knows where the archive ends":   {[3]gossip.LogReach{{First: 5}, {First: 11}, {First: 20}}, true},
		"the other old one is down":             {[3]gossip.LogReach{{First: 1, Archived: 9}, {}, {First: 20}}, true},
		"another reaches the archive's end":     {[3]gossip.LogReach{{First: 1, Archived: 10}, {First: 11}, {First: 20}}, false},
		"only it cannot read the archive":       {[3]gossip.LogReach{{First: 1}, {First: 11, Archived: 30}, {First: 20}}, false},
		"its own log is no longer":              {[3]gossip.LogReach{{First: 11}, {First: 11}, {First: 20}}, false},
		"it is down":                            {[3]gossip.LogReach{{}, {First: 11}, {First: 20}}, true},
		"it is down, and another has the rest":  {[3]gossip.LogReach{{}, {First: 11, Archived: 10}, {First: 20}}, false},
		"a ready one did not answer in time":    {[3]gossip.LogReach{{First: 1, Archived: 9}, {Archived: 9}, {First: 20}}, true},
	} {
		replicas := roster.NewReplicas(0, 0, 3)
		s := &Survey{CaughtUp: map[string]bool{}, logs: map[string]gossip.LogReach{}}
		for i, n := range replicas {
			s.logs[n.Name], s.CaughtUp[n.Name] = c.logs[i], c.logs[i] != gossip.LogReach{}
		}
		if kept := s.AloneHasUnarchived(replicas, replicas[0].Name); kept != c.kept {
			t.Errorf("when %s, kept is %t", what, kept)
		}
	}
}
