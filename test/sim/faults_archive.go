package sim

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

// mendableFor is an age up to which the logs must be able to mend a run, spends and all.
const mendableFor = 40 * time.Second

// store is the bucket as the replicas see it, with the faults that are in force.
type store struct {
	buckettest.Memory
	now       func() time.Duration
	mu        sync.Mutex // for a prune's workers
	writtenAt map[string]time.Duration

	outages, unmounts, drops int
	losesAnswer              bool              // a write takes effect, and its writer is told that it failed
	mountPoint               buckettest.Memory // what is seen while the share is not mounted
}

func (s *store) seen() bucket.Bucket {
	if s.unmounts > 0 {
		return &s.mountPoint
	}
	return &s.Memory
}

func (s *store) Create(ctx context.Context, name string, data []byte) error {
	return s.write(name, func() error { return s.seen().Create(ctx, name, data) })
}

func (s *store) Replace(ctx context.Context, name string, data []byte) error {
	return s.write(name, func() error { return s.seen().Replace(ctx, name, data) })
}

func (s *store) write(name string, put func() error) error {
	if s.drops > 0 {
		return nil
	}
	if err := put(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, before := s.writtenAt[name]; !before {
		s.writtenAt[name] = s.now()
	}
	if s.losesAnswer {
		return buckettest.ErrDown
	}
	return nil
}

// ageOf takes a pack to be as old as the first run that was written in its folder.
func (s *store) ageOf(name string) (age time.Duration) {
	for other, at := range s.writtenAt {
		if other == name || path.Base(name) == "pack" && path.Dir(other) == path.Dir(name) {
			age = max(age, s.now()-at)
		}
	}
	return age
}

func (s *store) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return s.seen().Read(ctx, name, limit)
}

func (s *store) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	return s.seen().ReadAt(ctx, name, offset, limit)
}

func (s *store) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	return s.seen().List(ctx, folder)
}

func (r *run) stopArchive() {
	d := 4 * r.spell()
	r.injected("archive-down", d)
	r.archive.outages++
	r.archive.SetDown(true)
	r.lasting(d, func() {
		r.archive.outages--
		r.archive.SetDown(r.archive.outages > 0)
	})
}

func (r *run) loseArchivesAnswers() {
	d := r.spell()
	r.injected("archive-answers-lost", d)
	r.archive.losesAnswer = true
	r.lasting(d, func() { r.archive.losesAnswer = false })
}

func (r *run) unmountArchive() { r.keepNothing("archive-unmounted", &r.archive.unmounts) }

func (r *run) dropArchivesWrites() { r.keepNothing("archive-drops-writes", &r.archive.drops) }

// keepNothing has the store acknowledge writes that it does not keep. No replica
// may call a round archived that was certified meanwhile.
func (r *run) keepNothing(fault string, count *int) {
	d, before := 2*r.spell(), r.rounds.number()
	r.injected(fault, d)
	*count++
	r.lasting(d, func() {
		*count--
		for _, m := range r.candidates() { // one that a split has just made one speaks only of its leaves, and may be idle
			if m.Up() && m.life.status.Archived.OfRounds && m.life.status.Archived.Round > before {
				r.failf("archive-overstated", "%s says that round %d is archived, and nothing was kept after round %d", m, m.life.status.Archived.Round, before)
			}
		}
	})
}

// failArchiveOver takes the store back to a copy that is some seconds old.
func (r *run) failArchiveOver() {
	goBack := r.archive.Snapshot()
	r.later(2*r.spell(), func() {
		r.injected("archive-goes-back")
		goBack()
	})
}

// harmArchive deletes, empties or truncates a few objects of one kind, or flips a bit in them.
func (r *run) harmArchive() {
	folder := oneOf(r.Rand(), "rounds/", "leaves/", "spends/", "bases/")
	names := r.archive.Names(folder)
	if len(names) == 0 {
		return
	}
	from := oneOf(r.Rand(), r.Rand().IntN(len(names)), len(names)-1)
	for _, name := range names[from:min(from+1+r.Rand().IntN(3), len(names))] {
		r.injected("archive-object-harmed", name)
		ofRun := strings.HasPrefix(name, "leaves/") || strings.HasPrefix(name, "spends/")
		r.archive.lostOldRun = r.archive.lostOldRun || ofRun && r.archive.ageOf(name) > mendableFor
		r.archive.Tamper(name, func(object []byte) []byte {
			if len(object) == 0 {
				return nil
			}
			at, flipped := r.Rand().IntN(len(object)), slices.Clone(object)
			flipped[at] ^= 1 << r.Rand().IntN(8)
			return oneOf(r.Rand(), nil, object[:0], object[:at], flipped, flipped)
		})
	}
}
