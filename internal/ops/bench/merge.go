package bench

import (
	"errors"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// Merge adds up runs that overlapped on one network, as if one machine had made
// them. Counts and percentiles are exact. Runs are lined up to the nearest
// second, which is exact too if they had the same start time.
func Merge(reports ...*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no reports to merge")
	}
	reports = slices.SortedStableFunc(slices.Values(reports), func(a, b *Report) int { return a.Start.Compare(b.Start) })
	first := reports[0]
	sum := &Report{Version: reportVersion, Network: first.Network, Seed: first.Seed, Start: first.Start, Shards: commonShards(reports)}
	for _, r := range reports {
		offset := r.Start.Sub(first.Start)
		switch {
		case r.Network != first.Network:
			return nil, errors.New("the reports are of different networks")
		case slices.ContainsFunc(r.Runs, func(run proof.Hash) bool { return slices.Contains(sum.Runs, run) }):
			return nil, errors.New("one run is in two of the reports")
		case offset > sum.Duration || offset+r.Duration > maxDuration:
			return nil, errors.New("the runs did not overlap: give them the same --start")
		}
		sum.add(r, offset)
	}
	return sum, nil
}

func (r *Report) add(other *Report, offset time.Duration) {
	r.Runs = append(r.Runs, other.Runs...)
	r.Duration = max(r.Duration, offset.Round(time.Second)+other.Duration)
	r.Interrupted = r.Interrupted || other.Interrupted
	r.Connections += other.Connections
	r.CPU += other.CPU

	shift := int(offset.Round(time.Second) / time.Second)
	for len(r.Seconds) < shift+len(other.Seconds) {
		r.Seconds = append(r.Seconds, Second{Shards: make([]Tally, len(r.Shards)), Detail: new(Detail)})
	}
	for i := range other.Seconds {
		sum, part := &r.Seconds[shift+i], &other.Seconds[i]
		sum.Fresh.add(&part.Fresh)
		sum.Phones.add(&part.Phones)
		for c := range carriers {
			sum.Carriers[c].add(&part.Carriers[c])
		}
		sum.Proofs += part.Proofs
		sum.RetryProofs += part.RetryProofs
		if part.Detail == nil {
			sum.Detail = nil
		} else if sum.Detail != nil {
			sum.Detail.add(part.Detail)
		}
		for place := range sum.Shards {
			sum.Shards[place].add(&part.Shards[place])
		}
	}
	for k := range r.Kinds {
		r.Kinds[k].add(&other.Kinds[k])
	}
	for why, count := range other.Refusals {
		r.Refusals[why] += count
	}
	r.Replays.add(&other.Replays)
	r.Phones.add(&other.Phones)
	r.RefusalWait.add(&other.RefusalWait)
	r.SendLag.add(&other.SendLag)
	if other.FirstProof != 0 {
		if first := other.FirstProof + int64(offset); r.FirstProof == 0 || first < r.FirstProof {
			r.FirstProof = first
		}
		r.LastProof = max(r.LastProof, other.LastProof+int64(offset))
	}
	r.Unverified += other.Unverified
	r.Unsent += other.Unsent
	r.Unground += other.Unground
	r.Examples = append(r.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(r.Examples))]...)
}
