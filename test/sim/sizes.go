package sim

import (
	"sync"
	"time"

	"keelstone.example/keelstone/internal/shard/archiver"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/history"
)

// sizes guards the packages' sizes, which all runs in a process share.
var sizes sync.RWMutex

// shrink makes a run of some themes as good as days long. It returns what ends that.
func (r *run) shrink() (restore func()) {
	if !r.inTheme(OldRounds) && !r.inTheme(Prunes) {
		sizes.RLock()
		return sizes.RUnlock
	}
	sizes.Lock()
	roots, radix, perFolder, gathering := history.KeptRoots, history.CutRadix, archive.PerFolder, archiver.LeastGathering
	if odd := r.result.Seed % 2; r.inTheme(OldRounds) { // rounds lose their roots within seconds, and cuts go through every level of bases
		history.KeptRoots, history.CutRadix = 12, 2+odd
	} else { // runs are packed within seconds, and in every other seed they gather as a wide network's do
		archive.PerFolder, archiver.LeastGathering = 6, time.Duration(odd)*3*time.Second
	}
	return func() {
		history.KeptRoots, history.CutRadix, archive.PerFolder, archiver.LeastGathering = roots, radix, perFolder, gathering
		sizes.Unlock()
	}
}
