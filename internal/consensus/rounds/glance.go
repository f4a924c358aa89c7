package rounds

import "keelstone.example/keelstone/internal/crypto/chain"

// A round waits to be verified until the one before it is stored. If a sync takes longer than a round, the
// replica would always be several rounds late, and as leader would give spends deadlines that are half used up.

// Newest returns the number of the newest round that is known to be certified. While the
// disk is busy that may be later than HeardOf, and nothing else is known of it.
func (k *Keeper) Newest() uint64 { return max(k.heardOf, k.glanced) }

// glance verifies an announced round that must wait for the disk.
func (k *Keeper) glance(round chain.Round) {
	if !k.storing || k.glancing || round.Header.Round <= k.Newest() {
		return
	}
	var err error
	k.glancing = true
	k.env.Go(func() { err = k.judge.Sift([]chain.Round{round}, nil)[0] }, func() {
		if k.glancing = false; err == nil {
			k.glanced = round.Header.Round
		}
	})
}
