package disk

import (
	"slices"
	"sync"
	"time"
)

// Stopwatch times a file system's writes and syncs. It is safe for concurrent use.
type Stopwatch struct {
	mu       sync.Mutex
	underWay []time.Time // when each began, oldest first
	synced   bool
	quickest time.Duration
}

// Lap is what a Stopwatch has seen since it was last read.
type Lap struct {
	// Quickest is the shortest sync, if Synced. The longest would only tell of the largest file.
	Synced   bool
	Quickest time.Duration
	// Waiting is the age of the oldest write or sync that has not returned.
	Waiting time.Duration
}

// Lap reads the stopwatch, and starts the next lap.
func (s *Stopwatch) Lap() Lap {
	s.mu.Lock()
	defer s.mu.Unlock()
	lap := Lap{Synced: s.synced, Quickest: s.quickest}
	if len(s.underWay) > 0 {
		lap.Waiting = time.Since(s.underWay[0])
	}
	s.synced, s.quickest = false, 0
	return lap
}

func (s *Stopwatch) begin() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	began := time.Now()
	s.underWay = append(s.underWay, began)
	return began
}

func (s *Stopwatch) end(began time.Time, isSync bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.Index(s.underWay, began)
	s.underWay = slices.Delete(s.underWay, at, at+1)
	if took := time.Since(began); isSync && (!s.synced || took < s.quickest) {
		s.synced, s.quickest = true, took
	}
}

// Time returns fs with the stopwatch on it.
func (s *Stopwatch) Time(fs FS) FS { return timedFS{fs, s} }

type timedFS struct {
	FS
	watch *Stopwatch
}

func (t timedFS) timed(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return &timedFile{f, t.watch}, nil
}

func (t timedFS) Create(name string) (File, error)       { return t.timed(t.FS.Create(name)) }
func (t timedFS) Open(name string) (File, error)         { return t.timed(t.FS.Open(name)) }
func (t timedFS) CreateDirect(name string) (File, error) { return t.timed(t.FS.CreateDirect(name)) }
func (t timedFS) OpenDirect(name string) (File, error)   { return t.timed(t.FS.OpenDirect(name)) }

type timedFile struct {
	File
	watch *Stopwatch
}

func (f *timedFile) Sync() error {
	defer f.watch.end(f.watch.begin(), true)
	return f.File.Sync()
}

func (f *timedFile) WriteAt(p []byte, at int64) (int, error) {
	defer f.watch.end(f.watch.begin(), false)
	return f.File.WriteAt(p, at)
}
