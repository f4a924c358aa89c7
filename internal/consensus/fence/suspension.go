package fence

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// The file holds a version byte and a Suspension in CBOR. Most certifiers never have one.
const (
	suspensionFile    = "suspension"
	suspensionVersion = 1
)

// Suspension is the operator's request that no mark of some silent shards be noted, because it
// is about to give them up. Once five certifiers have stored it, at least three honest ones
// note none, so the shards can accept no spend that the restart would then drop.
//
// It holds for one version of the roster. The next either restarts the shards, which ends their
// logs for good, or lets them go on. So no message lifts it, and a late one does nothing.
type Suspension struct {
	Roster uint64 // the version
	Shards []uint16
}

// Covers reports whether it holds for a shard under a version of the roster.
func (s Suspension) Covers(version uint64, shard uint16) bool {
	return s.Roster == version && slices.Contains(s.Shards, shard)
}

// suspensions is what a registry has agreed to.
type suspensions struct {
	// obeyed is ahead of stored while a job writes it.
	obeyed, stored Suspension
	writing        bool
	reports        [roster.Seats]Suspension // see MergeSuspension
}

func (r *Registry) loadSuspension() error {
	data, err := disk.ReadFile(r.env.FS, suspensionFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = wire.Unpack(suspensionVersion, data, &r.suspension.stored)
	}
	if errors.Is(err, disk.ErrCorrupt) {
		r.env.Log.Error("the list of suspended shards is damaged, so this certifier may note their marks", "error", err)
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s: %w", suspensionFile, err)
	}
	r.suspension.obeyed = r.suspension.stored
	return nil
}

// Suspend agrees to a suspension, if it is of this certifier's roster and all its shards are
// silent. The operator asks again until Suspended says so.
func (r *Registry) Suspend(asked Suspension) { r.suspend(asked, r.Silent) }

// MergeSuspension is for a seat that may have forgotten a suspension. It takes up what three peers show, as one of
// those is honest. It reports whether it has stored all of this peer's that may bind. If not, that answer must not count.
func (r *Registry) MergeSuspension(seat int, theirs Suspension) (held bool) {
	s, version := &r.suspension, r.env.Roster().Version
	s.reports[seat] = theirs
	unvouched := func(shard uint16) bool {
		return len(slices.DeleteFunc(slices.Clone(s.reports[:]), func(report Suspension) bool { return !report.Covers(version, shard) })) < vouchers
	}
	r.suspend(Suspension{version, slices.DeleteFunc(r.env.Roster().Shards(), unvouched)}, func(uint16) bool { return true })
	return theirs.Roster < version || !slices.ContainsFunc(theirs.Shards, func(shard uint16) bool { return !s.stored.Covers(theirs.Roster, shard) })
}

func (r *Registry) suspend(asked Suspension, silent func(shard uint16) bool) {
	s, version := &r.suspension, r.env.Roster().Version
	if s.writing || asked.Roster != version {
		return
	}
	next := Suspension{Roster: version}
	for _, shard := range r.env.Roster().Shards() {
		switch {
		case s.stored.Covers(version, shard):
		case !slices.Contains(asked.Shards, shard):
			continue
		case !silent(shard):
			return
		}
		next.Shards = append(next.Shards, shard)
	}
	if !slices.ContainsFunc(next.Shards, func(shard uint16) bool { return !s.stored.Covers(version, shard) }) {
		return
	}
	s.obeyed, s.writing = next, true
	var err error
	r.env.Go(func() { err = disk.WriteFile(r.env.FS, suspensionFile, wire.Pack(suspensionVersion, next)) }, func() {
		s.writing = false
		if err != nil {
			s.obeyed = s.stored
			r.env.Log.Error("cannot store that shards are suspended", "shards", next.Shards, "error", err)
			return
		}
		s.stored = next
		r.env.Log.Warn("`keelstone recover` has given these shards up, so they accept no spends; if it was interrupted, run it again", "shards", next.Shards)
	})
}

// Suspended returns the last suspension that this certifier has stored, and so obeys even after a crash.
func (r *Registry) Suspended() Suspension { return r.suspension.stored }
