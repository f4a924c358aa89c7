package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func (r *rig) wantExtent(want wire.Extent) {
	r.t.Helper()
	r.Run(time.Second)
	if got := r.subject().registry.Extent(1); got != want {
		r.t.Fatalf("it names %+v, want %+v", got, want)
	}
}

func TestARestartedCertifierBoundsTheDeadlinesOfAShardWithNoLeader(t *testing.T) {
	r := newRig(t, Config{})
	r.advance()
	r.commit()
	r.send(shard1, r.dueNote(1))
	r.Node(roster.CertifierName(0)).Restart()
	r.wantExtent(wire.Extent{Index: 1, LastDue: 11})
}

// A new leader's first mark covers entries that its predecessor logged, and a retry of one is then accepted at once.
func TestAMarkWithNoDuesMayCoverAnyDeadlineSoFar(t *testing.T) {
	r := newRig(t, Config{})
	r.Run(time.Second)
	r.advance()
	r.commit()
	unready := r.dueNote(1)
	unready.KnowsDues, unready.Dues = false, nil
	r.send(shard1, unready)
	r.wantExtent(wire.Extent{Index: 1, LastDue: 11})
}
