package rounds

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// IsDamage reports whether err names a damaged stored round. The history remembers
// every such round, and the keeper fetches it again, so a reader only has to try later.
func IsDamage(err error) bool {
	_, is := errors.AsType[*history.DamageError](err)
	return is
}

// reviewDamage brings damaged up to date.
func (k *Keeper) reviewDamage() {
	known := k.damaged
	k.damaged = k.history.Damaged()
	for _, round := range k.damaged {
		if _, found := slices.BinarySearch(known, round); !found {
			k.env.Log.Warn("a stored round is damaged; fetching it again", "round", round)
			k.cfg.Damaged()
		}
	}
	// Nothing can be built on a thin round. If no later one is coming, its roots
	// were lost to damage, and peers or certifiers have them.
	if k.latest.Thin() && k.heardOf == k.Number() && !k.isDamaged(k.Number()) {
		k.damaged = append(k.damaged, k.Number())
	}
	k.damaged = slices.Compact(slices.Sorted(slices.Values(append(k.damaged, k.rootless...))))
}

// SeekRoots names the splits' rounds whose subtree roots the replica needs and lacks. Until the next
// call they are fetched again like damaged rounds, and Get has the roots once any copy has brought them.
func (k *Keeper) SeekRoots(splits []uint64) { k.rootless = splits }

func (k *Keeper) isDamaged(round uint64) bool {
	_, found := slices.BinarySearch(k.damaged, round)
	return found
}

// AnyDamaged returns one run of consecutive rounds that must be fetched again, or a count of
// zero. It draws the run at random, so that one which nobody has does not hold up the others.
func (k *Keeper) AnyDamaged() (from uint64, count int) {
	if len(k.damaged) == 0 {
		return 0, 0
	}
	from = k.damaged[k.env.Rand().IntN(len(k.damaged))]
	for k.isDamaged(from - 1) {
		from--
	}
	for count < wire.MaxRounds && k.isDamaged(from+uint64(count)) {
		count++
	}
	return from, count
}

func (k *Keeper) fetchDamaged() {
	if from, count := k.AnyDamaged(); count > 0 {
		k.fetch(from, count)
	}
	if k.turn%rereadTicks == 0 && !k.storing && errors.Is(k.history.Unsure(), disk.ErrUnreadable) {
		k.reread()
	}
}

// rereadTicks is how often the end of the history is tried again while it cannot be read.
const rereadTicks = 10

// reread does not leave it to peers to supply those rounds, since theirs may be unreadable too.
func (k *Keeper) reread() {
	k.storing, k.storingSince = true, k.env.Elapsed()
	var err error
	k.env.Go(func() { err = k.history.Reread() }, func() {
		k.storing, k.latest = false, k.history.Latest()
		k.heardOf = max(k.heardOf, k.Number())
		if err != nil {
			k.env.Fail(fmt.Errorf("read certified rounds: %w", err))
			return
		}
		k.keep(slices.Clone(k.unsaved))
		k.cfg.Changed()
		k.store()
	})
}

// storedParents runs in a job. It returns the hashes that the stored rounds give for
// those of the candidates that are damaged, and for the latest.
func (k *Keeper) storedParents(candidates []candidate) []proof.Hash {
	latest := k.history.Latest().Header
	hashes := []proof.Hash{latest.Hash()}
	for _, c := range candidates {
		if c.Header.Round >= latest.Round {
			continue
		}
		if child, err := k.history.Checkpoint(c.Header.Round + 1); err == nil {
			hashes = append(hashes, child.Previous)
		}
	}
	return hashes
}

// repair runs in a job. verified is sorted by round. A round that cannot be put in
// its place yet stays damaged, and is fetched again.
func (k *Keeper) repair(verified []candidate, damaged []uint64) error {
	for _, c := range verified {
		if _, wanted := slices.BinarySearch(damaged, c.Header.Round); !wanted {
			continue
		}
		if err := k.history.Repair(c.Round); err != nil && !IsDamage(err) && !errors.Is(err, history.ErrOtherRound) {
			return err
		}
	}
	return nil
}
