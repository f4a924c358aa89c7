package propose

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// If this shard dies, the seats prove its spends from the witnesses that they have stored (package carry). Every seat that attests
// a step stores its witness, and waits for the sync unless the leader has excused it. At most two are excused from a slice, so
// that slow disks do not hold up every step. So three seats have synced an attested step, and two more are writing it.
const (
	mostExcused = proof.CommitteeSize - proof.Quorum
	// slowSync is how much longer than the third quickest seat one must take to be excused from a light slice too.
	slowSync = 20 * time.Millisecond
)

// keepers chooses the seats that are excused. All seats sync receipts, so those show how quick each is.
type keepers struct {
	syncs [proof.CommitteeSize]time.Duration // smoothed, from a deposit to each one's answer
}

func (k *keepers) noteSync(seat int, took time.Duration) { k.syncs[seat] += (took - k.syncs[seat]) / 4 }

// noteOutrun is for a seat that had not answered when the fifth did.
func (k *keepers) noteOutrun(seat int, after time.Duration) { k.noteSync(seat, 2*after) }

// excuse picks the slowest two of the five seats that are to attest a slice. A light shard picks only slow ones,
// but a busy one would fall far behind before it had learned that a disk has turned slow.
func (k *keepers) excuse(checking ballot.Seats, busy bool) (excused ballot.Seats) {
	var seats []int
	for seat := range proof.CommitteeSize {
		if checking.Has(seat) {
			seats = append(seats, seat)
		}
	}
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(k.syncs[a], k.syncs[b]) })
	for _, seat := range seats[min(len(seats), proof.Quorum-mostExcused):min(len(seats), proof.Quorum)] {
		if busy || k.syncs[seat] > k.syncs[seats[proof.Quorum-mostExcused-1]]+slowSync {
			excused.Add(seat)
		}
	}
	return excused
}

// Witnessed reports whether the seats could prove the outcome of an entry's spends with no more help from this shard. That takes
// a step with the entry, and every step between it and a certified round. The entry's deadline must be after the sealed rounds.
func (p *Proposer) Witnessed(e *ledger.Entry) bool {
	if _, sealed := p.cfg.Calendar.Sealed(); e.At.Index <= sealed {
		return true // a round takes only attested steps
	}
	for _, s := range p.slices {
		switch {
		case s.best != nil && e.At.Index <= s.best.offer.Cut.Index:
			return e.At.Index > s.parent.Index && e.Offers(s.id.Round)
		case s.landed() < len(s.steps):
			return false
		}
	}
	return false
}
