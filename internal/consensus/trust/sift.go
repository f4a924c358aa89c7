package trust

import (
	"cmp"
	"errors"
	"runtime"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/votes"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

const maxVerifiers = 8

// Sift judges rounds together, so that each believed one vouches for its parent.
// They may be thin, in any order, and from anyone. ties may lead from some of them
// to later rounds, and trusted names rounds that the caller believes already.
//
// It returns nil for each round that is believed, and for the others why not.
func (j *Judge) Sift(rounds []chain.Round, ties []proof.Consistency, trusted ...proof.Hash) []error {
	errs := j.checkVotes(rounds)
	believed := map[proof.Hash]bool{}
	for _, hash := range trusted {
		believed[hash] = true
	}
	for _, tie := range ties {
		if j.checkTie(tie.From, tie) == nil {
			believed[tie.From.Hash()] = true
		}
	}
	newestFirst := make([]int, len(rounds))
	for i := range rounds {
		newestFirst[i] = i
	}
	slices.SortStableFunc(newestFirst, func(a, b int) int { return cmp.Compare(rounds[b].Header.Round, rounds[a].Header.Round) })
	for _, i := range newestFirst {
		r := rounds[i]
		if errs[i] != nil {
			continue
		}
		hash := r.Header.Hash()
		if !believed[hash] {
			errs[i] = j.standsAlone(r.Checkpoint(), r.Next)
		}
		if errs[i] == nil {
			believed[hash], believed[r.Header.Previous] = true, true
		}
	}
	return errs
}

// Undecided picks, of the rounds that Sift refused, those that a later round or the
// seats' answers may still vouch for. It returns the newest few, oldest first.
func Undecided(rounds []chain.Round, errs []error, limit int) (waiting []chain.Round) {
	for i, r := range rounds {
		if !errors.Is(errs[i], ErrUntied) && !errors.Is(errs[i], ErrUnconfirmed) {
			continue
		}
		at := slices.IndexFunc(waiting, func(other chain.Round) bool { return other.Header == r.Header })
		if at < 0 {
			waiting = append(waiting, r)
		} else if waiting[at].Thin() {
			waiting[at] = r
		}
	}
	slices.SortStableFunc(waiting, func(a, b chain.Round) int { return cmp.Compare(a.Header.Round, b.Header.Round) })
	return waiting[max(0, len(waiting)-limit):]
}

// checkVotes checks each round's parts and votes. A replica that is rebuilt checks
// millions, so they share the cores, once those that may bring a committee are judged.
func (j *Judge) checkVotes(rounds []chain.Round) []error {
	for _, r := range rounds {
		if r.Next != nil && r.Header.Epoch == j.Epoch() {
			_ = j.Round(r) // if it fails, it does so again below
		}
	}
	errs := make([]error, len(rounds))
	batches := slices.Collect(slices.Chunk(rounds, votes.Batch))
	_ = parallel.Run(len(batches), min(runtime.GOMAXPROCS(0), maxVerifiers), func(n int) error {
		for i, err := range votes.Verify(j.verifier, batches[n]) {
			j.noteUnknownEpoch(err)
			errs[n*votes.Batch+i] = errors.Join(err, batches[n][i].CheckThin())
		}
		return nil // one round's error must not stop the others
	})
	return errs
}
