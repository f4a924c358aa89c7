package admit

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/consensus/fence"
)

// A certifier that loses power breaks no connection, and counts as lost only after fence.WitnessWindow.
// So a spend is not logged until five seats count as present after it came (flow.Gauges.Grace).
// It waits for their answers, and is refused if too few come.

// askCommittee is for spends whose screening begins. The answers come meanwhile.
func (a *Admitter) askCommittee(spends []spend) {
	covered := max(a.cfg.CommitteeUntil(), a.askedAt)
	if slices.ContainsFunc(spends, func(s spend) bool { return s.first > covered }) {
		a.askedAt = a.env.Elapsed()
		a.cfg.AskCommittee()
	}
}

// doubted reports whether a spend must wait for those answers.
func (s *spend) doubted(committeeUntil, now time.Duration) bool {
	return s.first > committeeUntil && now-s.first < fence.WitnessWindow
}

// doubt keeps a batch's spends until ReviewDoubts.
func (a *Admitter) doubt(spends []spend) {
	if len(spends) > 0 {
		a.doubted = append(a.doubted, spends)
		a.arrivals.inJobs += len(spends)
	}
}

// ReviewDoubts admits or refuses the spends that need wait no longer. Call it when a certifier answers.
func (a *Admitter) ReviewDoubts() {
	until, now := a.cfg.CommitteeUntil(), a.env.Elapsed()
	for len(a.doubted) > 0 && a.ledger.Loaded() {
		spends := a.doubted[0]
		waits := func(s spend) bool { return s.doubted(until, now) }
		if slices.ContainsFunc(spends, waits) && a.ReviewHealth() == 0 {
			return
		}
		a.doubted[0], a.doubted = nil, a.doubted[1:]
		a.arrivals.inJobs -= len(spends)
		a.admit(spends)
	}
}
