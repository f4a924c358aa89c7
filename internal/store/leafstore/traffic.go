package leafstore

const (
	// typicalRounds is how many of the latest rounds say what is typical.
	typicalRounds = 32
	// headroom is the most work that a round does, over a typical one's.
	headroom = 1.2
	// spreadRounds bounds the work that is put off when the load rises, in rounds.
	spreadRounds = 8
	// maxLagLeaves is as many leaves as are quick to replay after a restart.
	maxLagLeaves = 1 << 18
)

// traffic is the sizes of the latest rounds.
type traffic struct {
	sizes  []int   // newest first
	unpaid float64 // inserts whose share of the work has been put off
}

// add notes some rounds, and keeps enough of them for lag.
func (t *traffic) add(rounds, inserted, longestLag int) {
	keep := max(typicalRounds, longestLag)
	sizes := make([]int, min(rounds, keep), keep+len(t.sizes))
	for i := range sizes {
		sizes[i] = inserted / rounds
	}
	t.sizes = append(sizes, t.sizes...)[:min(keep, len(sizes)+len(t.sizes))]
	t.unpaid += float64(inserted)
}

// latest counts the leaves of the newest rounds.
func (t *traffic) latest(rounds int) (leaves int) {
	for _, size := range t.sizes[:min(rounds, len(t.sizes))] {
		leaves += size
	}
	return leaves
}

func (t *traffic) typical() float64 {
	return float64(t.latest(typicalRounds)) / float64(max(1, min(typicalRounds, len(t.sizes))))
}

// pay returns how many inserts' work these rounds do. That of a large round is
// spread over those that follow.
func (t *traffic) pay(rounds int) float64 {
	paid := min(t.unpaid, max(headroom*t.typical(), t.unpaid/spreadRounds)*float64(rounds))
	t.unpaid -= paid
	return paid
}

// lag returns the age in rounds at which a leaf is journaled. It follows the
// leaves that have come since, so a change of load brings no backlog due at once.
func (t *traffic) lag(longest int) int {
	lag := longest / 16
	for lag < longest && t.latest(lag) < maxLagLeaves {
		lag++
	}
	return lag
}
