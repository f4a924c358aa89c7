//go:build faults

package disk

import (
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/fault"
)

// shortBytes is the free space under the fault disk.short.
const shortBytes = 1 << 20

// faultyFS is a real file system that obeys the disk.* fault controls.
//
// Killing a process loses none of its writes, as the kernel still has them. So
// under disk.volatile each write first saves what it overwrites, until it is
// synced, and a failed sync or a power loss puts a random part of that back.
type faultyFS struct{ FS }

func withFaults(fs FS) FS { return faultyFS{fs} }

func (f faultyFS) create(create func(string) (File, error), name string) (File, error) {
	if fault.Active("disk.full") {
		return nil, ErrFull
	}
	return faulty(create(name))
}

func (f faultyFS) Create(name string) (File, error)       { return f.create(f.FS.Create, name) }
func (f faultyFS) CreateDirect(name string) (File, error) { return f.create(f.FS.CreateDirect, name) }
func (f faultyFS) Open(name string) (File, error)         { return faulty(f.FS.Open(name)) }
func (f faultyFS) OpenDirect(name string) (File, error)   { return faulty(f.FS.OpenDirect(name)) }

func (f faultyFS) Free() (int64, error) {
	checkPower()
	switch {
	case fault.Active("disk.full"):
		return 0, nil
	case fault.Active("disk.short"):
		return shortBytes, nil
	}
	return f.FS.Free()
}

type faultyFile struct{ File }

func faulty(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return &faultyFile{f}, nil
}

// overwritten is what one block, or a part of one, held before an unsynced write.
type overwritten struct {
	file   *faultyFile
	serial uint64
	at     int64
	old    []byte
}

// unsynced is held through every volatile write, and from a power loss until death.
var unsynced struct {
	sync.Mutex
	serial uint64
	blocks []overwritten // oldest first
}

// noRoom reports whether a full disk refuses to grow the file to size.
func (f *faultyFile) noRoom(size int64) bool {
	if !fault.Active("disk.full") {
		return false
	}
	have, _ := f.Size() // a file with no size has no room either
	return size > have
}

func (f *faultyFile) Preallocate(size int64) error {
	if f.noRoom(size) {
		return ErrFull
	}
	return f.File.Preallocate(size)
}

func (f *faultyFile) WriteAt(p []byte, at int64) (int, error) {
	if f.noRoom(at + int64(len(p))) {
		return 0, ErrFull
	}
	if !fault.Active("disk.volatile") {
		return f.File.WriteAt(p, at)
	}
	checkPower()
	unsynced.Lock()
	defer unsynced.Unlock()
	old := AlignedBuffer(len(p))
	_, _ = f.ReadAt(old, at) // what lies past the end stays zeros
	unsynced.serial++
	for start := at; len(old) > 0; {
		n := min(int64(len(old)), Align-start%Align)
		unsynced.blocks = append(unsynced.blocks, overwritten{f, unsynced.serial, start, old[:n]})
		start, old = start+n, old[n:]
	}
	return f.File.WriteAt(p, at)
}

func (f *faultyFile) Sync() error {
	time.Sleep(fault.Delay("disk.slow"))
	checkPower()
	unsynced.Lock()
	covered := unsynced.serial
	if fault.Active("disk.sync-fails") {
		loseWrites(func(file *faultyFile) bool { return file == f })
		unsynced.Unlock()
		return syscall.EIO
	}
	unsynced.Unlock()
	err := f.File.Sync()
	f.forget(func(b overwritten) bool { return b.serial <= covered })
	return err
}

func (f *faultyFile) Truncate(size int64) error {
	f.forget(func(b overwritten) bool { return b.at+int64(len(b.old)) > size })
	return f.File.Truncate(size)
}

func (f *faultyFile) Close() error {
	f.forget(func(overwritten) bool { return true })
	return f.File.Close()
}

func (f *faultyFile) forget(done func(overwritten) bool) {
	unsynced.Lock()
	defer unsynced.Unlock()
	unsynced.blocks = slices.DeleteFunc(unsynced.blocks, func(b overwritten) bool { return b.file == f && done(b) })
}

// checkPower ends the process under disk.power-loss. Nodes ask for their free
// space all the time, so one that never syncs gets here too.
func checkPower() {
	if fault.Active("disk.power-loss") {
		unsynced.Lock()
		loseWrites(func(*faultyFile) bool { return true })
		_ = syscall.Kill(syscall.Getpid(), syscall.SIGKILL) // a process may always kill itself
		select {}
	}
}

// loseWrites undoes all the unsynced blocks of the chosen files or, as often,
// about half of them. It needs unsynced.
func loseWrites(chosen func(*faultyFile) bool) {
	all := rand.IntN(2) == 0
	for _, b := range slices.Backward(unsynced.blocks) {
		if chosen(b.file) && (all || rand.IntN(2) == 0) {
			_, _ = b.file.File.WriteAt(b.old, b.at) // if this fails the write survives, which it may
		}
	}
	unsynced.blocks = slices.DeleteFunc(unsynced.blocks, func(b overwritten) bool { return chosen(b.file) })
}
