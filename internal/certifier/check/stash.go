package check

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	stashFolder = "stash"
	stashName   = "%020d-%d" // the last round that it may have evidence from, and the time
	// A file ends after so many rounds or bytes.
	stashSpan, stashFileBytes = 8, 64 << 20
	// stashReserve is left free for what the seat must keep.
	stashReserve = 1 << 30
	// stashStalls is how long a write may take before the seat says that its disk has stalled.
	stashStalls = time.Second
	// maxUnwritten bounds the memory that a disk which has fallen behind can take.
	maxUnwritten = 256 << 20

	// machineRate is the bytes a second of evidence that the disk of one machine is taken to carry.
	// A seat needs half of that at 150,000 spends a second.
	machineRate = 256 << 20
	// What was left out is made up in writes of makeUpBytes, makeUpPause apart, so that votes still get the disk.
	makeUpBytes, makeUpPause = 4 << 20, 100 * time.Millisecond
)

// stash keeps a seat's evidence on its disk, for as long as it can prove anything. It lives on the loop.
//
// A proof is mostly hashes that only the shard has. So unless they are on a disk outside the shard before a spend is
// accepted or certified, a power cut just as the shard dies leaves nobody who can prove it. A leader therefore
// waits for the seats' word that they have saved them. All that waits here shares one write and one sync.
//
// It leaves evidence out, and nothing waits for that, if its disk is full, failing or far behind, or if it comes faster
// than this node's share of a machine's disk. That is made up if the shard stops: journal/evidence-on-disk.md.
// Nothing that is read back is trusted, so a damaged file costs only this seat's help.
type stash struct {
	env   loop.Env
	round uint64 // the newest certified one
	files []*stashFile

	queue   []evidence
	waiting []func() // for the queue, and for the write that is under way
	bytes   int      // of both

	writing      bool
	writingSince time.Duration
	failing      bool

	rate    float64 // of the evidence that comes, as of rateAt: each second leaves 1/e of it
	rateAt  time.Duration
	share   float64
	sharers *roster.Roster // that the share is worked out from

	leftOut map[uint16]bool // the shards of which it lacks some evidence
	owed    []evidence      // what is still to be made up
}

type stashFile struct {
	name string
	last uint64 // round
	size int64
	open bool // this process made it, and may add to it
}

// openStash gives found all that earlier runs have stored, a file at a time.
func openStash(env loop.Env, found func(evidence)) *stash {
	s := &stash{env: env, leftOut: map[uint16]bool{}}
	names, err := env.FS.List(stashFolder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		env.Log.Warn("cannot list what proves a stopped shard's spends", "error", err)
	}
	for _, name := range names {
		f := &stashFile{name: path.Join(stashFolder, name)}
		_, _ = fmt.Sscanf(name, "%d", &f.last) // a stray file counts as old
		s.files = append(s.files, f)
	}
	s.load(slices.Clone(s.files), found)
	return s
}

func (s *stash) load(files []*stashFile, found func(evidence)) {
	if len(files) == 0 {
		return
	}
	var read []evidence
	var err error
	s.env.Go(func() { read, err = readStash(s.env.FS, files[0].name) }, func() {
		if errors.Is(err, disk.ErrSyncFailed) {
			s.env.Fail(fmt.Errorf("save what proves a stopped shard's spends, in data/%s: %w", stashFolder, err))
			return
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.env.Log.Warn("cannot read all that proves a stopped shard's spends; a power cut can cause this", "file", files[0].name, "error", err)
		}
		for _, e := range read {
			found(e)
		}
		s.load(files[1:], found)
	})
}

// readStash is a job. It returns all that lies before any damage. It syncs what a killed process
// may have left unsynced, as the seat answers for an entry's absence proofs without being sent them again.
func readStash(files disk.FS, name string) (read []evidence, err error) {
	f, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	defer f.DropCache()
	unsynced := errors.Join(f.Sync(), files.SyncDir(stashFolder))
	data, err := disk.ReadAll(f)
	for err == nil {
		var record []byte
		var e evidence
		if record, data, err = disk.ReadRecord(data); errors.Is(err, io.EOF) {
			return read, unsynced
		}
		if err == nil {
			e, err = decodeEvidence(record)
		}
		if err == nil {
			read = append(read, e)
		}
	}
	return read, errors.Join(unsynced, err)
}

// add puts evidence in the next write, unless it must be left out.
func (s *stash) add(e evidence) {
	now := s.env.Elapsed()
	s.rate, s.rateAt = s.rate*math.Exp((s.rateAt-now).Seconds())+float64(e.size()), now
	if s.rate > s.diskShare() || s.bytes > maxUnwritten {
		s.leaveOut(e)
		return
	}
	s.queue, s.bytes = append(s.queue, e), s.bytes+e.size()
}

// inReach keeps a lying replica from filling the disk with rounds that never come. What is out of reach
// must not be held in memory either, or a seat that then caught up would answer for it as if it were stored.
func (s *stash) inReach(round uint64) bool {
	return round <= s.round+Horizon(s.env.Network.RoundLength)
}

func (s *stash) leaveOut(e evidence) {
	s.leftOut[e.shard] = true
	unsavedBytes.Add(float64(e.size()))
}

// diskShare divides machineRate among the nodes that the roster puts on this machine.
func (s *stash) diskShare() float64 {
	if nodes := s.env.Roster(); nodes != s.sharers {
		self, _ := nodes.Node(s.env.Name)
		count := 0
		for _, n := range nodes.Nodes {
			if n.Role != roster.Operator && n.Role != roster.Gateway && !n.Removed() && n.Machine() == self.Machine() {
				count++
			}
		}
		s.sharers, s.share = nodes, machineRate/float64(max(count, 1))
	}
	return s.share
}

// whenStored calls f once all that has been added is on the disk, or left out.
func (s *stash) whenStored(f func()) {
	if s.bytes == 0 {
		f()
		return
	}
	s.waiting = append(s.waiting, f)
}

// flush starts a write, unless one is under way. The next then follows at once.
func (s *stash) flush() {
	if s.writing || len(s.queue)+len(s.waiting) == 0 {
		return
	}
	taken, waiting := s.queue, s.waiting
	s.queue, s.waiting = nil, nil
	s.write(taken, func() {
		for _, f := range waiting {
			f()
		}
		s.flush()
	})
}

func (s *stash) write(taken []evidence, done func()) {
	if len(taken) == 0 {
		done()
		return
	}
	round := s.round // a seat that is behind must not delete newer evidence as it catches up
	for _, e := range taken {
		round = max(round, e.round())
	}
	f, bytes := s.openFile(round), s.bytes
	name, size := f.name, f.size
	var err error
	s.writing, s.writingSince = true, s.env.Elapsed()
	s.env.Go(func() { size, err = appendStash(s.env.FS, name, size, taken) }, func() {
		s.writing, s.bytes, f.size = false, s.bytes-bytes, size
		if errors.Is(err, disk.ErrSyncFailed) {
			s.env.Fail(fmt.Errorf("save what proves a stopped shard's spends, in data/%s: %w", stashFolder, err))
			return
		}
		if err != nil && !s.failing {
			s.env.Log.Warn("cannot save what proves a stopped shard's spends; it is kept in memory only", "error", err)
		}
		if s.failing = err != nil; s.failing {
			f.open = size == 0 // otherwise its end may be torn
			for _, e := range taken {
				s.leaveOut(e)
			}
		}
		done()
	})
}

func (s *stash) openFile(round uint64) *stashFile {
	if n := len(s.files); n > 0 {
		if f := s.files[n-1]; f.open && f.last >= round && f.size < stashFileBytes {
			return f
		}
	}
	last := round + stashSpan - 1
	f := &stashFile{name: path.Join(stashFolder, fmt.Sprintf(stashName, last, s.env.Now().UnixNano())), last: last, open: true}
	s.files = append(s.files, f)
	return f
}

// appendStash is a job. It adds to a file of some size, and returns the size that is synced.
func appendStash(files disk.FS, name string, size int64, taken []evidence) (int64, error) {
	if free, err := files.Free(); err != nil {
		return size, err
	} else if free < stashReserve {
		return size, fmt.Errorf("under %d MiB are free: %w", stashReserve>>20, disk.ErrFull)
	}
	open := files.Open
	if size == 0 {
		if err := files.MkdirAll(stashFolder); err != nil {
			return size, err
		}
		open = files.Create
	}
	f, err := open(name)
	if err != nil {
		return size, err
	}
	var records []byte
	for _, e := range taken {
		records = disk.AppendRecord(records, e.encode())
	}
	if _, err = f.WriteAt(records, size); err == nil {
		err = f.Sync()
	}
	f.DropCache()
	if err = errors.Join(err, f.Close()); err == nil && size == 0 {
		err = files.SyncDir(stashFolder)
	}
	if err != nil {
		return size, err
	}
	return size + int64(len(records)), nil
}

// writingFor is how long a write has been under way, if one is.
func (s *stash) writingFor() time.Duration {
	if !s.writing {
		return 0
	}
	return s.env.Elapsed() - s.writingSince
}

// lacks reports whether some of a shard's evidence was left out, and could be made up now.
func (s *stash) lacks(shard uint16) bool { return s.leftOut[shard] && s.owed == nil }

// makeUp stores all of a shard's evidence, whatever the rate. What was stored before does no harm twice.
func (s *stash) makeUp(shard uint16, all []evidence) {
	delete(s.leftOut, shard)
	s.owed = all
	s.payOwed()
}

func (s *stash) payOwed() {
	for len(s.owed) > 0 && s.bytes < makeUpBytes {
		s.queue, s.bytes, s.owed = append(s.queue, s.owed[0]), s.bytes+s.owed[0].size(), s.owed[1:]
	}
	if s.flush(); len(s.owed) == 0 {
		s.owed = nil
		return
	}
	s.env.After(makeUpPause, s.payOwed)
}

// forget takes a certified round, and deletes the files that can prove nothing more.
func (s *stash) forget(certified uint64) {
	s.round = certified
	var old []string
	s.files = slices.DeleteFunc(s.files, func(f *stashFile) bool {
		if f.last+carriedRounds >= certified || f.open && s.writing {
			return false
		}
		old = append(old, f.name)
		return true
	})
	if len(old) > 0 {
		s.env.Go(func() {
			for _, name := range old {
				_ = s.env.FS.Remove(name) // or else after the next start
			}
		}, nil)
	}
}
