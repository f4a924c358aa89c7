package machine

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// rosters holds the machine's folder as of the newest entry that counts.
type rosters struct {
	log     *slog.Logger
	changed func()
	newest  atomic.Pointer[config.Folder]
	// heard is newest, or a later one that the disk has not taken. It says whose tokens count, since a revocation cannot wait for a disk.
	heard    atomic.Pointer[config.Folder]
	changing sync.Mutex
	complain rate.Sometimes
}

func newRosters(f *config.Folder, log *slog.Logger, changed func()) *rosters {
	r := &rosters{log: log, changed: changed, complain: rate.Sometimes{Interval: time.Minute}}
	r.adopt(f)
	return r
}

func (r *rosters) adopt(f *config.Folder) {
	r.newest.Store(f)
	r.heard.Store(f)
}

func (r *rosters) folder() *config.Folder { return r.newest.Load() }

func (r *rosters) current() *roster.Roster { return r.folder().Roster }

// offer adopts a chain if it is true and leads further. It reports whether it lacks only the roster.
func (r *rosters) offer(c *roster.Chain, handovers []proof.Handover) (lacksRoster bool) {
	r.changing.Lock()
	defer r.changing.Unlock()
	f := new(*r.folder())
	v, err := f.Follow(c, handovers)
	if err == nil {
		if heard := new(*r.heard.Load()); v.Beyond(&heard.View.Chain) {
			heard.Use(v)
			r.heard.Store(heard)
		}
		err = f.Store(v)
	}
	switch {
	case err == nil:
		r.adopt(f)
		r.changed()
	case errors.Is(err, roster.ErrNoRoster):
		return true
	case !errors.Is(err, roster.ErrOutdated) && !errors.Is(err, config.ErrUncounted):
		r.complain.Do(func() { r.log.Warn("cannot adopt a roster", "error", err) })
	}
	return false
}

// rereadTrust takes up a new key of the operator's from the machine's folder.
func (r *rosters) rereadTrust() error {
	r.changing.Lock()
	defer r.changing.Unlock()
	f := r.folder()
	trust, err := f.ReadTrust()
	if err == nil && (trust.Key != f.Trust.Key || len(trust.FormerKeys) != len(f.Trust.FormerKeys)) {
		if f, err = f.UnderTrust(trust); err == nil {
			r.adopt(f)
		}
	}
	if err != nil {
		return fmt.Errorf("keeping the operator's previous key: %w", err)
	}
	return nil
}
