package sim

import (
	"path"

	keeper "keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/store/history"
)

// rotRounds flips bits in a replica's stored rounds, and may restart it.
func (r *run) rotRounds() {
	m := r.anyThatMayLose(r.replicas(r.anyShard()))
	if m == nil || m.loss != nil {
		return
	}
	for range oneOf(r.Rand(), 1, 3, 10) {
		m.Disk.FlipRandomBit(path.Join(keeper.Dir, history.RoundsFile), r.Rand())
	}
	r.injected("flipped-bits-in-rounds", m)
	m.rotten = true
	if r.Chance(0.7) {
		r.stop(m, r.Chance(0.5), r.spell())
	}
}
